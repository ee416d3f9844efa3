package dev.flotilla.sqlite.program;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.flotilla.sqlite.Instruction;
import dev.flotilla.sqlite.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the columns that a write may fill straight from a JSON function. SQLite knows such a text
 * as JSON until the row is stored, and never afterward. No instruction is kept, since a program can
 * have millions.
 */
public final class WrittenJson {
  private static final Pattern GIVES_JSON =
      Pattern.compile("(json(?!_(array_length|error_position|pretty|type|valid))(_\\w+)?|->)\\(.*");
  private static final Pattern GIVES_OTHER_SUBTYPE =
      Pattern.compile("(jsonb_\\w+|fts5_insttoken|fts5_locale)\\(.*");
  private static final Pattern GIVES_FIRST_ARGUMENT =
      Pattern.compile("(nullif|min|max|(first|last|nth)_value)\\(.*");
  private static final Pattern GIVES_ANY_ARGUMENT = Pattern.compile("(min|max)\\(.*");

  private static final int MAX_ARGUMENTS = 1000;

  /** The column {@code value} of {@code json_each} and {@code json_tree}. */
  private static final int VALUE_COLUMN = 1;

  private static final int TEXT = 'B';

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
   * @param isText if not, they have a mark that only {@code subtype()} shows, as JSONB can
   */
  public record Row(
      boolean isInMain, int rootPage, boolean hasRowid, BitSet fields, boolean isText) {}

  private record Cursor(boolean isInMain, int rootPage) {}

  private final boolean readsJsonTable;
  private final boolean followsText;
  private boolean metOtherSubtype;
  private boolean castsToText;
  private final Set<Row> rows = new LinkedHashSet<>();

  /** For each call of a trigger or a foreign key's action, the JSON among its parameters. */
  private final List<BitSet> calls = new ArrayList<>();

  private final Interner<BitSet> sharedCalls = Interners.newStrongInterner();
  private final BitSet ofAllCalls = new BitSet();
  private final BitSet readParameters = new BitSet();
  private int callCount;
  private boolean eachIsCalledOnce;

  /** Where the main program's last part starts, which runs first and computes its constants. */
  private int constantsAt;

  // Of the program that is being followed. The main one is number 0.
  private int program;
  private BitSet parameters = new BitSet();
  private JsonRegisters registers = new JsonRegisters();
  private Map<Integer, Cursor> cursors = new HashMap<>();
  private Map<Integer, BitSet> records = new HashMap<>();

  private WrittenJson(boolean readsJsonTable, boolean followsText) {
    this.followsText = followsText;
    this.readsJsonTable = readsJsonTable;
  }

  /** The program names no virtual table, so the caller says if one is like {@code json_each}. */
  public static Set<Row> in(Statement write, boolean readsJsonTable) {
    WrittenJson text = new WrittenJson(readsJsonTable, /* followsText= */ true);
    Set<Row> rows = text.rowsOf(write);
    if (text.metOtherSubtype) {
      rows.addAll(new WrittenJson(readsJsonTable, /* followsText= */ false).rowsOf(write));
    }
    return rows;
  }

  private Set<Row> rowsOf(Statement write) {
    int known;
    do {
      known = ofAllCalls.cardinality();
      follow(write);
    } while (!eachIsCalledOnce && ofAllCalls.cardinality() > known);
    return rows;
  }

  private void follow(Statement write) {
    calls.clear();
    callCount = 0;
    program = -1;
    beginProgram(new BitSet());
    write.forEachInstruction(this::survey);
    // Programs are listed in the order of their first calls, and a call does not name its program.
    // So if any is called twice, each is given the parameters of all calls.
    eachIsCalledOnce = callCount == program;
    program = -1;
    write.forEachInstruction(it -> {
      if (it.address() == 0 && ++program > 0) {
        beginProgram(eachIsCalledOnce ? calls.get(program - 1) : ofAllCalls);
      }
      if (program > 0 || it.address() < constantsAt) {
        note(it);
      }
    });
  }

  private void survey(Instruction op) {
    if (op.address() == 0 && ++program == 0) {
      constantsAt = op.p2();
    }
    switch (op.opcode()) {
      case "Program" -> callCount++;
      case "Param" -> readParameters.set(op.p1());
      default -> {}
    }
    if (program == 0 && op.address() >= constantsAt) {
      note(op);
    }
  }

  private void beginProgram(BitSet given) {
    parameters = given;
    registers = new JsonRegisters();
    cursors = new HashMap<>();
    records = new HashMap<>();
  }

  private void note(Instruction op) {
    registers.moveTo(op.address());
    switch (op.opcode()) {
      case "Function", "PureFunc" -> registers.write(op.p3(), givesJson(op) || mayChooseJson(op));
      case "AggStep" -> registers.write(op.p3(), givesJson(op) || registers.holdsJson(op.p3()));
      case "AggValue" -> registers.write(op.p3(), registers.holdsJson(op.p1()));
      case "VColumn" -> registers.write(op.p3(), readsJsonTable && op.p2() == VALUE_COLUMN);
      case "Param" -> registers.write(op.p2(), parameters.get(op.p1()));
      case "Cast" -> {
        castsToText |= op.p2() == TEXT && registers.holdsJson(op.p1());
        registers.write(op.p1(), op.p2() < NUMERIC && registers.holdsJson(op.p1()));
      }
      case "Copy", "SCopy" -> copy(op, op.p3() + 1);
      case "Move" -> copy(op, op.p3());
      case "Column",
          "Concat",
          "Add",
          "Subtract",
          "Multiply",
          "Divide",
          "Remainder",
          "BitAnd",
          "BitOr",
          "ShiftLeft",
          "ShiftRight",
          "And",
          "Or" ->
          registers.write(op.p3(), false);
      case "Integer",
          "Int64",
          "Real",
          "String8",
          "String",
          "Blob",
          "Null",
          "Variable",
          "Rowid",
          "IdxRowid",
          "IntCopy",
          "Not",
          "BitNot",
          "IsTrue",
          "ZeroOrNull" ->
          registers.write(op.p2(), false);
      case "Goto", "DecrJumpZero", "IfNot" -> registers.jump(op.p2());
      case "NotNull" -> registers.jumpWith(op.p1(), op.p2());
      case "Yield", "Gosub" -> registers.handOver();
      case "Program" -> noteCall(registers.range(op.p1(), readParameters.length()));
      case "MakeRecord" -> {
        BitSet fields = registers.range(op.p1(), op.p2());
        records.compute(op.p3(), (_, _) -> fields.isEmpty() ? null : fields);
      }
      case "OpenWrite" -> cursors.put(op.p1(), new Cursor(op.p3() == 0, op.p2()));
      case "Insert", "IdxInsert" -> noteRow(op);
      default -> {}
    }
  }

  private boolean givesJson(Instruction call) {
    String function = call.p4();
    boolean givesOther = GIVES_OTHER_SUBTYPE.matcher(function).matches();
    metOtherSubtype |= givesOther;
    return (followsText ? GIVES_JSON.matcher(function).matches() : givesOther)
        || (registers.holdsJson(call.p2()) && GIVES_FIRST_ARGUMENT.matcher(function).matches());
  }

  /** A call does not count its arguments, but those that are not constant are written in order. */
  private boolean mayChooseJson(Instruction call) {
    if (!GIVES_ANY_ARGUMENT.matcher(call.p4()).matches()) {
      return false;
    }
    int first = call.p2();
    int constants = call.p1();
    int latest = 0;
    for (int at = 0; at < MAX_ARGUMENTS && registers.writtenAt(first + at) > 0; at++) {
      if (at < Integer.SIZE && (constants >>> at & 1) == 0) {
        if (at > 1 && registers.writtenAt(first + at) < latest) {
          return false;
        }
        latest = registers.writtenAt(first + at);
      }
      if (registers.holdsJson(first + at)) {
        return true;
      }
    }
    return false;
  }

  private void copy(Instruction copy, int count) {
    boolean keepsJson = (copy.p5() & COPIES_PLAIN) == 0;
    for (int at = 0; at < count; at++) {
      registers.write(copy.p2() + at, keepsJson && registers.holdsJson(copy.p1() + at));
    }
  }

  private void noteCall(BitSet given) {
    given.and(readParameters);
    calls.add(sharedCalls.intern(given));
    ofAllCalls.or(given);
  }

  private void noteRow(Instruction insert) {
    Cursor cursor = cursors.get(insert.p1());
    BitSet fields = records.get(insert.p2());
    if (cursor != null && fields != null && (insert.p5() & WRITES_NOTHING) == 0) {
      rows.add(
          new Row(
              cursor.isInMain,
              cursor.rootPage,
              insert.opcode().equals("Insert"),
              fields,
              followsText || castsToText));
    }
  }
}
