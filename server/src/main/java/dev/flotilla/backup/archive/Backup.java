package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import java.time.Duration;

/** One fleet's backup: an {@link Archive} of its catalog, and one of each shard. */
public record Backup(BlobStore store, String fleet, Duration retention) {
  public Archive catalog() {
    return new Archive(store, fleet + "/catalog", "the catalog");
  }

  /** Whether the store answers, and has something of this fleet. */
  public boolean isInReach() {
    try {
      return catalog().isBegun();
    } catch (Failure _) {
      return false;
    }
  }

  public Archive shard(int shard) {
    return new Archive(store, fleet + "/shard-" + shard, "shard " + shard);
  }
}
