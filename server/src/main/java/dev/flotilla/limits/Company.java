package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells whether anybody else has sent a query lately. Thread-safe. */
final class Company {
  private static final long PRESENT_NANOS = SECONDS.toNanos(5);

  /** Queries are noted only this often, so that most of them write to nothing shared. */
  private static final long GRAIN_NANOS = PRESENT_NANOS / 100;

  // The latest query, and the latest of anybody else. A lost update only moves them a little.
  private volatile long last;
  private volatile long lastNanos;
  private volatile long otherNanos;

  Company(long nowNanos) {
    lastNanos = nowNanos - PRESENT_NANOS;
    otherNanos = lastNanos;
  }

  void onQuery(long sender, long nowNanos) {
    if (nowNanos - (sender == last ? lastNanos : otherNanos) < GRAIN_NANOS) {
      return;
    }
    if (sender != last) {
      otherNanos = lastNanos;
      last = sender;
    }
    lastNanos = nowNanos;
  }

  boolean hasOthersThan(long sender, long nowNanos) {
    return nowNanos - (sender == last ? otherNanos : lastNanos) < PRESENT_NANOS;
  }
}
