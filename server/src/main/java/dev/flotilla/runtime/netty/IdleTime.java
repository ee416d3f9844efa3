package dev.flotilla.runtime.netty;

/**
 * How long a loop has had nothing to do. Unlike its CPU time, this counts a loop that waits for a
 * core as busy. Only the loop changes it, and any thread may read it.
 */
final class IdleTime {
  private long nanos;
  private long sinceNanos;
  private boolean isIdle;

  synchronized void begin() {
    isIdle = true;
    sinceNanos = System.nanoTime();
  }

  void end() {
    if (isIdle) {
      synchronized (this) {
        nanos = nanos();
        isIdle = false;
      }
    }
  }

  synchronized long nanos() {
    return isIdle ? nanos + System.nanoTime() - sinceNanos : nanos;
  }
}
