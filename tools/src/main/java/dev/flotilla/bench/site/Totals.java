package dev.flotilla.bench.site;

import com.google.common.collect.Maps;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.measure.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Counts and waits by name, over some span of time. It is not thread-safe. */
final class Totals {
  private static final int EXAMPLES = 10;

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Histogram> waits = new TreeMap<>();
  private final List<String> wrong = new ArrayList<>();

  void count(String name, long more) {
    counts.merge(name, more, Long::sum);
  }

  void waited(String name, long nanos) {
    waits(name).recordValue(Math.max(0, nanos / 1_000));
  }

  void wrong(String description) {
    count(Slice.WRONG, 1);
    example(description);
  }

  void add(Slice slice) {
    slice.counts().forEach(this::count);
    slice.waits().forEach((name, bytes) -> waits(name).add(Slice.decode(bytes)));
    slice.wrong().forEach(this::example);
  }

  Slice slice(long second, List<Audit.Charge> charges) {
    return new Slice(second, counts, Maps.transformValues(waits, Slice::encode), wrong, charges);
  }

  Map<String, Long> counts() {
    return counts;
  }

  long count(String name) {
    return counts.getOrDefault(name, 0L);
  }

  List<String> wrongExamples() {
    return wrong;
  }

  Histogram waits(String name) {
    return waits.computeIfAbsent(name, _ -> Slice.histogram());
  }

  /** The waits of reads, writes and wake-ups together. */
  Histogram queryWaits() {
    Histogram all = Slice.histogram();
    for (Sample.Kind kind : Sample.Kind.values()) {
      if (kind.isQuery()) {
        all.add(waits(kind.label()));
      }
    }
    return all;
  }

  private void example(String description) {
    if (wrong.size() < EXAMPLES) {
      wrong.add(description);
    }
  }
}
