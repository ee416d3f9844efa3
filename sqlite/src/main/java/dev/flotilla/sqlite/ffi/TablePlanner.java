package dev.flotilla.sqlite.ffi;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.flotilla.sqlite.error.ResultCode;

/** Tells SQLite's planner that a {@code TableFunction} needs its arguments, in their order. */
public record TablePlanner(int columns, int parameters, double cost) {
  // The offsets of fields in a sqlite3_index_info, which starts with the number of constraints.
  private static final int CONSTRAINTS = 8;
  private static final int USAGES = 32;
  private static final int ESTIMATED_COST = 64;

  // A constraint starts with its column.
  private static final long CONSTRAINT_BYTES = 12;
  private static final int OPERATOR = 4;
  private static final int IS_USABLE = 5;
  private static final int EQUALS = 2;

  // A constraint's usage starts with the place of its value among the arguments, from 1.
  private static final long USAGE_BYTES = 8;
  private static final int NEEDS_NO_CHECK = 4;

  private static final int ABSENT = -1;
  private static final int NOT_YET_KNOWN = -2;

  /** Fills in a {@code sqlite3_index_info}, and gives the result of {@code xBestIndex}. */
  public int answer(long question) {
    for (int parameter = 0; parameter < parameters; parameter++) {
      int constraint = constraintOn(question, columns + parameter);
      if (constraint == NOT_YET_KNOWN) {
        // The argument comes from another table, so SQLite must try another order of the join.
        return ResultCode.CONSTRAINT;
      }
      if (constraint == ABSENT) {
        break;
      }
      long usage = Memory.getLong(question + USAGES) + constraint * USAGE_BYTES;
      Memory.putInt(usage, parameter + 1);
      Memory.putInt(usage + NEEDS_NO_CHECK, 1);
    }
    Memory.ALL.set(JAVA_DOUBLE, question + ESTIMATED_COST, cost);
    return ResultCode.OK;
  }

  private static int constraintOn(long question, int column) {
    int found = ABSENT;
    for (int index = 0; index < Memory.ALL.get(JAVA_INT, question); index++) {
      long constraint = Memory.getLong(question + CONSTRAINTS) + index * CONSTRAINT_BYTES;
      if (Memory.ALL.get(JAVA_INT, constraint) == column
          && Memory.getByte(constraint + OPERATOR) == EQUALS) {
        if (Memory.getByte(constraint + IS_USABLE) != 0) {
          return index;
        }
        found = NOT_YET_KNOWN;
      }
    }
    return found;
  }
}
