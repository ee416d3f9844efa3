package dev.flotilla.raft.log;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Values that each hold from one index of a log until the next begins. */
final class Stretches<T> {
  private final NavigableMap<Long, T> byStart = new TreeMap<>();

  // Nearly every question is about the last one.
  private long lastStart;
  private @Nullable T last;

  T at(long index) {
    return last != null && index >= lastStart
        ? last
        : requireNonNull(byStart.floorEntry(index)).getValue();
  }

  NavigableMap<Long, T> byStart() {
    return Collections.unmodifiableNavigableMap(byStart);
  }

  void put(long start, T value) {
    byStart.put(start, value);
    noteLast();
  }

  /** Drops those that begin at this index or later. */
  void dropFrom(long index) {
    byStart.tailMap(index, true).clear();
    noteLast();
  }

  void dropBefore(long index) {
    byStart.headMap(index, false).clear();
    noteLast();
  }

  void clear() {
    dropFrom(Long.MIN_VALUE);
  }

  private void noteLast() {
    lastStart = byStart.isEmpty() ? 0 : byStart.lastKey();
    last = byStart.get(lastStart);
  }
}
