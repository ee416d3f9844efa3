package dev.flotilla.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The instruction of a program that a statement in {@code EXPLAIN} mode has as its current row. */
public record Instruction(Statement row) {
  /** The address starts again from 0 in the program of each trigger and foreign key action. */
  public int address() {
    return (int) row.getLong(0);
  }

  public String opcode() {
    return new String(row.getText(1), UTF_8);
  }

  public int p1() {
    return (int) row.getLong(2);
  }

  public int p2() {
    return (int) row.getLong(3);
  }

  public int p3() {
    return (int) row.getLong(4);
  }

  public String p4() {
    return new String(p4Bytes(), UTF_8);
  }

  public byte[] p4Bytes() {
    return row.getText(5);
  }

  public int p5() {
    return (int) row.getLong(6);
  }
}
