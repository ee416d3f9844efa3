package dev.flotilla.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A snapshot, and the segments that follow on from it with no gap. */
record Chain(Point snapshot, List<Segment> segments) {
  /** {@code candidates} are in the order of their names. */
  static Chain of(Point snapshot, Stream<Segment> candidates) {
    Chain chain = new Chain(snapshot, new ArrayList<>());
    candidates.forEachOrdered(segment -> {
      if (segment.continues(chain.end())) {
        chain.segments.add(segment);
      }
    });
    return chain;
  }

  Point end() {
    return segments.isEmpty() ? snapshot : segments.getLast().end();
  }

  long logBytes() {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  /** As much of it as holds all that was committed by a time. */
  Chain until(long timeMillis) {
    long earlier = segments.stream().takeWhile(it -> it.end().timeMillis() < timeMillis).count();
    return new Chain(snapshot, segments.stream().limit(earlier + 1).toList());
  }
}
