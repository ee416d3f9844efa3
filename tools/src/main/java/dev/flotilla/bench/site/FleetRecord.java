package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.load.Audit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The records of all the sites of one run, together. Seconds count from the run's start. */
final class FleetRecord {
  /** A fleet has recovered once 99% of its queries are answered this soon, for ten seconds. */
  private static final Duration RECOVERED_WAIT = Duration.ofSeconds(1);

  private static final int RECOVERED_SECONDS = 10;

  private final NavigableMap<Long, List<Slice>> slices = new TreeMap<>();
  private final Map<String, Audit.Charge> charges = new TreeMap<>();
  private final long start;
  private final long end;
  private final long unaudited;

  FleetRecord(List<List<Slice>> sites) {
    List<Slice> all = sites.stream().flatMap(List::stream).toList();
    for (Slice slice : all) {
      slices.computeIfAbsent(slice.second(), _ -> new ArrayList<>()).add(slice);
      slice.charges().forEach(it -> charges.merge(it.account(), it, Audit.Charge::with));
    }
    var loaded =
        all.stream()
            .filter(slice -> slice.counts().getOrDefault(Slice.OFFERED, 0L) > 0)
            .mapToLong(Slice::second)
            .summaryStatistics();
    checkArgument(loaded.getCount() > 0, "the records hold no query");
    start = loaded.getMin();
    end = loaded.getMax() + 1;
    unaudited =
        sites.stream().filter(it -> it.isEmpty() || it.getLast().charges().isEmpty()).count();
  }

  long seconds() {
    return end - start;
  }

  Totals between(long from, long to) {
    return sum(slices.subMap(start + from, start + to));
  }

  /** With what the audit found after the load. */
  Totals whole() {
    return sum(slices);
  }

  /** The sites whose record ends before the audit did. */
  long unaudited() {
    return unaudited;
  }

  /** One for each account, over all the sites that wrote in it. */
  List<Audit.Charge> charges() {
    return List.copyOf(charges.values());
  }

  /** The seconds from a fault until the fleet had recovered, if it did. */
  OptionalLong recovery(long fault) {
    long since = fault;
    for (long second = fault; second < seconds(); second++) {
      long p99 = between(second, second + 1).queryWaits().getValueAtPercentile(99);
      if (p99 * 1_000 > RECOVERED_WAIT.toNanos()) {
        since = second + 1;
      } else if (second + 1 - since == RECOVERED_SECONDS) {
        return OptionalLong.of(since - fault);
      }
    }
    return OptionalLong.empty();
  }

  private static Totals sum(Map<Long, List<Slice>> seconds) {
    Totals totals = new Totals();
    seconds.values().forEach(second -> second.forEach(totals::add));
    return totals;
  }
}
