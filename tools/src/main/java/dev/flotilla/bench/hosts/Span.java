package dev.flotilla.bench.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The figures of some seconds at one rate.
 *
 * @param parts the ordinary traffic, and then the hot database's if there is one
 * @param late the queries that had no right answer within a second
 */
record Span(double rate, double seconds, List<Tally.Summary> parts, long late, HostsCpu cpu) {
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
    long count =
        rate > 0
            ? parts.stream().mapToLong(Tally.Summary::queries).sum()
            : waits(parts.getFirst(), Kind.CREATE).count();
    return nanos / 1e3 / Math.max(1, count);
  }

  String figures() {
    return String.format(
        Locale.ROOT,
        "%.0f/s for %.0f s: cpu %.0f us; p50/p99 ms: %s; late %s; rss %s MiB",
        rate,
        seconds,
        microsEach(cpu.nanos()),
        parts.stream().map(Span::figures).collect(joining("; hot ")),
        late,
        cpu.residentMib());
  }

  private static String figures(Tally.Summary part) {
    Waits.Summary creates = waits(part, Kind.CREATE_TO_FIRST_ANSWER);
    return "read %s write %s%s generator %s%s"
        .formatted(
            percentiles(waits(part, Kind.WARM_READ)),
            percentiles(waits(part, Kind.WRITE)),
            creates.count() == 0 ? "" : " create " + percentiles(creates),
            percentiles(part.sendDelay()),
            part.errors().isEmpty() ? "" : " errors " + part.errors());
  }

  String threads() {
    return cpu.nanosByThread().entrySet().stream()
            .filter(thread -> thread.getValue() * 200 > cpu.nanos())
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(
                it -> String.format(Locale.ROOT, "%s %.0f", it.getKey(), microsEach(it.getValue())))
            .collect(joining(", ", "  us by thread: ", ""))
        + "; % of a core: hosts "
        + busy(HostsCpu.Host::nanos)
        + ", their loops "
        + busy(HostsCpu.Host::loopNanos);
  }

  private String busy(ToLongFunction<HostsCpu.Host> nanos) {
    return cpu.hosts().stream()
        .map(host -> Long.toString(Math.round(nanos.applyAsLong(host) / 1e7 / seconds)))
        .collect(joining(" "));
  }

  private static Waits.Summary waits(Tally.Summary part, Kind kind) {
    return requireNonNull(part.waits().get(kind.label()));
  }

  private static String percentiles(Waits.Summary waits) {
    return String.format(Locale.ROOT, "%.2f/%.1f", waits.p50Ms(), waits.p99Ms());
  }
}
