package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The longest that work has lately waited in some queue of a node. One thread at a time tells it of
 * waits, and any may read it.
 */
public final class Strain {
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);

  private volatile long longestNanos;
  private volatile long seenNanos;

  public void onWaited(long waitNanos, long nowNanos) {
    if (waitNanos >= nanos(nowNanos)) {
      longestNanos = waitNanos;
      seenNanos = nowNanos;
    }
  }

  public long nanos(long nowNanos) {
    return nowNanos - seenNanos < MEMORY_NANOS ? longestNanos : 0;
  }
}
