package dev.flotilla.catalog;

import com.google.common.collect.Maps;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.LastEntries;
import dev.flotilla.wire.feed.ShardTally;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** For each shard, what its published entries add up to. */
public final class Tallies {
  /** The shards in one {@link LastEntries}, which then takes at most 15 KiB. */
  private static final int BLOCK_SHARDS = 1_000;

  private static final class Tally {
    long last;
    long digest;
    long databases;
    boolean isSaved;

    ShardTally toRecord() {
      return ShardTally.newBuilder()
          .setLast(last)
          .setDigest(digest)
          .setDatabases(databases)
          .build();
    }
  }

  private final Space space;
  private final IntObjectMap<Tally> byShard = new IntObjectHashMap<>();
  private final Tally none = new Tally();
  private long databases;

  Tallies(View view, Space space) {
    this.space = space;
    try (View.Scan scan = view.scanPrefix(space, CatalogKeys.TALLIES)) {
      while (scan.next()) {
        int shard = ByteBuffer.wrap(scan.key()).getInt(CatalogKeys.TALLIES.length);
        ShardTally stored = Records.parse(ShardTally.parser(), scan.value());
        Tally tally = change(shard, stored.getDigest(), stored.getDatabases());
        tally.last = stored.getLast();
        tally.isSaved = true;
      }
    }
  }

  public ShardTally of(int shard) {
    return find(shard).toRecord();
  }

  /** The sequence number of a shard's last entry, or 0. */
  public long last(int shard) {
    return find(shard).last;
  }

  public long databases(int shard) {
    return find(shard).databases;
  }

  /** The shards that have ever had an entry. */
  public SortedMap<Integer, ShardTally> all() {
    return new TreeMap<>(Maps.transformValues(byShard, Tally::toRecord));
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
    return databases;
  }

  void count(Entry entry) {
    if (entry.hasCheckpoint()) {
      restoreLastEntries(
          entry.getCheckpoint().getShardsList(), entry.getCheckpoint().getLastInShardList());
    } else if (entry.hasLastEntries()) {
      restoreLastEntries(
          entry.getLastEntries().getShardsList(), entry.getLastEntries().getLastInShardList());
    } else if (entry.getShard() != 0) {
      Tally tally =
          change(entry.getShard(), Changes.digestChange(entry), Changes.countChange(entry));
      tally.last = entry.getSequence();
    }
  }

  /** A copy of a compacted log never sees a shard's last entry if that was a trimmed delete. */
  private void restoreLastEntries(List<Integer> shards, List<Long> lasts) {
    for (int i = 0; i < shards.size(); i++) {
      if (lasts.get(i) > last(shards.get(i))) {
        change(shards.get(i), 0, 0).last = lasts.get(i);
      }
    }
  }

  /** Undoes {@link #count}, but for the shard's last entry. */
  void uncount(Entry entry) {
    if (entry.getShard() != 0) {
      change(entry.getShard(), Changes.digestChange(entry), -Changes.countChange(entry));
    }
  }

  void save(Batch batch) {
    byShard.forEach((shard, tally) -> {
      if (!tally.isSaved) {
        batch.put(space, CatalogKeys.tally(shard), tally.toRecord().toByteArray());
        tally.isSaved = true;
      }
    });
  }

  void clear() {
    byShard.clear();
    databases = 0;
  }

  private Tally find(int shard) {
    Tally tally = byShard.get(shard);
    return tally == null ? none : tally;
  }

  private Tally change(int shard, long digest, long more) {
    Tally tally = byShard.get(shard);
    if (tally == null) {
      tally = new Tally();
      byShard.put(shard, tally);
    }
    tally.digest ^= digest;
    tally.databases += more;
    tally.isSaved = false;
    databases += more;
    return tally;
  }
}
