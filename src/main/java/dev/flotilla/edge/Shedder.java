package dev.flotilla.edge;

import dev.flotilla.runtime.FairShares;
import dev.flotilla.runtime.Loop;
import java.time.Duration;

/**
 * Refuses the queries that the node's loop has no time for, from the busiest accounts first.
 *
 * <p>Excess requests wait in the kernel's sockets, where no queue of ours can count them, but they
 * make the loop's timers late. Timers that are late throughout a window mean a standing queue and
 * not a pause, so the next window admits less.
 */
final class Shedder {
  private static final Duration WINDOW = Duration.ofMillis(100);
  private static final Duration PROBE = Duration.ofMillis(10);
  private static final Duration LATE = Duration.ofMillis(20);

  /** One account always gets 2,000 queries a second, whatever else is slowing the machine. */
  private static final int MIN_CAPACITY = 400;

  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final Loop loop;
  private FairShares admitted = new FairShares();
  private int capacity = UNLIMITED;
  private long windowNanos;
  private boolean probing;
  private boolean wasOnTime = true;

  Shedder(Loop loop) {
    this.loop = loop;
    this.windowNanos = loop.nanoTime();
  }

  boolean admit(long account) {
    long now = loop.nanoTime();
    if (now - windowNanos >= WINDOW.toNanos()) {
      startWindow(now);
    }
    if (!admitted.hasRoomFor(account, capacity)) {
      return false;
    }
    admitted.add(account, 1);
    if (!probing && admitted.total() >= MIN_CAPACITY / 4) {
      probe(now);
    }
    return true;
  }

  private void startWindow(long now) {
    int used = admitted.capacityUsed();
    if (used < MIN_CAPACITY / 2) {
      capacity = UNLIMITED;
    } else if (!wasOnTime) {
      capacity = Math.max(MIN_CAPACITY, used - used / 8);
    } else {
      capacity = used < capacity / 2 ? UNLIMITED : capacity + capacity / 16;
    }
    admitted = new FairShares();
    windowNanos = now;
    wasOnTime = false;
  }

  /** Probes go on until one is on time, or the next window starts its own. */
  private void probe(long now) {
    probing = !wasOnTime;
    if (probing) {
      loop.schedule(
          PROBE,
          () -> {
            long ran = loop.nanoTime();
            wasOnTime |= ran - now < PROBE.plus(LATE).toNanos();
            probe(ran);
          });
    }
  }
}
