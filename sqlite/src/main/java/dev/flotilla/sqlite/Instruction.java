package dev.flotilla.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The instruction of a program that a statement in {@code EXPLAIN} mode has as its current row. */
record Instruction(Statement row) {
  /** It starts again from 0 in the program of each trigger and foreign key action. */
  int address() {
    return (int) row.getLong(0);
  }

  String opcode() {
    return new String(row.getText(1), UTF_8);
  }

  int p1() {
    return (int) row.getLong(2);
  }

  int p2() {
    return (int) row.getLong(3);
  }

  int p3() {
    return (int) row.getLong(4);
  }

  String p4() {
    return new String(p4Bytes(), UTF_8);
  }

  byte[] p4Bytes() {
    return row.getText(5);
  }

  int p5() {
    return (int) row.getLong(6);
  }
}
