package dev.flotilla.host.region;

import com.google.common.collect.Maps;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.ReadRegions;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which far regions read one database enough to have an outpost. */
final class RegionDemand {
  /** What a tick leaves of the counts, which so cover about the last 10 s. */
  private static final double KEPT = 0.95;

  private static final double READS_TO_OPEN = 10;
  private static final double READS_TO_KEEP = 0.5;

  /** An outpost costs messages all the time, so even a region that is named loses it when idle. */
  private static final long MAX_IDLE_NANOS = Duration.ofMinutes(5).toNanos();

  private static final class Reads {
    double count;
    long lastNanos;
    boolean areEnough;
  }

  private final Loop clock;
  private final Map<String, Reads> byRegion = new TreeMap<>();
  private double writes;

  RegionDemand(Loop clock) {
    this.clock = clock;
  }

  static boolean allows(Configuration configuration, String region) {
    ReadRegions regions = configuration.getReadRegions();
    return regions.getChoice() != ReadRegions.Choice.NAMED
        || regions.getNamesList().contains(region);
  }

  /** With no reads, the region is only taken not to be idle. */
  void onReads(String region, int count) {
    Reads reads = byRegion.computeIfAbsent(region, _ -> new Reads());
    reads.count += count;
    reads.lastNanos = clock.nanoTime();
  }

  void onWrite() {
    writes++;
  }

  /** Gives the regions that should have an outpost now. */
  Set<String> tick(Configuration configuration) {
    boolean isAuto = configuration.getReadRegions().getChoice() == ReadRegions.Choice.AUTO;
    byRegion.keySet().removeIf(region -> !allows(configuration, region));
    byRegion
        .values()
        .removeIf(it ->
            isAuto ? it.count < READS_TO_KEEP : clock.nanoTime() - it.lastNanos > MAX_IDLE_NANOS);
    for (Reads reads : byRegion.values()) {
      // An outpost saves each of its reads a round trip, and costs each write one.
      reads.areEnough =
          !isAuto
              || reads.count >= (reads.areEnough ? writes / 2 : Math.max(READS_TO_OPEN, writes));
      reads.count *= KEPT;
    }
    writes *= KEPT;
    return new TreeSet<>(Maps.filterValues(byRegion, it -> it.areEnough).keySet());
  }

  boolean isEmpty() {
    return byRegion.isEmpty();
  }
}
