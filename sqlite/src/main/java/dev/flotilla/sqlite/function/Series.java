package dev.flotilla.sqlite.function;

import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.TableFunction;
import java.util.List;

/** The rows of {@code generate_series(start, stop, step)}. */
final class Series implements TableFunction.Rows {
  private static final long DEFAULT_STOP = 0xffff_ffffL;
  private static final double COST = 1000;

  private final long start;
  private final long stop;
  private final long step;
  private final boolean hasStop;
  private final boolean isEmpty;
  private long value;
  private long rows;

  static void addTo(FunctionList list) {
    list.add(
        "generate_series stats_seq",
        name ->
            new TableFunction(
                name,
                List.of("value"),
                List.of("start", "stop", "step"),
                COST,
                (_, arguments) -> new Series(arguments)));
  }

  private Series(FunctionArguments arguments) {
    if (arguments.count() == 0) {
      throw SqlFunction.error("generate_series(): it needs a start");
    }
    hasStop = arguments.count() > 1;
    start = arguments.getLong(0);
    stop = hasStop ? arguments.getLong(1) : DEFAULT_STOP;
    long given = arguments.count() > 2 ? arguments.getLong(2) : 1;
    step = given == 0 ? 1 : given;
    isEmpty = arguments.hasNull() || (step > 0 ? start > stop : start < stop);
  }

  @Override
  public boolean next() {
    if (rows++ == 0) {
      value = start;
      return !isEmpty;
    }
    // Unsigned, since the way from one end of the integers to the other does not fit in a long.
    boolean fits =
        Long.compareUnsigned(step > 0 ? stop - value : value - stop, Math.abs(step)) >= 0;
    value += step;
    return fits;
  }

  @Override
  public void column(int column, FunctionResult result) {
    if (column == 3 && !hasStop) {
      // A WHERE clause may have given a step, which the planner passes on only after a stop.
      throw SqlFunction.error("generate_series(): a step needs a stop");
    }
    result.setLong(
        switch (column) {
          case 0 -> value;
          case 1 -> start;
          case 2 -> stop;
          default -> step;
        });
  }

  @Override
  public long rowid() {
    return value;
  }
}
