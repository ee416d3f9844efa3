package dev.flotilla.object.cache;

import dev.flotilla.pages.Page;
import java.util.concurrent.atomic.LongAdder;

/** How much room the {@link PageCache}'s pages take, whose zeros it leaves out. Thread-safe. */
final class PageDensity {
  private final LongAdder pages = new LongAdder();
  private final LongAdder bytes = new LongAdder();

  void onAdded(int recordBytes) {
    pages.increment();
    bytes.add(recordBytes);
  }

  void onRemoved(int recordBytes) {
    pages.decrement();
    bytes.add(-recordBytes);
  }

  long meanBytes() {
    long count = pages.sum();
    return count <= 0 ? Page.BYTES : bytes.sum() / count;
  }
}
