package dev.flotilla.sqlite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds the columns that a write may fill straight from a JSON function. SQLite knows such a text
 * as JSON until the row is stored, and never afterward.
 */
public final class WrittenJson {
  private static final Pattern GIVES_JSON =
      Pattern.compile("(json(?!_(array_length|error_position|pretty|type|valid))(_\\w+)?|->)\\(.*");
  private static final Pattern GIVES_AN_ARGUMENT = Pattern.compile("(nullif|min|max)\\(.*");

  /** The flag of a copy that forgets that its value is JSON. */
  private static final int COPIES_PLAIN = 0x02;

  /**
   * A row that is written to a table or an index.
   *
   * @param fields those that may be JSON
   */
  public record Row(boolean isInMain, int rootPage, boolean hasRowid, BitSet fields) {}

  private record Cursor(boolean isInMain, int rootPage) {}

  private final List<Row> rows = new ArrayList<>();
  private final Map<Integer, Cursor> cursors = new HashMap<>();

  // These are by register.
  private final BitSet json = new BitSet();
  private final Map<Integer, BitSet> records = new HashMap<>();

  private boolean outerRowMayHaveJson;

  private WrittenJson() {}

  public static List<Row> in(Statement write) {
    WrittenJson found = new WrittenJson();
    write.forEachInstruction(found::note);
    return found.rows;
  }

  private void note(Instruction instruction) {
    if (instruction.address() == 0) {
      outerRowMayHaveJson |= !json.isEmpty();
      json.clear();
      records.clear();
      cursors.clear();
    }
    switch (instruction.opcode()) {
      case "Function", "PureFunc" ->
          mark(
              instruction.p3(),
              calls(instruction, GIVES_JSON)
                  || (calls(instruction, GIVES_AN_ARGUMENT) && json.get(instruction.p2())));
      case "AggStep" -> mark(instruction.p3(), calls(instruction, GIVES_JSON));
      case "AggValue" -> mark(instruction.p3(), json.get(instruction.p1()));
      case "VColumn" -> json.set(instruction.p3());
      case "Param" -> mark(instruction.p2(), outerRowMayHaveJson);
      case "Copy", "SCopy", "Move" -> copy(instruction);
      case "MakeRecord" ->
          records.put(
              instruction.p3(), json.get(instruction.p1(), instruction.p1() + instruction.p2()));
      case "OpenWrite" ->
          cursors.put(instruction.p1(), new Cursor(instruction.p3() == 0, instruction.p2()));
      case "Insert", "IdxInsert" -> noteRow(instruction);
      default -> {}
    }
  }

  private static boolean calls(Instruction instruction, Pattern functions) {
    return functions.matcher(instruction.p4()).matches();
  }

  private void noteRow(Instruction insert) {
    Cursor cursor = cursors.get(insert.p1());
    BitSet fields = records.get(insert.p2());
    if (cursor != null && fields != null && !fields.isEmpty()) {
      rows.add(new Row(cursor.isInMain, cursor.rootPage, insert.opcode().equals("Insert"), fields));
    }
  }

  private void copy(Instruction copy) {
    int count = copy.opcode().equals("Move") ? copy.p3() : copy.p3() + 1;
    for (int at = 0; at < count && (copy.p5() & COPIES_PLAIN) == 0; at++) {
      mark(copy.p2() + at, json.get(copy.p1() + at));
    }
  }

  /** No mark is taken back, since each branch of a CASE writes the same register. */
  private void mark(int register, boolean mayBeJson) {
    if (mayBeJson) {
      json.set(register);
    }
  }
}
