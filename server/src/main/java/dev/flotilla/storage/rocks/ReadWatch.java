package dev.flotilla.storage.rocks;

import java.util.concurrent.atomic.LongAdder;

/** Counts the reads that are under way, by when they began, so that one which hangs stands out. */
final class ReadWatch {
  /** The reads that began between two looks. Each closes it once. */
  static final class Reads implements AutoCloseable {
    private final LongAdder underWay = new LongAdder();

    @Override
    public void close() {
      underWay.decrement();
    }
  }

  private volatile Reads recent = new Reads();
  private Reads earlier = new Reads();

  /** For any thread. */
  Reads begin() {
    Reads reads = recent;
    reads.underWay.increment();
    return reads;
  }

  /** See {@link dev.flotilla.storage.Store#hasLingeringRead}. */
  boolean hasLingering() {
    if (earlier.underWay.sum() > 0) {
      return true;
    }
    Reads ended = earlier;
    earlier = recent;
    recent = ended;
    return false;
  }
}
