package dev.flotilla.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_FILES;
import static org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES;

import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * Gives back the space of deleted state and entries. RocksDB compacts only as new data pushes it
 * to, so a quiet store would keep deleted records for ever.
 *
 * <p>It estimates the deleted bytes of each group of keys (those that share a shard, a tag and an
 * id), of each shard and of each space. A range is compacted once they are a good part of the
 * tables that hold it, which bounds the bytes rewritten for each one freed.
 */
final class Compactor {
  /** One delete in this many is looked up, to learn how much it frees. */
  private static final int SAMPLE = 16;

  private static final long WORTHWHILE_BYTES = 1 << 20;

  /** A range is rewritten once a deleted byte is among this many; or, if room is short, this. */
  private static final int RATIO = 8;

  private static final int URGENT_RATIO = 64;

  private static final byte[] LAST_KEY = {-1};
  private static final byte[] ESTIMATES = "garbage".getBytes(UTF_8);

  /** The keys of a space that share a prefix. */
  private record Group(Space space, ByteString prefix) {
    static Group of(Space space, byte[] key, int length) {
      int bytes = Math.min(length, RocksOptions.PREFIX_BYTES);
      return new Group(space, ByteString.copyFrom(key, 0, bytes));
    }

    /** An entry's key has a tag before its shard. */
    Group wholeShard() {
      int bytes = Math.min(prefix.size(), Integer.BYTES + (space == Space.LOG ? 1 : 0));
      return new Group(space, prefix.substring(0, bytes));
    }
  }

  private final Rocks rocks;

  /** Deleted bytes. */
  private final Map<Group, Long> garbage = new ConcurrentHashMap<>();

  private byte[] saved;

  Compactor(Rocks rocks) throws RocksDBException {
    this.rocks = rocks;
    this.saved = requireNonNullElse(rocks.db().get(ESTIMATES), new byte[0]);
    for (ByteBuffer rest = ByteBuffer.wrap(saved); rest.hasRemaining(); ) {
      Space space = rest.get() == 0 ? Space.STATE : Space.LOG;
      garbage.put(new Group(space, ByteString.copyFrom(rest, rest.get())), rest.getLong());
    }
  }

  /**
   * Puts the estimates into the tables, so that a restart does not forget them. Small ones count
   * for their shards. Each is its space, its prefix after the length of that, and its bytes.
   */
  synchronized void save() throws RocksDBException {
    Map<Group, Long> kept = new HashMap<>();
    garbage.forEach((group, bytes) ->
        kept.merge(bytes < WORTHWHILE_BYTES ? group.wholeShard() : group, bytes, Long::sum));
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    kept.forEach((group, bytes) -> {
      out.writeBoolean(group.space == Space.LOG);
      out.writeByte(group.prefix.size());
      out.write(group.prefix.toByteArray());
      out.writeLong(bytes);
    });
    byte[] latest = out.toByteArray();
    if (!Arrays.equals(latest, saved)) {
      try (WriteOptions options = new WriteOptions()) {
        rocks.db().put(options.setDisableWAL(true), ESTIMATES, latest);
      }
      saved = latest;
    }
  }

  /** Call it before the batch is written, and run the result afterward. */
  Runnable measure(Batch batch) throws RocksDBException {
    Map<Group, Long> found = new HashMap<>();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Delete(Space space, byte[] key)
            when space == Space.STATE && ThreadLocalRandom.current().nextInt(SAMPLE) == 0 -> {
          byte[] value = flushedValue(space, key);
          if (value != null) {
            long bytes = (long) SAMPLE * (key.length + value.length);
            found.merge(Group.of(space, key, key.length), bytes, Long::sum);
          }
        }
        case Batch.DeleteRange(Space space, byte[] from, byte[] until)
            when space == Space.STATE || space == Space.LOG ->
            found.merge(
                Group.of(space, from, sharedBytes(from, until)),
                size(space, from, until),
                Long::sum);
        default -> {}
      }
    }
    return () -> found.forEach((group, bytes) -> garbage.merge(group, bytes, Long::sum));
  }

  /** A value that is deleted before its memtable is flushed never reaches the disk. */
  private byte @Nullable [] flushedValue(Space space, byte[] key) throws RocksDBException {
    try (ReadOptions options = new ReadOptions()) {
      return rocks.db().get(rocks.family(space), options.setReadTier(ReadTier.PERSISTED_TIER), key);
    }
  }

  /** Compacts what is worth it. It blocks, and is for one thread at a time. */
  void sweep(boolean isUrgent) throws RocksDBException {
    for (Group group : List.copyOf(garbage.keySet())) {
      if (!group.equals(group.wholeShard()) && !tryCompact(group, isUrgent)) {
        garbage.merge(group.wholeShard(), requireNonNull(garbage.remove(group)), Long::sum);
      }
    }
    for (Group group : List.copyOf(garbage.keySet())) {
      if (group.equals(group.wholeShard())) {
        tryCompact(group, isUrgent);
      }
    }
    // Shards that are smaller than a table may be worth it only together.
    for (Space space : List.of(Space.STATE, Space.LOG)) {
      tryCompact(new Group(space, ByteString.EMPTY), isUrgent);
    }
  }

  /** The length of the prefix that every key of a range has. */
  private static int sharedBytes(byte[] from, byte[] until) {
    int shared = Arrays.mismatch(from, until);
    boolean isPrefix = from.length > 0 && Arrays.equals(until, Key.after(from));
    return isPrefix || shared < 0 ? from.length : shared;
  }

  private boolean tryCompact(Group group, boolean isUrgent) throws RocksDBException {
    Map<Group, Long> inside =
        group.prefix.isEmpty()
            ? Map.copyOf(Maps.filterKeys(garbage, other -> other.space == group.space))
            : Map.of(group, garbage.getOrDefault(group, 0L));
    long deleted = inside.values().stream().mapToLong(Long::longValue).sum();
    if (deleted < WORTHWHILE_BYTES) {
      return false;
    }
    byte[] from = group.prefix.toByteArray();
    byte[] until = group.prefix.isEmpty() ? LAST_KEY : Key.after(from);
    long oneTable = Math.min(rocks.tableBytes(), size(group.space, new byte[0], LAST_KEY));
    long rewritten = Math.max(oneTable, size(group.space, from, until));
    if (deleted * (isUrgent ? URGENT_RATIO : RATIO) < rewritten) {
      return false;
    }
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      rocks.db().compactRange(rocks.family(group.space), from, until, options);
    }
    inside.forEach((part, freed) ->
        garbage.computeIfPresent(part, (_, bytes) -> bytes > freed ? bytes - freed : null));
    return true;
  }

  long size(Space space, byte[] from, byte[] until) {
    try (Slice start = new Slice(from);
        Slice limit = new Slice(until)) {
      List<Range> ranges = List.of(new Range(start, limit));
      return rocks.db()
          .getApproximateSizes(rocks.family(space), ranges, INCLUDE_FILES, INCLUDE_MEMTABLES)[0];
    }
  }
}
