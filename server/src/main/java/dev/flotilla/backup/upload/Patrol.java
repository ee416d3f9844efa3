package dev.flotilla.backup.upload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.BucketListing;
import dev.flotilla.backup.archive.BundledLog;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks whether the stores still have all that the latest states of a node's logs need. It only
 * casts doubt, and a log's own review then judges and mends, so a false alarm costs nothing but
 * requests.
 *
 * <p>Its <i>walk</i> lists one page of a bucket in each {@link #PAUSE}, however many logs there
 * are. Its <i>glance</i> asks for each log's newest objects, unless the walk is quick enough for
 * those.
 */
final class Patrol {
  static final Duration PAUSE = Duration.ofSeconds(10);
  static final Duration GLANCE_PAUSE = Duration.ofSeconds(15);

  private static final int GLANCES_AT_ONCE = 16;

  /**
   * What an uploader has stored.
   *
   * @param settled its own segments lead this far, and the rest is in bundles
   * @param hasLastSegment asks the store for the last of those segments
   * @param hasNote asks the main place for the note that sends restores to this archive
   */
  record Footprint(
      Archive archive,
      Base base,
      Position settled,
      @Nullable String pointer,
      BooleanSupplier hasLastSegment,
      BooleanSupplier hasNote) {
    private boolean isIn(BucketListing listing) {
      return listing.hasLog(archive, base.point(), settled)
          && listing.hasParts(archive, base.parts())
          && (pointer == null || listing.hasPointer(archive, pointer))
          && listing.hasManifest(archive, base.point());
    }

    private boolean hasNewest() {
      return archive.has(base.point())
          && hasLastSegment.getAsBoolean()
          && (pointer == null || new BundledLog(archive).has(pointer));
    }
  }

  private final String fleet;
  private final Threads threads;
  private final Executor glances;

  /** The last walk, or the one under way, has needed more than one page. */
  private volatile boolean isWalkLong;

  Patrol(String fleet, Threads threads) {
    this.fleet = fleet;
    this.threads = threads;
    this.glances = threads.atMost(GLANCES_AT_ONCE);
  }

  /** It blocks. */
  void walk(List<Footprint> footprints, @Nullable Bundler bundler) {
    AtomicBoolean hasPaused = new AtomicBoolean();
    Runnable pause =
        () -> {
          hasPaused.set(true);
          isWalkLong = true;
          threads.sleep(PAUSE);
        };
    footprints.stream()
        .filter(it -> it.archive().store().isBucket())
        .sorted(Comparator.comparing(it -> it.archive().root() + "/"))
        .collect(groupingBy(it -> it.archive().store(), LinkedHashMap::new, toList()))
        .forEach((bucket, logs) -> walk(new BucketListing(bucket, fleet, pause), logs, bundler));
    isWalkLong = hasPaused.get();
  }

  private static void walk(BucketListing listing, List<Footprint> logs, @Nullable Bundler bundler) {
    boolean lacksBundle =
        bundler != null
            && logs.stream().anyMatch(it -> it.pointer() != null)
            && bundler.hasLostAny(() -> listing.bundlesOf(bundler.writer));
    for (Footprint log : logs) {
      if (lacksBundle || !log.isIn(listing)) {
        log.base().doubt();
      }
    }
  }

  /** It blocks. A folder is not walked, and a note may be in another place than its archive. */
  void glance(List<Footprint> footprints, @Nullable Bundler bundler) {
    boolean lacksBundle = isWalkLong && bundler != null && bundler.hasLostAny();
    List<CompletableFuture<Void>> looks =
        footprints.stream()
            .map(log -> CompletableFuture.runAsync(() -> glance(log, lacksBundle), glances))
            .toList();
    looks.forEach(threads::waitFor);
    looks.forEach(threads::await);
  }

  private void glance(Footprint log, boolean lacksBundle) {
    boolean isWalked = log.archive().store().isBucket() && !isWalkLong;
    if ((lacksBundle && log.pointer() != null)
        || !(isWalked || log.hasNewest())
        || !log.hasNote().getAsBoolean()) {
      log.base().doubt();
    }
  }
}
