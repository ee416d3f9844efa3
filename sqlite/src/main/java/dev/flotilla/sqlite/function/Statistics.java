package dev.flotilla.sqlite.function;

import com.google.common.math.StatsAccumulator;
import dev.flotilla.sqlite.AggregateFunction;
import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;

/** Variances and percentiles. SQLite itself has {@code median} and {@code percentile}. */
final class Statistics {
  private Statistics() {}

  static void addTo(FunctionList list) {
    addSpread(
        list,
        "stddev stddev_samp stats_stddev stats_stddev_samp",
        StatsAccumulator::sampleStandardDeviation);
    addSpread(list, "stddev_pop stats_stddev_pop", StatsAccumulator::populationStandardDeviation);
    addSpread(list, "variance var_samp stats_var stats_var_samp", StatsAccumulator::sampleVariance);
    addSpread(list, "var_pop stats_var_pop", StatsAccumulator::populationVariance);
    for (int percent : new int[] {25, 75, 90, 95, 99}) {
      list.add(
          "percentile_" + percent + " stats_p" + percent,
          name -> new AggregateFunction(name, 1, () -> new Percentile(name, percent)));
    }
    list.add(
        "stats_median", name -> new AggregateFunction(name, 1, () -> new Percentile(name, 50)));
    list.add(
        "stats_perc",
        name -> new AggregateFunction(name, 2, () -> new Percentile(name, Double.NaN)));
  }

  private static void addSpread(
      FunctionList list, String names, ToDoubleFunction<StatsAccumulator> measure) {
    list.add(
        names,
        name -> new AggregateFunction(name, 1, () -> new Spread(new StatsAccumulator(), measure)));
  }

  /** The spread is 0 for fewer than two values, as on Turso. */
  private record Spread(StatsAccumulator values, ToDoubleFunction<StatsAccumulator> measure)
      implements AggregateFunction.Group {
    @Override
    public void add(FunctionArguments arguments) {
      if (!arguments.hasNull()) {
        values.add(arguments.getDouble(0));
      }
    }

    @Override
    public void finish(FunctionResult result) {
      result.setDouble(values.count() < 2 ? 0 : measure.applyAsDouble(values));
    }
  }

  private static final class Percentile implements AggregateFunction.Group {
    private final String function;

    /** NaN until a row has given it. */
    private double percent;

    private double[] values = new double[0];
    private int count;

    Percentile(String function, double percent) {
      this.function = function;
      this.percent = percent;
    }

    @Override
    public void add(FunctionArguments arguments) {
      if (arguments.count() > 1) {
        double given = number(arguments, 1);
        percent = Double.isNaN(percent) ? given : percent;
        if (given != percent || given < 0 || given > 100) {
          throw SqlFunction.error(
              function + "(): argument 2 must be from 0 to 100, and the same in every row");
        }
      }
      if (arguments.type(0) != Statement.Type.NULL) {
        double value = number(arguments, 0);
        if (count == values.length) {
          values = Arrays.copyOf(values, Math.max(16, 2 * count));
        }
        values[count++] = value;
      }
    }

    private double number(FunctionArguments arguments, int position) {
      Statement.Type type = arguments.type(position);
      double value = arguments.getDouble(position);
      if ((type != Statement.Type.INTEGER && type != Statement.Type.FLOAT)
          || Double.isInfinite(value)) {
        throw SqlFunction.error(
            function + "(): argument " + (position + 1) + " must be a finite number");
      }
      return value;
    }

    @Override
    public void finish(FunctionResult result) {
      if (count > 0) {
        Arrays.sort(values, 0, count);
        double rank = percent * (count - 1) * 0.01;
        double below = values[Math.min((int) rank, count - 1)];
        double above = values[Math.min((int) rank + 1, count - 1)];
        result.setDouble(below + (above - below) * (rank - Math.floor(rank)));
      }
    }

    @Override
    public long bytes() {
      return (long) Double.BYTES * values.length;
    }
  }
}
