package dev.flotilla.edge.http;

import dev.flotilla.runtime.Loop;
import java.time.Duration;

/** Tells for how long bytes can have waited in the kernel because a loop stood still. */
final class Pulse {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Loop loop;
  private boolean started;
  private long lastNanos;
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

  private void beat() {
    beforeLastNanos = lastNanos;
    lastNanos = loop.nanoTime();
  }
}
