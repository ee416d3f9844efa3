package dev.flotilla.object;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import dev.flotilla.runtime.Loop;

/**
 * How far a database that keeps writing much may be slowed, for the sake of a follower that its
 * commits do not need. Such a wait holds the write lock, so it is bounded by the age of every
 * request that wants it, and the waits of a queue of writers do not add up. It belongs to the loop.
 */
final class WritePace {
  /** A database may always write 32 KiB a second. */
  private static final long NANOS_PER_BYTE = SECONDS.toNanos(1) / (32 << 10);

  /** A request gives up a sixth of its running time, and no more than this. */
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(5);

  private static final int PARTS_OF_RUNNING_TIME = 6;

  /** A longer queue would soon take the database's share of requests. */
  private static final int MAX_WAITING = 64;

  private final Loop clock;
  private final Iterable<Request> waiting;
  private long paidUpNanos;

  /** {@code waiting} shows the requests that wait for the lock. */
  WritePace(Loop clock, Iterable<Request> waiting) {
    this.clock = clock;
    this.waiting = waiting;
    this.paidUpNanos = clock.nanoTime();
  }

  /** It is the next commit that pays for this one, so a lone one never waits. */
  void onCommitted(long bytes) {
    paidUpNanos = clock.nanoTime() + Math.min(bytes * NANOS_PER_BYTE, 2 * LONGEST_WAIT_NANOS);
  }

  boolean canWait(Request writer) {
    long now = clock.nanoTime();
    return paidUpNanos - now > 0
        && hasTime(writer, now)
        && Iterables.size(waiting) <= MAX_WAITING
        && Iterables.all(waiting, it -> hasTime(it, now));
  }

  private static boolean hasTime(Request request, long now) {
    long spareNanos = (request.deadlineNanos - request.admittedNanos) / PARTS_OF_RUNNING_TIME;
    return now - request.admittedNanos < Math.min(spareNanos, LONGEST_WAIT_NANOS);
  }
}
