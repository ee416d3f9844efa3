package dev.flotilla.storage.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a {@link SyncMark} knows of the other disks that the node has run on. A {@link
 * dev.flotilla.storage.rocks.SecondMark} carries that over a reboot, which begins a new incarnation
 * on the same disk.
 *
 * <p>The mark's history has the last point of each incarnation that another replaced. Between them,
 * as points of no incarnation, are the shards whose replicas went on from the disk of that time. An
 * earlier disk may lack what those promised, though it holds all that was ever synced to it.
 */
final class EarlierDisks {
  private final SyncMark mark;
  private boolean hasAny;

  EarlierDisks(SyncMark mark) {
    this.mark = mark;
    this.hasAny = !mark.history().isEmpty();
  }

  /** Call it before the next incarnation's first write. */
  void add(SyncPoint last) {
    mark.addToHistory(last);
    hasAny = true;
  }

  void outdate(int shard) {
    if (hasAny) {
      mark.addToHistory(new SyncPoint(0, shard));
    }
  }

  /** Whether a store that has reached this point is an old copy of one of them. */
  boolean hasPassed(SyncPoint reached) {
    return mark.history().stream().anyMatch(last -> !isShard(last) && reached.isBehind(last));
  }

  /** The shards that have gone on from another disk, since the node left this incarnation. */
  Set<Integer> outdated(long incarnation) {
    Set<Integer> shards = new HashSet<>();
    List<SyncPoint> history = mark.history();
    for (SyncPoint point : history.reversed()) {
      if (isShard(point)) {
        shards.add((int) point.counter());
      } else if (point.incarnation() == incarnation) {
        return shards;
      }
    }
    return Set.of();
  }

  private static boolean isShard(SyncPoint point) {
    return point.incarnation() == 0;
  }
}
