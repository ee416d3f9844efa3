package dev.flotilla.storage.rocks;

import dev.flotilla.storage.Space;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps compactions to one for each core, unless writes would soon have to wait for them. RocksDB
 * starts more far sooner, and each takes its own share of a busy core. One thread uses it at a
 * time.
 */
final class CompactionThreads {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionThreads.class);

  // Files in level 0.
  private static final int MANY_FILES = RocksOptions.SLOWDOWN_FILES / 2;
  private static final int FEW_FILES = RocksOptions.SLOWDOWN_FILES / 3;

  private static final int USUAL =
      Math.min(RocksOptions.MAX_COMPACTIONS, Runtime.getRuntime().availableProcessors());

  private final Rocks rocks;
  private int allowed = RocksOptions.MAX_COMPACTIONS;

  CompactionThreads(Rocks rocks) {
    this.rocks = rocks;
  }

  void adjust() {
    try {
      int files =
          Integer.parseInt(
              rocks.db().getProperty(rocks.family(Space.STATE), "rocksdb.num-files-at-level0"));
      if (files >= MANY_FILES) {
        allow(RocksOptions.MAX_COMPACTIONS);
      } else if (files <= FEW_FILES) {
        allow(USUAL);
      }
    } catch (RocksDBException e) {
      // RocksDB notes its options in a file, for which a full disk has no room.
      LOG.warn("Cannot record the number of compactions: {}", e.getMessage());
    }
  }

  private void allow(int count) throws RocksDBException {
    if (count != allowed) {
      allowed = count;
      rocks
          .db()
          .setDBOptions(
              MutableDBOptions.builder()
                  .setMaxBackgroundJobs(count + RocksOptions.FLUSHES)
                  .build());
    }
  }
}
