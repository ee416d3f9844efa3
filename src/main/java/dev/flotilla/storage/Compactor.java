package dev.flotilla.storage;

import static java.util.Objects.requireNonNull;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;

/**
 * Gives back the space of deleted state. RocksDB compacts only as new data pushes it to, so a quiet
 * store would keep deleted records for ever.
 *
 * <p>It estimates the deleted bytes of each group of keys (those that share a shard, a tag and an
 * id) and of each shard. A range is compacted once they are a good part of it, which bounds the
 * bytes rewritten for each one freed.
 */
final class Compactor {
  /** One delete in this many is looked up, to learn how much it frees. */
  private static final int SAMPLE = 16;

  private static final long WORTHWHILE_BYTES = 1 << 20;

  /** A range is rewritten once a deleted byte is among this many; or, if room is short, this. */
  private static final int RATIO = 8;

  private static final int URGENT_RATIO = 64;

  private final Rocks rocks;

  /** Deleted bytes, by the prefix of their keys. */
  private final Map<ByteString, Long> garbage = new ConcurrentHashMap<>();

  Compactor(Rocks rocks) {
    this.rocks = rocks;
  }

  /** Call it before the batch is written, and run the result afterward. */
  Runnable measure(Batch batch) throws RocksDBException {
    Map<ByteString, Long> found = new HashMap<>();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Delete(Space space, byte[] key)
            when space == Space.STATE && ThreadLocalRandom.current().nextInt(SAMPLE) == 0 -> {
          byte[] value = rocks.db().get(rocks.family(space), key);
          long bytes = value == null ? 0 : (long) SAMPLE * (key.length + value.length);
          found.merge(prefix(key, key.length), bytes, Long::sum);
        }
        case Batch.DeleteRange(Space space, byte[] from, byte[] until) when space == Space.STATE ->
            found.merge(prefix(from, sharedBytes(from, until)), size(from, until), Long::sum);
        default -> {}
      }
    }
    return () -> found.forEach((prefix, bytes) -> garbage.merge(prefix, bytes, Long::sum));
  }

  /** Compacts what is worth it. It blocks, and is for one thread at a time. */
  void sweep(boolean isUrgent) throws RocksDBException {
    for (ByteString prefix : List.copyOf(garbage.keySet())) {
      if (prefix.size() > Integer.BYTES && !tryCompact(prefix, isUrgent)) {
        long bytes = requireNonNull(garbage.remove(prefix));
        garbage.merge(prefix.substring(0, Integer.BYTES), bytes, Long::sum);
      }
    }
    for (ByteString prefix : List.copyOf(garbage.keySet())) {
      if (prefix.size() <= Integer.BYTES) {
        tryCompact(prefix, isUrgent);
      }
    }
  }

  private static ByteString prefix(byte[] key, int length) {
    return ByteString.copyFrom(key, 0, Math.min(length, RocksOptions.PREFIX_BYTES));
  }

  /** The length of the prefix that every key of a range has. */
  private static int sharedBytes(byte[] from, byte[] until) {
    int shared = Arrays.mismatch(from, until);
    boolean isPrefix = from.length > 0 && Arrays.equals(until, Key.after(from));
    return isPrefix || shared < 0 ? from.length : shared;
  }

  private boolean tryCompact(ByteString prefix, boolean isUrgent) throws RocksDBException {
    long deleted = garbage.getOrDefault(prefix, 0L);
    if (deleted < WORTHWHILE_BYTES) {
      return false;
    }
    byte[] from = prefix.toByteArray();
    byte[] until = prefix.isEmpty() ? new byte[] {-1} : Key.after(from);
    if (deleted * (isUrgent ? URGENT_RATIO : RATIO) < size(from, until)) {
      return false;
    }
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      rocks.db().compactRange(rocks.family(Space.STATE), from, until, options);
    }
    garbage.computeIfPresent(prefix, (_, bytes) -> bytes > deleted ? bytes - deleted : null);
    return true;
  }

  private long size(byte[] from, byte[] until) {
    try (Slice start = new Slice(from);
        Slice limit = new Slice(until)) {
      List<Range> ranges = List.of(new Range(start, limit));
      return rocks.db()
          .getApproximateSizes(rocks.family(Space.STATE), ranges, INCLUDE_FILES, INCLUDE_MEMTABLES)[
          0];
    }
  }
}
