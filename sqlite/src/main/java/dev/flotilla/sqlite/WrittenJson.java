package dev.flotilla.sqlite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns that a write may fill straight from a JSON function. SQLite knows such a text
 * as JSON until the row is stored, and never afterward.
 */
public final class WrittenJson {
  private static final Pattern GIVES_JSON =
      Pattern.compile("(json(?!_(array_length|error_position|pretty|type|valid))(_\\w+)?|->)\\(.*");
  private static final Pattern GIVES_FIRST_ARGUMENT = Pattern.compile("(nullif|min|max)\\(.*");
  private static final Pattern GIVES_ANY_ARGUMENT = Pattern.compile("(min|max)\\(.*");

  /** The column {@code value} of {@code json_each} and {@code json_tree}. */
  private static final int VALUE_COLUMN = 1;

  /** The affinities from this one on are those of numbers. */
  private static final int NUMERIC = 'C';

  /** The flag of a copy that forgets that its value is JSON. */
  private static final int COPIES_PLAIN = 0x02;

  /** The flag of an insert that only calls the hook, for a table {@code WITHOUT ROWID}. */
  private static final int WRITES_NOTHING = 0x40;

  /**
   * A row that is written to a table or an index.
   *
   * @param fields those that may be JSON
   */
  public record Row(boolean isInMain, int rootPage, boolean hasRowid, BitSet fields) {}

  private record Cursor(boolean isInMain, int rootPage) {}

  private record Op(String opcode, int p1, int p2, int p3, String p4, int p5) {
    boolean calls(Pattern functions) {
      return functions.matcher(p4).matches();
    }

    boolean callsProgram() {
      return opcode.equals("Program");
    }
  }

  /** Whose function call made the JSON. */
  private enum Source {
    /** An index, a CHECK or a generated column. Their registers are often used again. */
    SCHEMA,
    STATEMENT
  }

  private final List<Row> rows = new ArrayList<>();
  private final Map<Integer, Cursor> cursors = new HashMap<>();
  private final boolean readsJsonTable;
  private final Supplier<Integer> mostChoices;

  /** For each call of a trigger or a foreign key's action, the JSON among its parameters. */
  private final List<Map<Integer, Source>> calls = new ArrayList<>();

  private final Map<Integer, Source> parameters;

  // These are by register.
  private final Map<Integer, Source> json = new HashMap<>();
  private final Map<Integer, BitSet> records = new HashMap<>();
  private final Map<Integer, Integer> firstMarkedAt = new HashMap<>();

  private int step;

  private WrittenJson(
      Map<Integer, Source> parameters, boolean readsJsonTable, Supplier<Integer> mostChoices) {
    this.mostChoices = mostChoices;
    this.parameters = parameters;
    this.readsJsonTable = readsJsonTable;
  }

  /**
   * The program names no virtual table, so the caller says if one is like {@code json_each}. Nor
   * does it count a call's arguments, so {@code mostChoices} bounds those of min and max.
   */
  public static List<Row> in(
      Statement write, boolean readsJsonTable, Supplier<Integer> mostChoices) {
    List<List<Op>> programs = programsOf(write);
    // Programs are listed in the order of their first calls, and a call does not name its program.
    // So if any is called twice, each is given the parameters of all calls.
    boolean eachIsCalledOnce =
        programs.stream().flatMap(List::stream).filter(Op::callsProgram).count()
            == programs.size() - 1;
    Map<Integer, Source> ofAllCalls = new HashMap<>();
    while (true) {
      int known = ofAllCalls.size();
      List<Row> rows = new ArrayList<>();
      List<Map<Integer, Source>> calls = new ArrayList<>();
      calls.add(Map.of());
      for (int at = 0; at < programs.size(); at++) {
        WrittenJson found =
            new WrittenJson(
                at == 0 || eachIsCalledOnce ? calls.get(at) : ofAllCalls,
                readsJsonTable,
                mostChoices);
        found.follow(programs.get(at));
        rows.addAll(found.rows);
        calls.addAll(found.calls);
        found.calls.stream()
            .flatMap(call -> call.entrySet().stream())
            .filter(parameter -> parameter.getValue() == Source.STATEMENT)
            .forEach(parameter -> ofAllCalls.put(parameter.getKey(), Source.STATEMENT));
      }
      if (eachIsCalledOnce || ofAllCalls.size() == known) {
        return rows;
      }
    }
  }

  private static List<List<Op>> programsOf(Statement write) {
    List<List<Op>> programs = new ArrayList<>();
    write.forEachInstruction(it -> {
      if (it.address() == 0) {
        programs.add(new ArrayList<>());
      }
      programs.getLast().add(new Op(it.opcode(), it.p1(), it.p2(), it.p3(), it.p4(), it.p5()));
    });
    return programs;
  }

  /** A program starts with a jump to its last part, which computes its constants. */
  private void follow(List<Op> program) {
    int start = program.getFirst().p2();
    for (; step < program.size(); step++) {
      note(program.get((start + step) % program.size()));
    }
  }

  private void note(Op op) {
    switch (op.opcode) {
      case "Function" -> call(op, Source.STATEMENT);
      case "PureFunc" -> call(op, Source.SCHEMA);
      case "AggStep" -> mark(op.p3, op.calls(GIVES_JSON) ? Source.STATEMENT : null);
      case "AggValue" -> mark(op.p3, json.get(op.p1));
      case "VColumn" ->
          mark(op.p3, readsJsonTable && op.p2 == VALUE_COLUMN ? Source.STATEMENT : null);
      case "Param" -> mark(op.p2, parameters.get(op.p1));
      case "Program" -> calls.add(from(op.p1));
      case "Copy", "SCopy", "Move" -> copy(op);
      case "Cast" -> cast(op);
      case "MakeRecord" -> records.put(op.p3, fields(op.p1, op.p2));
      case "OpenWrite" -> cursors.put(op.p1, new Cursor(op.p3 == 0, op.p2));
      case "Insert", "IdxInsert" -> noteRow(op);
      default -> {}
    }
  }

  private void call(Op call, Source caller) {
    if (call.calls(GIVES_JSON)
        || (call.calls(GIVES_FIRST_ARGUMENT) && json.get(call.p2) == caller)
        || (call.calls(GIVES_ANY_ARGUMENT)
            && !json.isEmpty()
            && IntStream.range(0, mostChoices.get())
                .anyMatch(at -> json.get(call.p2 + at) == caller))) {
      mark(call.p3, caller);
    }
  }

  /** The marks by their distance from this register. */
  private Map<Integer, Source> from(int first) {
    Map<Integer, Source> marks = new HashMap<>();
    json.forEach((register, source) -> {
      if (register >= first) {
        marks.put(register - first, source);
      }
    });
    return marks;
  }

  private BitSet fields(int first, int count) {
    BitSet fields = new BitSet();
    for (int at = 0; at < count; at++) {
      fields.set(at, json.containsKey(first + at));
    }
    return fields;
  }

  private void noteRow(Op insert) {
    Cursor cursor = cursors.get(insert.p1);
    BitSet fields = records.get(insert.p2);
    if (cursor != null
        && fields != null
        && !fields.isEmpty()
        && (insert.p5 & WRITES_NOTHING) == 0) {
      rows.add(new Row(cursor.isInMain, cursor.rootPage, insert.opcode.equals("Insert"), fields));
    }
  }

  private void copy(Op copy) {
    int count = copy.opcode.equals("Move") ? copy.p3 : copy.p3 + 1;
    for (int at = 0; at < count && (copy.p5 & COPIES_PLAIN) == 0; at++) {
      mark(copy.p2 + at, json.get(copy.p1 + at));
    }
  }

  /** An older mark stays, since each branch of a CASE writes the same register. */
  private void cast(Op cast) {
    if (cast.p2 >= NUMERIC && firstMarkedAt.remove(cast.p1, step - 1)) {
      json.remove(cast.p1);
    }
  }

  private void mark(int register, @Nullable Source source) {
    if (source != null && json.get(register) != Source.STATEMENT) {
      json.put(register, source);
      firstMarkedAt.putIfAbsent(register, step);
    }
  }
}
