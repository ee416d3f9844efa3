package dev.flotilla.backup.archive;

import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;

/**
 * Finds out from the shards' logs that the catalog's backup has lost its end together with its
 * mark, which would have shown the gap.
 *
 * <p>An uploader removes a mark only after it has stored the next. So a catalog whose uploads have
 * only stalled still has one, and is not in doubt, however far the shards have gone on.
 */
public record CatalogEnd(Backup backup) {
  /** Refuses if the catalog has no mark, and lacks an entry that a shard has long had. */
  public void check() {
    Archive catalog = backup.catalog();
    Chain chain = catalog.chainFrom(catalog.requireSnapshots().getLast());
    if (chain.isMarked()) {
      return;
    }
    for (int shard : new CatalogHistory(catalog).shards()) {
      if (hasLongPassed(shard, chain.end().index())) {
        throw Code.CONFLICT.because(
            ("the backup of the catalog has lost its end: it reaches only to %s, and shard %s has"
                    + " later entries of it; put back what is missing from %s, or else"
                    + " `--accept-older` takes what there is")
                .formatted(chain.completeAsOf(), shard, catalog.root()));
      }
    }
  }

  private boolean hasLongPassed(int shard, long lastEntry) {
    try {
      List<PlacedSnapshot> snapshots = backup.placesOf(shard).snapshots().toList();
      if (snapshots.isEmpty()) {
        return false;
      }
      Chain latest = snapshots.getFirst().chain();
      // The first release left no marks at all.
      return latest.isMarked()
          && hadPassed(snapshots, lastEntry, latest.completeMillis() - Chain.MAX_LAG.toMillis());
    } catch (Failure _) {
      return false; // That is for the shard's own restore to report.
    }
  }

  /** The snapshots come latest first. */
  private static boolean hadPassed(List<PlacedSnapshot> snapshots, long lastEntry, long millis) {
    for (PlacedSnapshot snapshot : snapshots) {
      if (snapshot.point().timeMillis() < millis) {
        return snapshot.feedCursor() > lastEntry
            || snapshot.chain().segments().stream()
                .takeWhile(it -> it.end().timeMillis() < millis)
                .flatMap(it -> snapshot.archive().entries(it).stream())
                .map(Restoration::commandOf)
                .filter(command -> !command.isEmpty())
                .anyMatch(it -> ShardReplay.feedEntryOf(it).getSequence() > lastEntry);
      }
    }
    return false;
  }
}
