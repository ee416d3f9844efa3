package dev.flotilla.edge.http;

import dev.flotilla.runtime.Loop;
import java.time.Duration;

/** Tells for how long bytes can have waited in the kernel because a loop stood still. */
final class Pulse {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A loop whose last beat is older has stood still, and has sockets to read. */
  private static final long LATE_NANOS = Duration.ofMillis(250).toNanos();

  private final Loop loop;
  private boolean started;
  private volatile long lastNanos;
  private long beforeLastNanos;

  Pulse(Loop loop) {
    this.loop = loop;
  }

  void start() {
    if (!started) {
      started = true;
      lastNanos = loop.nanoTime();
      beforeLastNanos = lastNanos;
      loop.repeat(PERIOD, PERIOD, this::beat);
    }
  }

  /** The loop reads between two beats, so it has seen whatever came before this time. */
  long readUpToNanos() {
    return beforeLastNanos;
  }

  /** The present, unless the loop has just stood still, or does so now. For any thread. */
  long attentiveAt(long nowNanos) {
    long beatNanos = lastNanos;
    return nowNanos - beatNanos < LATE_NANOS ? nowNanos : beatNanos;
  }

  private void beat() {
    beforeLastNanos = lastNanos;
    lastNanos = loop.nanoTime();
  }
}
