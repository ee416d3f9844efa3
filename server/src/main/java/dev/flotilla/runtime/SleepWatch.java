package dev.flotilla.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Both of a loop's clocks at one moment. The monotonic one can stand still while its machine is
 * suspended, so a time that must not be overrun also counts what the wall clock has gained on it. A
 * jump ahead looks the same, and only ends that time early.
 */
public record SleepWatch(Loop loop, long wallMillis, long nanos) {
  /** Less than this may be rounding, or the clocks' rates. */
  private static final long LEAST_SLEEP_NANOS = Duration.ofMillis(200).toNanos();

  public static SleepWatch start(Loop loop) {
    // In this order, here and below, a pause between the two readings is no sleep.
    long nanos = loop.nanoTime();
    return new SleepWatch(loop, loop.wallMillis(), nanos);
  }

  /** The time since the start that the monotonic clock may have missed. */
  public long sleptNanos() {
    long gained =
        TimeUnit.MILLISECONDS.toNanos(loop.wallMillis() - wallMillis) - (loop.nanoTime() - nanos);
    return gained < LEAST_SLEEP_NANOS ? 0 : gained;
  }
}
