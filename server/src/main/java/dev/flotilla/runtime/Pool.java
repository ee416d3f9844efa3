package dev.flotilla.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Objects that one thread uses again. The last one back goes out first, since it is in cache. */
public final class Pool<T> {
  /** An object whose buffers have grown past this is not worth keeping. */
  public static final int KEPT_BYTES = 8 << 10;

  private static final int CAPACITY = 1_024;

  private final Deque<T> spare = new ArrayDeque<>();
  private final Supplier<T> make;

  public Pool(Supplier<T> make) {
    this.make = make;
  }

  public T take() {
    T item = spare.pollLast();
    return item == null ? make.get() : item;
  }

  public void give(T item) {
    if (spare.size() < CAPACITY) {
      spare.addLast(item);
    }
  }
}
