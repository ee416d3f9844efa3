package dev.flotilla.storage.rocks;

import static dev.flotilla.storage.Space.STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

class CompactorTest {
  private static final int SHARDS = 8;

  /** Of 1 KiB each, so that no one shard is worth compacting. */
  private static final int RECORDS = 300;

  @TempDir private Path dataDir;
  @AutoClose private Rocks rocks;
  @AutoClose private WriteOptions unlogged;
  private Compactor compactor;

  @BeforeEach
  void fill() throws RocksDBException {
    rocks =
        new Rocks(dataDir.resolve("s"), Rocks.Access.CREATE, WALRecoveryMode.AbsoluteConsistency);
    unlogged = new WriteOptions().setDisableWAL(true);
    compactor = new Compactor(rocks);
    Random random = new Random(1);
    for (int shard = 0; shard < SHARDS; shard++) {
      for (int record = 0; record < RECORDS; record++) {
        byte[] value = new byte[1024];
        random.nextBytes(value);
        rocks.db().put(rocks.family(STATE), unlogged, key(shard, record), value);
      }
    }
  }

  @Test
  void smallShardsAreCompactedTogether() throws RocksDBException {
    try (FlushOptions options = new FlushOptions()) {
      rocks.db().flush(options, rocks.families());
    }
    assertThat(tableBytes()).isGreaterThan(2 << 20);
    deleteAllAndSweep();
    assertThat(tableBytes()).isZero();
  }

  @Test
  void valuesThatNeverReachedTheDiskCauseNoCompaction() throws RocksDBException {
    rocks.db().put(rocks.family(STATE), unlogged, key(SHARDS, 0), new byte[1]);
    deleteAllAndSweep();
    assertThat(tableBytes()).as("a compaction would have flushed the live record").isZero();
  }

  private void deleteAllAndSweep() throws RocksDBException {
    for (int shard = 0; shard < SHARDS; shard++) {
      for (int record = 0; record < RECORDS; record++) {
        byte[] key = key(shard, record);
        // Deletes are sampled, and counting each twice leaves nothing to luck.
        compactor.measure(new Batch().delete(STATE, key).delete(STATE, key)).run();
        rocks.db().delete(rocks.family(STATE), unlogged, key);
      }
    }
    compactor.sweep(/* isUrgent= */ false);
  }

  private long tableBytes() {
    return rocks.db().getLiveFilesMetaData().stream().mapToLong(LiveFileMetaData::size).sum();
  }

  private static byte[] key(int shard, int record) {
    return new Key().int32(shard).tag('p').int64(1).int32(record).bytes();
  }
}
