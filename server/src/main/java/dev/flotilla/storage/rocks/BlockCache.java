package dev.flotilla.storage.rocks;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.limits.MemoryBudget;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.LRUCache;

/** RocksDB's cache. It has its share of the budget, and may borrow more as the tables grow. */
final class BlockCache extends LRUCache {
  /** Indexes and filters take a 500th of the tables, and half of the cache is kept for them. */
  private static final int TABLE_BYTES_PER_BYTE = 250;

  private static final long OWN_BYTES = MemoryBudget.STORE_CACHE.bytes();

  /**
   * RocksDB's Java classes cannot resize a cache, but their library has its C interface too. Both
   * know a cache by the address of a shared pointer to it.
   */
  private static final MethodHandle SET_CAPACITY =
      Linker.nativeLinker()
          .downcallHandle(
              SymbolLookup.loaderLookup().findOrThrow("rocksdb_cache_set_capacity"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

  /** The half is for indexes, filters and blocks read twice, which pages that miss would evict. */
  BlockCache() {
    super(
        OWN_BYTES,
        /* numShardBits= */ -1,
        /* strictCapacityLimit= */ false,
        /* highPriPoolRatio= */ 0.5);
  }

  /** What it would borrow for tables of this size. */
  static long shortfall(long tableBytes) {
    return Math.max(0, tableBytes / TABLE_BYTES_PER_BYTE - OWN_BYTES);
  }

  /** It may now hold this much more than its share. For any thread, also once it is closed. */
  synchronized void borrow(long bytes) {
    if (isOwningHandle()) {
      try {
        SET_CAPACITY.invokeExact(nativeHandle_, OWN_BYTES + bytes);
      } catch (Throwable thrown) {
        throw new IllegalStateException(thrown);
      }
    }
  }

  @Override
  public synchronized void close() {
    super.close();
  }
}
