package dev.flotilla.bench.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;

/**
 * The figures of some seconds at one rate.
 *
 * @param late the queries that had no right answer within a second
 */
record Span(double rate, double seconds, Tally.Summary traffic, long late, HostsCpu cpu) {
  private static final double LATE_SHARE = 1e-4;

  /** The most queries that may be late in a span that is held. */
  static double allowance(double rate, double seconds) {
    return rate * seconds * LATE_SHARE;
  }

  boolean isHeld() {
    return late <= allowance(rate, seconds);
  }

  /** All that the hosts spent, over the queries that were answered; with none, over lifecycles. */
  private double microsEach(long nanos) {
    long count = rate > 0 ? traffic.queries() : waits(Kind.CREATE).count();
    return nanos / 1e3 / Math.max(1, count);
  }

  private Waits.Summary waits(Kind kind) {
    return requireNonNull(traffic.waits().get(kind.label()));
  }

  String figures() {
    return String.format(
        Locale.ROOT,
        "%.0f/s for %.0f s: cpu %.0f us; p50/p99 ms: read %s write %s create %s generator %s; late"
            + " %s; rss %s MiB%s",
        rate,
        seconds,
        microsEach(cpu.nanos()),
        percentiles(waits(Kind.WARM_READ)),
        percentiles(waits(Kind.WRITE)),
        percentiles(waits(Kind.CREATE_TO_FIRST_ANSWER)),
        percentiles(traffic.sendDelay()),
        late,
        cpu.residentMib(),
        traffic.errors().isEmpty() ? "" : "; errors " + traffic.errors());
  }

  String threads() {
    return cpu.nanosByThread().entrySet().stream()
        .filter(thread -> thread.getValue() * 200 > cpu.nanos())
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(it -> String.format(Locale.ROOT, "%s %.0f", it.getKey(), microsEach(it.getValue())))
        .collect(joining(", ", "  us by thread: ", ""));
  }

  private static String percentiles(Waits.Summary waits) {
    return String.format(Locale.ROOT, "%.2f/%.1f", waits.p50Ms(), waits.p99Ms());
  }
}
