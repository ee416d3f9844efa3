package dev.flotilla.raft.snapshot;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether this node's disk has room for a snapshot. One may go into the reserve, since the
 * peers' copies reach up to theirs. One that replaces a state of at least its size may go further,
 * or a full disk would never hear of the deletes that make room on it.
 */
final class SnapshotRoom {
  /** A compaction takes room for a while, which should not cost a transfer what it has. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final NodeContext context;

  /** By shard, of those that have no state. */
  private final Map<Integer, Long> refusedSinceNanos = new HashMap<>();

  private final Set<Integer> givenUp = new HashSet<>();

  /** The shards whose state was last deleted for a snapshot that was no larger. */
  private final Set<Integer> shrinking = new HashSet<>();

  SnapshotRoom(NodeContext context) {
    this.context = context;
  }

  static long stateBytes(Store store, int shard) {
    return store.tableBytes(Space.STATE, RaftKeys.state(shard));
  }

  /** About how much more of the disk the shard will take once it has the snapshot. */
  long growth(int shard, SnapshotChunk.Header header) {
    return header.getBytes() - stateBytes(context.store(), shard);
  }

  boolean takesChunks(int shard) {
    return spareBytes(shrinking.contains(shard)) >= 0 && !context.store().isCrowdedByCorruptCopy();
  }

  /**
   * A state is deleted only for a snapshot whose last chunk will be taken too. A replica that has
   * none tries once whatever the size, which is only an estimate. A corrupt store that was set
   * aside gives way only when it is crowded, so nothing can be said to lack room until then.
   *
   * @param promisedBytes what the other shards' transfers are still to bring
   */
  boolean admits(int shard, SnapshotChunk.Header header, boolean hasState, long promisedBytes) {
    long growth = growth(shard, header);
    boolean shrinks = hasState ? growth <= 0 : shrinking.contains(shard);
    // Transfers that grow never reach the room that is kept for one that shrinks.
    boolean fits =
        growth <= spareBytes(shrinks) - (growth <= 0 ? 0 : promisedBytes)
            || (takesChunks(shard) && context.store().hasCorruptCopy());
    return hasState ? fits : takesChunks(shard) && (fits || !givenUp.contains(shard));
  }

  /** Call it when a replica with no state is refused. It is true once, when that has lasted. */
  boolean givesUp(int shard) {
    long now = context.loop().nanoTime();
    return now - refusedSinceNanos.computeIfAbsent(shard, _ -> now) > PATIENCE.toNanos()
        && givenUp.add(shard);
  }

  /** Call it before the state is deleted from the store. */
  void onBegun(int shard, SnapshotChunk.Header header, boolean hadState) {
    if (hadState && growth(shard, header) <= 0) {
      shrinking.add(shard);
    } else if (hadState) {
      shrinking.remove(shard);
    }
    refusedSinceNanos.remove(shard);
    givenUp.remove(shard);
  }

  private long spareBytes(boolean shrinks) {
    return context.store().room().spareBytes(shrinks ? DiskUse.ESSENTIAL : DiskUse.ORDINARY);
  }
}
