package dev.flotilla.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;
import static org.rocksdb.WALRecoveryMode.PointInTimeRecovery;
import static org.rocksdb.WALRecoveryMode.SkipAnyCorruptedRecords;

import dev.flotilla.storage.log.SyncPoint;
import dev.flotilla.storage.rocks.Rocks.Access;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Format 1 had the same tables, and RocksDB's own log with a sync point before each fsync. Once
 * that log has been moved into the tables, the folder is one of format 2 that has no log yet.
 */
final class Format1 {
  private static final Logger LOG = LoggerFactory.getLogger(Format1.class);
  private static final byte[] SYNC_POINT = "sync_point".getBytes(UTF_8);

  private Format1() {}

  /** How far the folder had been synced when it was last used in format 1. */
  static SyncPoint syncPoint(Rocks rocks) throws RocksDBException {
    byte[] stored = rocks.db().get(SYNC_POINT);
    return stored == null ? SyncPoint.NONE : SyncPoint.of(stored);
  }

  /** RocksDB does it as it opens. The folder is a whole one of format 1 at every moment. */
  static void moveLogIntoTables(Path folder, SyncPoint mark) throws RocksDBException {
    try {
      new Rocks(folder, Access.WRITE, AbsoluteConsistency).close();
    } catch (RocksDBException damage) {
      if (!StoreFolder.isCorruption(damage) || !isOnlyTorn(folder, mark)) {
        throw damage;
      }
      LOG.info("Cutting off the torn tail of the store's log ({})", damage.getMessage());
      new Rocks(folder, Access.WRITE, PointInTimeRecovery).close();
    }
  }

  /**
   * Whether nothing shows that the damage was ever synced. The first sync point past it belongs to
   * the fsync that was to cover it, and a second is written only once that fsync has returned.
   */
  private static boolean isOnlyTorn(Path folder, SyncPoint mark) throws RocksDBException {
    SyncPoint beforeDamage = peek(folder, PointInTimeRecovery);
    return !beforeDamage.isBehind(mark)
        && peek(folder, SkipAnyCorruptedRecords).counter() <= beforeDamage.counter() + 1;
  }

  private static SyncPoint peek(Path folder, WALRecoveryMode recovery) throws RocksDBException {
    try (Rocks rocks = new Rocks(folder, Access.READ, recovery)) {
      return syncPoint(rocks);
    }
  }
}
