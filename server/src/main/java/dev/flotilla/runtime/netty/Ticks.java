package dev.flotilla.runtime.netty;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The moments at which a process does its periodic work. Waking a thread costs more than most such
 * work does, so all of it shares them.
 */
final class Ticks {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** Nodes on one machine share a clock, and their elections must not come in step. */
  private static final long PHASE_NANOS = ThreadLocalRandom.current().nextLong(TICK_NANOS);

  private Ticks() {}

  /**
   * The time to the tick nearest to a period from now. A period that is no whole number of ticks
   * may end at a half, and one under a half is left as it is.
   */
  static Duration until(long nowNanos, Duration period) {
    long periodNanos = period.toNanos();
    long step = periodNanos % TICK_NANOS == 0 ? TICK_NANOS : TICK_NANOS / 2;
    if (periodNanos < step) {
      return period;
    }
    long latest = periodNanos + step / 2;
    return Duration.ofNanos(latest - Math.floorMod(nowNanos + latest - PHASE_NANOS, step));
  }
}
