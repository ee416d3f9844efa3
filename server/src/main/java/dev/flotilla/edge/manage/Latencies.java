package dev.flotilla.edge.manage;

import dev.flotilla.wire.status.Load;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Percentiles of queries' waits. Every edge counts in the same buckets, so they can be added. */
public final class Latencies {
  /** The buckets' upper bounds, from 0.1 ms to 70 s. */
  public static final List<Duration> BOUNDS =
      LongStream.iterate(10_000, nanos -> nanos * 10)
          .limit(6)
          .flatMap(nanos -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * nanos))
          .mapToObj(Duration::ofNanos)
          .toList();

  private final double[] perSecond = new double[BOUNDS.size()];
  private double total;

  Latencies(Collection<Load> loads) {
    for (Load load : loads) {
      for (int bucket = 0; bucket < load.getQueriesByWaitCount(); bucket++) {
        perSecond[bucket] += load.getQueriesByWait(bucket);
        total += load.getQueriesByWait(bucket);
      }
    }
  }

  double queriesPerSecond() {
    return total;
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
