package dev.flotilla.backup.upload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.BucketListing;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks whether buckets still have all that the latest states of a node's logs need. It lists one
 * page in each {@link #PAUSE}, however many logs there are. It only casts doubt, and a log's own
 * review then judges and mends, so a false alarm costs nothing but requests.
 */
record Patrol(String fleet, Threads threads) {
  static final Duration PAUSE = Duration.ofSeconds(10);

  /**
   * What an uploader has stored.
   *
   * @param settled its own segments lead this far, and the rest is in bundles
   */
  record Footprint(Archive archive, Base base, Position settled, @Nullable String pointer) {
    private boolean isIn(BucketListing listing) {
      return listing.hasLog(archive, base.point(), settled)
          && listing.hasParts(archive, base.parts())
          && (pointer == null || listing.hasPointer(archive, pointer))
          && listing.hasManifest(archive, base.point());
    }
  }

  /** It blocks. */
  void walk(List<Footprint> footprints, @Nullable Bundler bundler) {
    footprints.stream()
        .filter(it -> it.archive().store().isBucket())
        .sorted(Comparator.comparing(it -> it.archive().root() + "/"))
        .collect(groupingBy(it -> it.archive().store(), LinkedHashMap::new, toList()))
        .forEach((bucket, logs) ->
            walk(new BucketListing(bucket, fleet, () -> threads.sleep(PAUSE)), logs, bundler));
  }

  private static void walk(BucketListing listing, List<Footprint> logs, @Nullable Bundler bundler) {
    boolean lacksBundle =
        bundler != null
            && logs.stream().anyMatch(it -> it.pointer() != null)
            && lacksBundle(listing, bundler);
    for (Footprint log : logs) {
      if (lacksBundle || !log.isIn(listing)) {
        log.base().doubt();
      }
    }
  }

  private static boolean lacksBundle(BucketListing listing, Bundler bundler) {
    List<Long> held = bundler.held();
    Set<Long> stored = listing.bundlesOf(bundler.writer);
    return held.stream().anyMatch(it -> !stored.contains(it) && bundler.isKept(it));
  }
}
