package dev.flotilla.routing;

import dev.flotilla.runtime.Loop;
import java.time.Duration;

/**
 * Keeps a replica up to date while no sequencer feeds it, and knows when it last was. A replica
 * that is cut off still answers, so its callers need that to bound how late they act.
 */
final class Freshness {
  /** The age of a replica that has not been in touch since it started. */
  private static final Duration UNKNOWN = Duration.ofDays(365);

  private final Loop loop;
  private final Voter voter;
  private final Rounds rounds;
  private long currentAtNanos;

  Freshness(Loop loop, Voter voter, Rounds rounds) {
    this.loop = loop;
    this.voter = voter;
    this.rounds = rounds;
    this.currentAtNanos = loop.nanoTime() - UNKNOWN.toNanos();
  }

  void tick() {
    long nowNanos = loop.nanoTime();
    if (voter.isFed()) {
      wasCurrentAt(nowNanos);
      return;
    }
    rounds
        .joinToLearnPublished()
        .thenAccept(complete -> {
          if (complete) {
            wasCurrentAt(nowNanos);
          }
        });
  }

  /** The replica shows every change that was acknowledged this long ago. */
  Duration age() {
    return voter.isFed() ? Duration.ZERO : Duration.ofNanos(loop.nanoTime() - currentAtNanos);
  }

  private void wasCurrentAt(long nanos) {
    currentAtNanos += Math.max(0, nanos - currentAtNanos);
  }
}
