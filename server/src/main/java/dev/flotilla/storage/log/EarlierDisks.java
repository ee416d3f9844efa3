package dev.flotilla.storage.log;

import dev.flotilla.storage.KnownOld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a {@link SyncMark} knows of the other disks that the node has run on. A {@link SecondMark}
 * carries that over a reboot, which begins a new incarnation on the same disk.
 *
 * <p>The mark's history has the last point of each incarnation that another replaced. Before each,
 * as points of no incarnation, are the shards whose replicas went on under it. A disk that does not
 * stem from that incarnation may lack what they promised, though it holds all that was ever synced
 * to it.
 */
final class EarlierDisks {
  private final SyncMark mark;

  EarlierDisks(SyncMark mark) {
    this.mark = mark;
  }

  /** Call it before the next incarnation's first write. */
  void add(SyncPoint last) {
    mark.addToHistory(List.of(last));
  }

  void outdate(int shard) {
    mark.addToHistory(List.of(new SyncPoint(0, shard)));
  }

  /**
   * The shards for which a store with this {@link DiskLineage} is {@link KnownOld}: those that have
   * gone on since the mark last saw it, or all of them if it is behind what the mark saw then. The
   * mark need not have seen it at all, as when the node has moved to this machine since.
   */
  Set<Integer> outdated(List<SyncPoint> lineage) {
    Map<Long, SyncPoint> own = new HashMap<>();
    lineage.forEach(point -> own.put(point.incarnation(), point));
    List<SyncPoint> seen = new ArrayList<>(mark.history());
    if (!mark.read().equals(SyncPoint.NONE)) {
      seen.add(mark.read());
    }
    Set<Integer> shards = new HashSet<>();
    for (SyncPoint point : seen.reversed()) {
      SyncPoint reached = own.get(point.incarnation());
      if (point.incarnation() == 0) {
        shards.add((int) point.counter());
      } else if (reached != null) {
        return reached.isBehind(point) ? KnownOld.EVERYTHING : shards;
      }
    }
    return shards;
  }
}
