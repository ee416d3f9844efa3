package dev.flotilla.sqlite.vector;

import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Finds the nearest rows from their sketches. It measures the most promising rows first, since a
 * true distance rules out more of the others than a sketch's bounds do.
 */
public final class NearestRows {
  /** This bounds the memory of a search whose sketches rule little out. */
  private static final int MAX_WAITING = 4096;

  /** Ties go by rowid, and NaN comes last. */
  private record Row(double distance, long rowid) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      int order = Double.compare(distance, other.distance);
      return order != 0 ? order : Long.compare(rowid, other.rowid);
    }
  }

  private final SketchFilter filter;
  private final LongFunction<OptionalDouble> distances;

  /** The rows that have yet to be measured, each with the least distance that it can have. */
  private final PriorityQueue<Row> waiting = new PriorityQueue<>();

  private final TreeSet<Row> nearest = new TreeSet<>();

  /**
   * @param distances measures a row. It gives NaN for no distance, and nothing for no vector.
   */
  public NearestRows(SketchFilter filter, LongFunction<OptionalDouble> distances) {
    this.filter = filter;
    this.distances = distances;
  }

  /** The row's sketch is a part of {@code page}. */
  public void add(long rowid, byte[] page, int start, int bytes) {
    if (filter.mayBeNear(page, start, bytes)) {
      waiting.add(new Row(filter.leastOfLast(), rowid));
      if (waiting.size() == MAX_WAITING) {
        measureWaiting();
      }
    }
  }

  /** The rowids, nearest first. */
  public long[] finish() {
    measureWaiting();
    return nearest.stream().mapToLong(Row::rowid).toArray();
  }

  private void measureWaiting() {
    while (!waiting.isEmpty() && !isTooFar(waiting.element().distance())) {
      long rowid = waiting.remove().rowid();
      distances.apply(rowid).ifPresent(distance -> nearest.add(new Row(distance, rowid)));
      if (nearest.size() > filter.wanted()) {
        nearest.removeLast();
      }
    }
    waiting.clear();
  }

  private boolean isTooFar(double distance) {
    return nearest.size() == filter.wanted() && distance > nearest.getLast().distance();
  }
}
