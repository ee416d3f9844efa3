package dev.flotilla.host.usage;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds a shard's databases whose queries mostly come from one other region. A database is watched
 * from its first query from afar, so one that is used where it lies costs nothing.
 */
public final class Origins {
  /** With the placer's host poll and a small move, this is well within two minutes. */
  private static final Duration WATCH = Duration.ofSeconds(45);

  /** Counts that decide nothing are given up, so that an old pattern does not hide a new one. */
  private static final Duration LONGEST_WATCH = Duration.ofMinutes(10);

  /**
   * The queries from afar must fall in this many of the meter's windows. One burst moves nothing.
   */
  private static final int WINDOWS = 5;

  /** In standard deviations of an even split, so that chance does not move a quiet database. */
  private static final int LEAD = 4;

  private static final int MAX_WATCHED = 8_192;

  private static final class Counts {
    final long sinceNanos;
    final Multiset<String> distantBySite = HashMultiset.create(2);
    long all;
    int windows;
    boolean heardInWindow;

    Counts(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final NodeContext context;

  /** By sequence number, the longest watched first. */
  private final Map<Long, Counts> watched = new LinkedHashMap<>();

  Origins(NodeContext context) {
    this.context = context;
  }

  /** Call it when queries arrive. */
  public void onQueries(long sequence, String edge, int count) {
    String site = context.topology().siteIfFar(edge, context.self());
    if (site == null) {
      return;
    }
    Counts counts = watched.get(sequence);
    if (counts == null && watched.size() < MAX_WATCHED) {
      counts = new Counts(context.loop().nanoTime());
      watched.put(sequence, counts);
    }
    if (counts != null) {
      counts.distantBySite.add(site, count);
      counts.heardInWindow = true;
    }
  }

  /** Call it with the queries that a database has answered, from anywhere. */
  void onAnswers(long sequence, long count) {
    Counts counts = watched.isEmpty() ? null : watched.get(sequence);
    if (counts != null) {
      counts.all += count;
    }
  }

  /**
   * Ends a window. Gives up to {@code limit} databases, each with its users' site, and watches them
   * anew.
   */
  Map<Long, String> takeDistant(int limit) {
    Map<Long, String> distant = new LinkedHashMap<>();
    long now = context.loop().nanoTime();
    for (var each = watched.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Counts> next = each.next();
      Counts counts = next.getValue();
      counts.windows += counts.heardInWindow ? 1 : 0;
      counts.heardInWindow = false;
      if (now - counts.sinceNanos < WATCH.toNanos() || distant.size() == limit) {
        continue;
      }
      Multiset<String> sites = busiestRegion(counts.distantBySite);
      long all = Math.max(counts.all, counts.distantBySite.size());
      boolean mostly = 3L * sites.size() >= 2 * all;
      if (mostly
          && counts.windows >= WINDOWS
          && 2L * sites.size() - all >= LEAD * Math.sqrt((double) all)) {
        distant.put(next.getKey(), Collections.max(sites.elementSet(), comparingInt(sites::count)));
        each.remove();
      } else if (!mostly || now - counts.sinceNanos > LONGEST_WATCH.toNanos()) {
        each.remove();
      }
    }
    return distant;
  }

  private Multiset<String> busiestRegion(Multiset<String> bySite) {
    Topology topology = context.topology();
    Multiset<String> byRegion = HashMultiset.create();
    bySite.forEachEntry((site, count) -> byRegion.add(topology.regionOf(site), count));
    String region = Collections.max(byRegion.elementSet(), comparingInt(byRegion::count));
    return Multisets.filter(bySite, site -> topology.regionOf(site).equals(region));
  }
}
