package dev.flotilla.storage.rocks;

import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.runtime.Descriptors;
import dev.flotilla.storage.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.RocksObject;

/**
 * RocksDB's options, and the native objects behind them. A catalog's filters and indexes take about
 * 7 bytes for each database.
 */
final class RocksOptions implements AutoCloseable {
  /** A later RocksDB's default might not be read by the release that a node goes back to. */
  private static final int TABLE_FORMAT = 7;

  /** A shard, a tag and an id: what the keys of one hot scan in {@link Space#STATE} share. */
  static final int PREFIX_BYTES = 13;

  /** Of the process's descriptors, for tables. Opening one again takes three reads of the disk. */
  private static final int OPEN_PERCENT = 8;

  private static final long MIB = 1 << 20;

  /** A space that fills all of these stops its writes at the least budget's share for memtables. */
  private static final int MEMTABLES = 4;

  private static final long MEMTABLE_BYTES = 48 * MIB;

  // So RocksDB divides four jobs. With fewer, it is the compactions that go.
  static final int MAX_COMPACTIONS = 3;
  static final int FLUSHES = 1;

  /** With this many in level 0, writes are slowed down. */
  static final int SLOWDOWN_FILES = 48;

  private final List<RocksObject> owned = new ArrayList<>();

  final BlockCache cache = own(new BlockCache());
  private final Filter bloom = own(new BloomFilter(10));

  /** The size of a table, from which those of memtables, levels and compactions follow. */
  private final long tableBytes;

  /** A compaction needs room for all that it writes, so a small disk gets small ones. */
  RocksOptions(long capacityBytes) {
    this.tableBytes = Math.clamp(capacityBytes / 256, 4 * MIB, 64 * MIB);
  }

  long tableBytes() {
    return tableBytes;
  }

  DBOptions database() {
    Properties withoutSetters = new Properties();
    // A log file that has gone missing is then corruption, and not a silent hole in the history.
    withoutSetters.setProperty("track_and_verify_wals_in_manifest", "true");
    return own(DBOptions.getDBOptionsFromProps(withoutSetters))
        .setCreateMissingColumnFamilies(true)
        // The tables have no log of their own, so every flush must be one moment of all spaces.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setDbWriteBufferSize(MemoryBudget.STORE_MEMTABLES.bytes())
        .setAllowConcurrentMemtableWrite(false)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxBackgroundJobs(MAX_COMPACTIONS + FLUSHES)
        // Tables trickle to the disk, so that the log's fsync never queues behind a whole one.
        .setBytesPerSync(MIB)
        .setMaxOpenFiles(Math.max(1024, Descriptors.percent(OPEN_PERCENT)))
        .setMaxManifestFileSize(16 * MIB)
        .setInfoLogLevel(InfoLogLevel.INFO_LEVEL)
        .setMaxLogFileSize(4 * MIB)
        .setKeepLogFileNum(4);
  }

  ColumnFamilyOptions family(Space space) {
    return switch (space) {
      case LOG -> ofShards(inOrderAfter(1 + Integer.BYTES));
      case ROUTING, CONTROL -> catalog();
      case STORE, AUDIT, QUARANTINE -> common(4 * MIB);
      case STATE ->
          withMemtableBloom(ofShards(inOrderAfter(Integer.BYTES + 1)))
              .useFixedLengthPrefixExtractor(PREFIX_BYTES)
              // Small writes touch keys all over, so merging their few megabytes rewrites a whole
              // level. Large flushes are merged sooner, by their size.
              .setLevel0FileNumCompactionTrigger(8)
              // Each read after a new range tombstone sorts all of those in the memtable again.
              .setMemtableMaxRangeDeletions(1_000);
    };
  }

  /**
   * A file's checksums do not cover a record in a memtable or in the cache. A bit that flipped
   * there would be copied to other replicas, so each record has a checksum of its own while it is
   * there.
   */
  private ColumnFamilyOptions ofShards(Properties withoutSetters) {
    withoutSetters.setProperty("memtable_protection_bytes_per_key", "4");
    withoutSetters.setProperty("block_protection_bytes_per_key", "4");
    return common(
        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(withoutSetters),
        Math.min(4 * tableBytes, MEMTABLE_BYTES));
  }

  /**
   * A catalog is written far more than it is read, and every flush spans all of its keys. So runs
   * of like size are merged, and not each into a level ten times as large.
   */
  private ColumnFamilyOptions catalog() {
    return withMemtableBloom(
            common(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(inOrderAfter(1)), 16 * MIB))
        // Each create looks for its name in every run, so filters and indexes stay in memory,
        // whole.
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT)
                .setBlockCache(cache)
                .setFilterPolicy(bloom))
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(10)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setMinMergeWidth(4)
                .setSizeRatio(30)
                .setMaxSizeAmplificationPercent(150));
  }

  /** Keys that start alike come in order, so each is inserted where the last one went. */
  private static Properties inOrderAfter(int prefixBytes) {
    Properties withoutSetters = new Properties();
    withoutSetters.setProperty(
        "memtable_insert_with_hint_prefix_extractor", "fixed:" + prefixBytes);
    return withoutSetters;
  }

  private ColumnFamilyOptions common(long memtableBytes) {
    return common(new ColumnFamilyOptions(), memtableBytes);
  }

  private ColumnFamilyOptions common(ColumnFamilyOptions start, long memtableBytes) {
    return own(start)
        .setWriteBufferSize(memtableBytes)
        .setTargetFileSizeBase(tableBytes)
        .setMaxBytesForLevelBase(4 * tableBytes)
        .setMaxCompactionBytes(12 * tableBytes)
        // A stall soon holds back the log, so bursts are given room.
        .setMaxWriteBufferNumber(MEMTABLES)
        .setLevel0SlowdownWritesTrigger(SLOWDOWN_FILES)
        .setLevel0StopWritesTrigger(64)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT)
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setFilterPolicy(bloom)
                // In pieces and in the cache, so that memory does not grow with the data.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                // Neighbouring keys are nearly the same, so most of each need not be repeated.
                .setIndexBlockRestartInterval(8)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
  }

  private static ColumnFamilyOptions withMemtableBloom(ColumnFamilyOptions options) {
    return options.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
  }

  private <T extends RocksObject> T own(T object) {
    owned.add(object);
    return object;
  }

  @Override
  public void close() {
    owned.reversed().forEach(RocksObject::close);
  }
}
