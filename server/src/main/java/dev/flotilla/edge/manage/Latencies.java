package dev.flotilla.edge.manage;

import dev.flotilla.wire.status.Load;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Percentiles of queries' waits. Every edge counts in the same buckets, so they can be added. A
 * query that still waits counts with its wait so far, or a stalled fleet would look fast.
 */
public final class Latencies {
  /** The buckets' upper bounds, from 0.1 ms to 70 s. */
  public static final List<Duration> BOUNDS =
      LongStream.iterate(10_000, nanos -> nanos * 10)
          .limit(6)
          .flatMap(nanos -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * nanos))
          .mapToObj(Duration::ofNanos)
          .toList();

  /** How often a node samples its load. */
  public static final Duration WINDOW = Duration.ofSeconds(2);

  private final double[] perSecond = new double[BOUNDS.size()];
  private final double total;
  private double answered;

  Latencies(Collection<Load> loads) {
    for (Load load : loads) {
      for (int bucket = 0; bucket < load.getQueriesByWaitCount(); bucket++) {
        perSecond[bucket] += load.getQueriesByWait(bucket);
        answered += load.getQueriesByWait(bucket);
      }
      for (int bucket = 0; bucket < load.getWaits().getWaitingByAgeCount(); bucket++) {
        perSecond[bucket] += (double) load.getWaits().getWaitingByAge(bucket) / WINDOW.toSeconds();
      }
    }
    total = Arrays.stream(perSecond).sum();
  }

  /** The last takes whatever is longer. */
  static int bucketOf(long nanos) {
    int found = Collections.binarySearch(BOUNDS, Duration.ofNanos(nanos));
    return Math.min(found < 0 ? -found - 1 : found, BOUNDS.size() - 1);
  }

  double queriesPerSecond() {
    return answered;
  }

  /** Interpolates within a bucket. Null if there were no queries. */
  @Nullable Double millisAt(double share) {
    double left = share * total;
    double lowMillis = 0;
    for (int bucket = 0; bucket < perSecond.length; bucket++) {
      double highMillis = BOUNDS.get(bucket).toNanos() / 1e6;
      if (perSecond[bucket] > left) {
        return lowMillis + (highMillis - lowMillis) * left / perSecond[bucket];
      }
      left -= perSecond[bucket];
      lowMillis = highMillis;
    }
    return null;
  }
}
