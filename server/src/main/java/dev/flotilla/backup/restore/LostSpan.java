package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The time of which a restore may lack writes. Any of them may have been a copy of a database that
 * was deleted next, so the restore brings back what was deleted in that time.
 *
 * @param fleet the id of the fleet whose backup the shards are restored from
 * @param fromMillis the earliest time at which the backup of one of these shards ends
 */
public record LostSpan(String fleet, List<Integer> shards, long fromMillis, long untilMillis) {
  /** A fleet that has lost only some shards goes on deleting, for however long they are down. */
  private static final Duration AFTERMATH = Duration.ofMinutes(1);

  public boolean isWithin(LostSpan other) {
    return fleet.equals(other.fleet)
        && other.shards.containsAll(shards)
        && fromMillis >= other.fromMillis
        && untilMillis <= other.untilMillis;
  }

  /** Of all shards of a lost fleet. */
  public static List<LostSpan> ofFleet(Backup lost) {
    return of(lost, /* goesOn= */ false, new CatalogHistory(lost.catalog()).shards()).stream()
        .toList();
  }

  /**
   * Of shards that are about to be restored, each from the first of these backups that has it. Call
   * it before any of them has a leader again.
   */
  public static List<LostSpan> ofShards(List<Integer> shards, List<Backup> backups, String ownId) {
    List<LostSpan> spans = new ArrayList<>();
    List<Integer> left = new ArrayList<>(shards);
    for (Backup backup : backups) {
      if (left.stream().anyMatch(it -> !Shards.isLedger(it)) && backup.catalog().isBegun()) {
        of(backup, backup.fleet().equals(ownId), left)
            .ifPresent(span -> {
              spans.add(span);
              left.removeAll(span.shards());
            });
      }
    }
    return spans;
  }

  private static Optional<LostSpan> of(Backup backup, boolean goesOn, List<Integer> shards) {
    Map<Integer, Long> ends = new TreeMap<>();
    for (int shard : shards) {
      if (!Shards.isLedger(shard)) {
        endOf(backup, shard).ifPresent(end -> ends.put(shard, end));
      }
    }
    var all = ends.values().stream().mapToLong(it -> it).summaryStatistics();
    long until = goesOn ? all.getMax() + AFTERMATH.toMillis() : Long.MAX_VALUE;
    return Optional.of(
            new LostSpan(backup.fleet(), List.copyOf(ends.keySet()), all.getMin(), until))
        .filter(_ -> !ends.isEmpty());
  }

  /** Empty if the shard cannot be restored from this backup, which its restore reports. */
  private static Optional<Long> endOf(Backup backup, int shard) {
    Optional<Chain> chain;
    try {
      chain = backup.shard(shard).listFromNewest().fromNewest();
    } catch (Failure _) {
      return Optional.empty();
    }
    // The first release did not say for how long a shard was idle, but kept to the same lag.
    return chain.map(it ->
        it.isMarked()
            ? it.completeMillis()
            : Math.max(
                it.completeMillis(),
                backup.catalog().latest().completeMillis() - Chain.MAX_LAG.toMillis()));
  }
}
