package dev.flotilla.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** How much is offered, as time goes on. After the last stage, nothing is. */
public record Rates(List<Stage> stages) {
  /** The time of an arrival that never comes; in nanoseconds it still fits a long. */
  private static final double NEVER_SECONDS = 1e9;

  /** The queries and the lifecycles are a second. */
  public record Stage(double seconds, double queries, double lifecycles) {
    /** Reads {@code SECONDS:QUERIES} or {@code SECONDS:QUERIES:LIFECYCLES}. */
    public static Stage parse(String text) {
      List<Double> numbers = Splitter.on(':').splitToStream(text).map(Double::valueOf).toList();
      checkArgument(
          (numbers.size() == 2 || numbers.size() == 3)
              && numbers.stream().allMatch(number -> number >= 0 && number <= 1e7),
          "a stage is SECONDS:QUERIES or SECONDS:QUERIES:LIFECYCLES, each from 0 to 10000000");
      return new Stage(numbers.get(0), numbers.get(1), numbers.size() == 3 ? numbers.get(2) : 0);
    }
  }

  public static Rates steady(double queries, double lifecycles) {
    return new Rates(List.of(new Stage(NEVER_SECONDS, queries, lifecycles)));
  }

  /** With only this share of the lifecycles. */
  public Rates sharingLifecycles(double share) {
    return new Rates(
        stages.stream()
            .map(it -> new Stage(it.seconds(), it.queries(), it.lifecycles() * share))
            .toList());
  }

  public double seconds() {
    return stages.stream().mapToDouble(Stage::seconds).sum();
  }

  /** When the next of a Poisson stream arrives, if the last came {@code seconds} from the start. */
  double next(double seconds, ToDoubleFunction<Stage> rate, RandomGenerator random) {
    double end = 0;
    for (Stage stage : stages) {
      double from = Math.max(seconds, end);
      end += stage.seconds();
      if (from < end) {
        // The stream has no memory, so a draw that overshoots is made again in the next stage.
        double arrival = from + random.nextExponential() / rate.applyAsDouble(stage);
        if (arrival < end) {
          return arrival;
        }
      }
    }
    return NEVER_SECONDS;
  }
}
