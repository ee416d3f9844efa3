package dev.flotilla.runtime.netty;

/**
 * How long a loop has had nothing to do. Unlike its CPU time, this counts a loop that waits for a
 * core as busy. Only the loop changes it, and any thread may read it. It counts from the first
 * reading, so a loop that nobody asks reads no clock for it.
 */
final class IdleTime {
  private volatile boolean isAskedFor;
  private long nanos;
  private long sinceNanos;
  private boolean isIdle;

  void begin() {
    if (isAskedFor) {
      synchronized (this) {
        isIdle = true;
        sinceNanos = System.nanoTime();
      }
    }
  }

  void end() {
    if (isIdle) {
      synchronized (this) {
        nanos += System.nanoTime() - sinceNanos;
        isIdle = false;
      }
    }
  }

  synchronized long nanos() {
    isAskedFor = true;
    return isIdle ? nanos + System.nanoTime() - sinceNanos : nanos;
  }
}
