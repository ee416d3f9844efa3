package dev.flotilla.catalog;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sequence numbers of each shard's published entries.
 *
 * <p>The numbers are dealt into <em>blocks</em>. A key names a shard and the start of a block, and
 * its value has two bytes for each entry, which count from there. The log's last block is only in
 * memory, and a start reads it from the log again. Removals wait a moment, so that they share a
 * write. A restart forgets those that wait, so the index may list a trimmed entry.
 *
 * <p>Before the first block, as everywhere below level 6, each entry has a key with no value.
 */
final class ShardIndex {
  private static final int BLOCK_SEQUENCES = 1 << 15;
  private static final byte[] NOTHING = {};
  private static final Duration REMOVAL_DELAY = Duration.ofSeconds(2);

  /** Each takes a read of the store. */
  private static final int REWRITES_IN_A_STEP = 64;

  private static final int MAX_WAITING_BLOCKS = 30_000;

  private record Block(int shard, long start) {}

  private record Removals(long sinceNanos, List<Long> sequences) {}

  private final Loop loop;
  private final Space space;
  private final SequencedMap<Block, Removals> removals = new LinkedHashMap<>();

  /** The shard of each entry of the last block, or 0. */
  private final int[] lastBlock = new int[BLOCK_SEQUENCES];

  private long firstStart = Long.MAX_VALUE;
  private long lastStart = Long.MAX_VALUE;

  ShardIndex(Loop loop, Space space) {
    this.loop = loop;
    this.space = space;
  }

  /**
   * Uses blocks from {@code first} on, in a log that ends at {@code published}. It must then be
   * given the entries from the result on.
   */
  long useBlocks(long first, long published) {
    firstStart = first;
    lastStart = startOf(Math.max(first, published));
    return lastStart;
  }

  /** The index takes every published entry in order, whether or not that has a shard. */
  void add(int shard, long sequence, Batch batch) {
    if (sequence >= firstStart) {
      if (startOf(sequence) != lastStart) {
        storeLastBlock(batch);
        lastStart = startOf(sequence);
      }
      lastBlock[(int) (sequence - lastStart)] = shard;
    } else if (shard != 0) {
      batch.put(space, CatalogKeys.inShard(shard, sequence), NOTHING);
    }
  }

  void remove(int shard, long sequence, Batch batch) {
    if (sequence < firstStart) {
      batch.delete(space, CatalogKeys.inShard(shard, sequence));
    } else if (sequence >= lastStart) {
      lastBlock[(int) (sequence - lastStart)] = 0;
    } else {
      removals
          .computeIfAbsent(
              new Block(shard, startOf(sequence)),
              _ -> new Removals(loop.nanoTime(), new ArrayList<>()))
          .sequences()
          .add(sequence);
    }
  }

  /** Carries out some of the removals that have waited long enough. */
  void tidy(View store, Batch batch) {
    long dueNanos = loop.nanoTime() - REMOVAL_DELAY.toNanos();
    for (int done = 0; !removals.isEmpty(); done++) {
      boolean isDue = removals.firstEntry().getValue().sinceNanos() - dueNanos <= 0;
      if (removals.size() <= MAX_WAITING_BLOCKS && (!isDue || done >= REWRITES_IN_A_STEP)) {
        return;
      }
      Map.Entry<Block, Removals> first = removals.pollFirstEntry();
      rewrite(store, first.getKey(), first.getValue().sequences(), batch);
    }
  }

  /** Gives {@code action} a shard's numbers in a range, in order, for as long as it says true. */
  void forEach(View store, int shard, long after, long through, LongPredicate action) {
    LongPredicate inRange = it -> it <= after || (it <= through && action.test(it));
    if (after + 1 < lastStart && !forEachStored(store, shard, after, through, inRange)) {
      return;
    }
    for (long at = Math.max(0, after + 1 - lastStart);
        at < BLOCK_SEQUENCES && at <= through - lastStart;
        at++) {
      if (lastBlock[(int) at] == shard && !action.test(lastStart + at)) {
        return;
      }
    }
  }

  /** Whether the log has an entry that the index lists. It may lack only a trimmed one. */
  static boolean isThere(@Nullable Entry entry, long sequence, Horizon horizon) {
    checkState(
        entry != null || sequence <= horizon.getTrimmed(), "the log lacks its entry %s", sequence);
    return entry != null;
  }

  /** For reading a snapshot of the store that is taken now, on any thread. */
  ShardIndex copy() {
    ShardIndex copy = new ShardIndex(loop, space);
    copy.firstStart = firstStart;
    copy.lastStart = lastStart;
    System.arraycopy(lastBlock, 0, copy.lastBlock, 0, BLOCK_SEQUENCES);
    return copy;
  }

  void clear() {
    firstStart = Long.MAX_VALUE;
    lastStart = Long.MAX_VALUE;
    Arrays.fill(lastBlock, 0);
    removals.clear();
  }

  private long startOf(long sequence) {
    return sequence < firstStart ? sequence : Math.max(firstStart, sequence & -BLOCK_SEQUENCES);
  }

  private boolean forEachStored(
      View store, int shard, long after, long through, LongPredicate action) {
    byte[] from = CatalogKeys.inShard(shard, startOf(after + 1));
    try (View.Scan scan = store.scan(space, from, CatalogKeys.inShard(shard, through + 1))) {
      while (scan.next()) {
        long start = CatalogKeys.sequenceOf(scan.key());
        CharBuffer offsets = ByteBuffer.wrap(scan.value()).asCharBuffer();
        if (start < firstStart
            ? !action.test(start)
            : !offsets.chars().allMatch(offset -> action.test(start + offset))) {
          return false;
        }
      }
    }
    return true;
  }

  private void storeLastBlock(Batch batch) {
    Map<Integer, StringBuilder> offsets = new TreeMap<>();
    for (int at = 0; at < BLOCK_SEQUENCES; at++) {
      if (lastBlock[at] != 0) {
        offsets.computeIfAbsent(lastBlock[at], _ -> new StringBuilder()).append((char) at);
      }
    }
    offsets.forEach((shard, own) -> store(new Block(shard, lastStart), own, batch));
    Arrays.fill(lastBlock, 0);
  }

  private void rewrite(View store, Block block, List<Long> removed, Batch batch) {
    byte[] stored = store.get(space, CatalogKeys.inShard(block.shard, block.start));
    if (stored != null) {
      BitSet gone = new BitSet(BLOCK_SEQUENCES);
      removed.forEach(sequence -> gone.set((int) (sequence - block.start)));
      StringBuilder kept = new StringBuilder();
      ByteBuffer.wrap(stored)
          .asCharBuffer()
          .chars()
          .filter(offset -> !gone.get(offset))
          .forEach(offset -> kept.append((char) offset));
      store(block, kept, batch);
    }
  }

  private void store(Block block, StringBuilder offsets, Batch batch) {
    byte[] key = CatalogKeys.inShard(block.shard, block.start);
    if (offsets.isEmpty()) {
      batch.delete(space, key);
    } else {
      ByteBuffer value = ByteBuffer.allocate(offsets.length() * Character.BYTES);
      value.asCharBuffer().append(offsets);
      batch.put(space, key, value.array());
    }
  }
}
