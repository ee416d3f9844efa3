package dev.flotilla.catalog;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.LastEntries;
import dev.flotilla.wire.feed.ShardTally;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** For each shard, what its published entries add up to. */
public final class Tallies {
  /** The shards in one {@link LastEntries}, which then takes at most 15 KiB. */
  private static final int BLOCK_SHARDS = 1_000;

  private final Space space;
  private final TreeMap<Integer, ShardTally> byShard = new TreeMap<>();
  private final TreeSet<Integer> unsaved = new TreeSet<>();

  Tallies(View view, Space space) {
    this.space = space;
    try (View.Scan scan = view.scanPrefix(space, CatalogKeys.TALLIES)) {
      while (scan.next()) {
        int shard = ByteBuffer.wrap(scan.key()).getInt(CatalogKeys.TALLIES.length);
        byShard.put(shard, Records.parse(ShardTally.parser(), scan.value()));
      }
    }
  }

  public ShardTally of(int shard) {
    return byShard.getOrDefault(shard, ShardTally.getDefaultInstance());
  }

  /** The shards that have ever had an entry. */
  public SortedMap<Integer, ShardTally> all() {
    return Collections.unmodifiableSortedMap(byShard);
  }

  /** The records that keep these shards' last entries, whatever is trimmed. */
  public static List<LastEntries> inBlocks(SortedMap<Integer, Long> lastByShard) {
    Map<Integer, LastEntries.Builder> blocks = new TreeMap<>();
    lastByShard.forEach((shard, last) ->
        blocks
            .computeIfAbsent(
                shard / BLOCK_SHARDS, block -> LastEntries.newBuilder().setBlock(block))
            .addShards(shard)
            .addLastInShard(last));
    return blocks.values().stream().map(LastEntries.Builder::build).toList();
  }

  public long databases() {
    return byShard.values().stream().mapToLong(ShardTally::getDatabases).sum();
  }

  void count(Entry entry) {
    if (entry.hasCheckpoint()) {
      restoreLastEntries(
          entry.getCheckpoint().getShardsList(), entry.getCheckpoint().getLastInShardList());
    } else if (entry.hasLastEntries()) {
      restoreLastEntries(
          entry.getLastEntries().getShardsList(), entry.getLastEntries().getLastInShardList());
    } else if (entry.getShard() != 0) {
      ShardTally before = of(entry.getShard());
      set(
          entry.getShard(),
          ShardTally.newBuilder()
              .setLast(entry.getSequence())
              .setDigest(before.getDigest() ^ Changes.digestChange(entry))
              .setDatabases(before.getDatabases() + Changes.countChange(entry)));
    }
  }

  /** A copy of a compacted log never sees a shard's last entry if that was a trimmed delete. */
  private void restoreLastEntries(List<Integer> shards, List<Long> lasts) {
    for (int i = 0; i < shards.size(); i++) {
      ShardTally tally = of(shards.get(i));
      if (lasts.get(i) > tally.getLast()) {
        set(shards.get(i), tally.toBuilder().setLast(lasts.get(i)));
      }
    }
  }

  /** Undoes {@link #count}, but for the shard's last entry. */
  void uncount(Entry entry) {
    if (entry.getShard() != 0) {
      ShardTally before = of(entry.getShard());
      set(
          entry.getShard(),
          before.toBuilder()
              .setDigest(before.getDigest() ^ Changes.digestChange(entry))
              .setDatabases(before.getDatabases() - Changes.countChange(entry)));
    }
  }

  private void set(int shard, ShardTally.Builder tally) {
    byShard.put(shard, tally.build());
    unsaved.add(shard);
  }

  void save(Batch batch) {
    for (int shard : unsaved) {
      batch.put(space, CatalogKeys.tally(shard), of(shard).toByteArray());
    }
    unsaved.clear();
  }

  void clear() {
    byShard.clear();
    unsaved.clear();
  }
}
