package dev.flotilla.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.MemoryBudget;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;

class BlockCacheTest {
  private static final long OWN_BYTES = MemoryBudget.STORE_CACHE.bytes();

  @Test
  void itGrowsAndShrinksWhileTheTablesAreOpen(@TempDir Path folder) throws RocksDBException {
    BlockCache cache;
    try (Rocks rocks =
        new Rocks(folder, Rocks.Access.CREATE, WALRecoveryMode.AbsoluteConsistency)) {
      cache = rocks.cache();
      assertThat(BlockCache.shortfall(250 * OWN_BYTES)).isZero();

      cache.borrow(BlockCache.shortfall(500 * OWN_BYTES));
      assertThat(capacityOf(rocks)).isEqualTo(2 * OWN_BYTES);
      cache.borrow(0);
      assertThat(capacityOf(rocks)).isEqualTo(OWN_BYTES);
    }
    cache.borrow(1); // A statement may end after the store has been closed.
  }

  private static long capacityOf(Rocks rocks) throws RocksDBException {
    return rocks.db().getAggregatedLongProperty("rocksdb.block-cache-capacity");
  }
}
