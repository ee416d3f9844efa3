package dev.flotilla.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.runtime.Loop;

/**
 * The clock by which an edge dates its queries. It is monotonic, and starts at the wall clock's
 * time, so two nodes' readings are usually close. For any thread.
 */
public final class NodeClock {
  private final long startNanos;

  public NodeClock(Loop loop) {
    this.startNanos = MILLISECONDS.toNanos(loop.wallMillis()) - loop.nanoTime();
  }

  /** Its reading at that time of {@link Loop#nanoTime}. */
  public long at(long nanos) {
    return startNanos + nanos;
  }

  /** The inverse of {@link #at}. */
  public long nanosOf(long reading) {
    return reading - startNanos;
  }
}
