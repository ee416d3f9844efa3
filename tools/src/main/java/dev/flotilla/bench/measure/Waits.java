package dev.flotilla.bench.measure;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** A histogram of waits, to three digits. Any thread may record. */
public final class Waits {
  private static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);

  /** The figures of a report. */
  public record Summary(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

  private final Histogram micros = new AtomicHistogram(LONGEST_MICROS, 3);

  public void add(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1_000, 0, LONGEST_MICROS));
  }

  public Summary summary() {
    return new Summary(
        micros.getTotalCount(), millisAt(50), millisAt(99), millisAt(99.9), millisAt(100));
  }

  private double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
