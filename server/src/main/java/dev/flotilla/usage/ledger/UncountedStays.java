package dev.flotilla.usage.ledger;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.flotilla.usage.Hours;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.Uncounted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the stays of an account's databases that inherited more than the earlier stays account for.
 * Where it cannot tell, it finds too little, since usage must never be too high.
 */
final class UncountedStays {
  private record Stay(int shard, DatabaseUsage database) {}

  private final long nowMillis;
  private final List<Uncounted> found = new ArrayList<>();

  /**
   * The counts that shards have taken over from the ledger. They may be the very ones that are
   * missing from the stays, so they are set against those first.
   */
  private Usage takenOver;

  private UncountedStays(Usage takenOver, long nowMillis) {
    this.takenOver = takenOver;
    this.nowMillis = nowMillis;
  }

  /** This method takes each shard's answer, and leaves the account out of its results. */
  static List<Uncounted> among(Map<Integer, Holdings> byShard, long nowMillis) {
    UncountedStays search =
        new UncountedStays(
            byShard.values().stream().map(Holdings::getLost).reduce(Usages.NONE, Usages::sum),
            nowMillis);
    byShard.entrySet().stream()
        .flatMap(it -> it.getValue().getMovedList().stream().map(own -> new Stay(it.getKey(), own)))
        .sorted(comparingLong(it -> it.database.getSequence()))
        .collect(groupingBy(it -> it.database.getId(), TreeMap::new, toList()))
        .values()
        .forEach(search::follow);
    return search.found;
  }

  private void follow(List<Stay> stays) {
    boolean isKnown = hasAllStays(stays.getLast().database);
    Usage counted = Usages.NONE;
    for (Stay stay : stays) {
      if (stay.database.hasInherited()) {
        Usage gap = Usages.countsBeyond(stay.database.getInherited(), counted);
        if (isKnown) {
          note(stay, gap);
        }
        counted = Usages.sum(counted, gap);
        isKnown = true;
      }
      counted = Usages.sum(counted, stay.database.getUsage());
    }
  }

  /**
   * Whether a stay that no shard has was lost. An old database's may have been given up by age. And
   * if the last stay has ended, that may be because its move was undone.
   */
  private boolean hasAllStays(DatabaseUsage last) {
    return !last.getHasLeft()
        && !last.getDeleted()
        && Hours.of(nowMillis) - Hours.of(last.getCreatedAtMillis()) < Hours.KEPT_HOURS / 2;
  }

  private void note(Stay stay, Usage gap) {
    Usage missing = Usages.countsBeyond(gap, takenOver);
    takenOver = Usages.countsBeyond(takenOver, gap);
    if (!missing.equals(Usages.NONE)) {
      found.add(
          Uncounted.newBuilder()
              .setShard(stay.shard)
              .setName(stay.database.getName())
              .setSequence(stay.database.getSequence())
              .setInherited(Usages.countsBeyond(stay.database.getInherited(), missing))
              .build());
    }
  }
}
