package dev.flotilla.sqlite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The most work that a program can do with no check of its time. SQLite checks as it goes round a
 * loop, so this is the heaviest way forward through the instructions. Each of them may read the
 * longest value whole, so a long run is bounded by allowing only shorter values.
 */
public final class UncheckedRun {
  /** A call, such as of {@code length}, takes about this many times as long as a comparison. */
  private static final int CALL_WEIGHT = 4;

  /** Comparing this many bytes takes a few seconds. */
  private static final long MAX_WEIGHTED_BYTES = 1L << 34;

  /** A smaller program has too few instructions to be worth reading. */
  private static final int LEAST_PROGRAM_BYTES = 32 << 10;

  /** The weights that jumps bring to later addresses. */
  private final Map<Integer, Integer> arriving = new HashMap<>();

  private final Multiset<Integer> yields = HashMultiset.create();
  private int weight;
  private int heaviest = 1;

  private final boolean mayReuseArgument;

  /** Where the program's last part starts, which computes the constants of all its rows. */
  private int constantsAt;

  private UncheckedRun(Statement statement) {
    mayReuseArgument =
        IntStream.rangeClosed(1, statement.parameterCount())
            .anyMatch(parameter -> statement.parameterName(parameter) != null);
  }

  /** The size of the longest value or row that a statement may meet. It must be no PRAGMA. */
  public static int valueLimit(Statement statement) {
    if (statement.memoryBytes() < LEAST_PROGRAM_BYTES || statement.isExplain()) {
      return Integer.MAX_VALUE;
    }
    UncheckedRun run = new UncheckedRun(statement);
    statement.forEachInstruction(run::note);
    return Ints.saturatedCast(MAX_WEIGHTED_BYTES / run.heaviest);
  }

  /** Runs a statement under its {@link #valueLimit}. */
  public static boolean within(int valueLimit, Connection connection, BooleanSupplier work) {
    int usual = connection.valueLimit();
    if (usual <= valueLimit) {
      return work.getAsBoolean();
    }
    connection.replaceValueLimit(usual, valueLimit);
    try {
      return work.getAsBoolean();
    } catch (SqliteException e) {
      if (e.code() != ResultCode.TOOBIG) {
        throw e;
      }
      String reason =
          "string or blob too big: a statement with so many calls in a row may meet no value or row of over %s bytes, so split it"
              .formatted(valueLimit);
      throw new SqliteException(e.code(), reason, e.getCause());
    } finally {
      connection.replaceValueLimit(valueLimit, usual);
    }
  }

  private void note(Instruction instruction) {
    int address = instruction.address();
    if (address == 0) {
      arriving.clear();
      yields.clear();
      constantsAt = instruction.p2() > 1 ? instruction.p2() : Integer.MAX_VALUE;
    }
    // A literal or a bare ? reaches one operator, which uses it up or allocates, and so is checked.
    int operatorWeight = address >= constantsAt && !mayReuseArgument ? 0 : 1;
    Integer brought = arriving.remove(address);
    weight = brought == null ? weight : Math.max(weight, brought);
    switch (instruction.opcode()) {
      case "Function", "PureFunc", "AggStep", "AggInverse" -> weight += CALL_WEIGHT;
      case "Cast",
          "Concat",
          "Add",
          "Subtract",
          "Multiply",
          "Divide",
          "Remainder",
          "BitAnd",
          "BitOr",
          "BitNot",
          "ShiftLeft",
          "ShiftRight",
          "And",
          "Or",
          "Not",
          "IsTrue" ->
          weight += operatorWeight;
      case "Eq", "Ne", "Lt", "Le", "Gt", "Ge", "If", "IfNot" -> {
        weight++;
        mayJump(address, instruction.p2());
      }
      // Each row of a long VALUES takes a turn of its reader's loop.
      case "Yield" -> weight = yields.add(instruction.p1(), 1) > 1 ? 0 : weight;
      case "Init",
          "Integer",
          "Int64",
          "Real",
          "String8",
          "Blob",
          "Null",
          "Variable",
          "Column",
          "Copy",
          "SCopy" -> {}
      default -> mayJump(address, instruction.p2());
    }
    heaviest = Math.max(heaviest, weight);
  }

  private void mayJump(int from, int to) {
    if (to > from) {
      arriving.merge(to, weight, Math::max);
    }
  }
}
