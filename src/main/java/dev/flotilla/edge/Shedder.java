package dev.flotilla.edge;

import dev.flotilla.runtime.FairShares;
import dev.flotilla.runtime.Loop;
import java.time.Duration;

/**
 * Refuses the queries that the node's loop has no time for, from the busiest accounts first.
 *
 * <p>Excess requests wait in the kernel's sockets, where no queue of ours can count them. But the
 * loop reads them all before it runs its timers, so they make its rounds long. One long round is a
 * pause or a burst, and is served in full. From the second on, a round admits little more than what
 * it had taken when its time was up.
 */
final class Shedder {
  private static final Duration SHORTEST_ROUND = Duration.ofMillis(10);
  private static final Duration LONG_ROUND = Duration.ofMillis(80);

  /** Refusing so few would save no time, whatever else is slowing the machine. */
  private static final int MIN_CAPACITY = 512;

  /** A new JVM is slow at any load, and soon catches up, so its clients do better to wait. */
  private static final Duration COLD = Duration.ofSeconds(20);

  private static final int COLD_MIN_CAPACITY = 4_096;

  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final Loop loop;
  private final long bornNanos;
  private FairShares admitted = new FairShares();
  private int capacity = UNLIMITED;
  private long startNanos;
  private boolean lastWasLong;

  Shedder(Loop loop) {
    this.loop = loop;
    this.bornNanos = loop.nanoTime();
  }

  boolean admit(long account) {
    if (admitted.total() == 0) {
      startNanos = loop.nanoTime();
      loop.schedule(SHORTEST_ROUND, this::endRound);
    } else if (lastWasLong && capacity == UNLIMITED && isLong()) {
      // The margin is for the accounts that have had little so far.
      int least = startNanos - bornNanos < COLD.toNanos() ? COLD_MIN_CAPACITY : MIN_CAPACITY;
      capacity = Math.max(least, admitted.total() + admitted.total() / 2);
    }
    if (!admitted.hasRoomFor(account, capacity)) {
      return false;
    }
    admitted.add(account, 1);
    return true;
  }

  private void endRound() {
    lastWasLong = isLong();
    admitted = new FairShares();
    capacity = UNLIMITED;
  }

  private boolean isLong() {
    return loop.nanoTime() - startNanos > LONG_ROUND.toNanos();
  }
}
