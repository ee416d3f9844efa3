package dev.flotilla.raft.core;

/**
 * Whether a follower that was away is catching up by itself, so that no writer need wait for it. It
 * does so in laps, each to where the log ended as the lap began. If its link carries more than is
 * written, each lap is shorter than the last, and the first is shorter than the absence.
 */
final class Comeback {
  /** The first lap may take this much longer, since a process that has just started is slow. */
  private static final int GRACE_TICKS = 100;

  /** Meanwhile the log that the follower lacks may grow, and only so much of it is kept. */
  private static final int MAX_LAP_TICKS = 600;

  /** For this lap. Zero once the follower has caught up, or has shown that it cannot. */
  private int allowedTicks;

  private int lapTicks;
  private long lapEnd;

  /** Call it for each tick of an absence, or once for one of unknown length. */
  void onAway(long lastIndex) {
    allowedTicks = Math.clamp(allowedTicks + 1L, GRACE_TICKS, MAX_LAP_TICKS);
    lapTicks = 0;
    lapEnd = lastIndex;
  }

  void tick(long received, long lastIndex) {
    if (received >= lapEnd) {
      allowedTicks = allowedTicks * 9 / 10;
      lapTicks = 0;
      lapEnd = lastIndex;
    } else if (++lapTicks > allowedTicks) {
      allowedTicks = 0;
    }
  }

  boolean isUnderWay() {
    return allowedTicks > 0;
  }
}
