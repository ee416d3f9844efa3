package dev.flotilla.raft.core;

import java.time.Duration;

/**
 * A leader's estimate of the round trip to one follower, for which it times one heartbeat after
 * another. The estimate falls at once and rises slowly, so it follows distance and not stalls.
 */
final class RoundTrip {
  /** An answer that took longer says nothing more about distance. */
  private static final long MAX_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int RISE_STEPS = 16;

  /** The heartbeat that is being timed, or 0. */
  private long round;

  private long sentNanos;
  private long nanos;
  private long latestNanos;

  void onSent(long sent, long now) {
    if (round == 0) {
      round = sent;
      sentNanos = now;
    }
  }

  void onAnswered(long answered, long now) {
    if (round != 0 && answered >= round) {
      long took = Math.min(now - sentNanos, MAX_NANOS);
      nanos = nanos == 0 ? took : Math.min(took, nanos + (took - nanos) / RISE_STEPS);
      latestNanos = took;
      round = 0;
    }
  }

  long nanos() {
    return nanos;
  }

  /** Unlike the estimate, it includes the waits at two busy loops. */
  long latestNanos() {
    return latestNanos;
  }

  /** The round trip is 0 until the follower has answered. */
  int millis() {
    return (int) (nanos / 1_000_000);
  }
}
