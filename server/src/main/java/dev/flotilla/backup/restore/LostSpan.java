package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.OwedRecoveries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

  /**
   * Of all shards of a lost fleet. One whose backup is damaged is left to its own restore.
   *
   * @param areNoted so is one whose place does not answer, since its host will note its end
   */
  public static List<LostSpan> ofFleet(Backup lost, boolean areNoted) {
    List<OwedRecoveries.Owed> ends = new ArrayList<>();
    for (int shard : new CatalogHistory(lost.catalog()).shards()) {
      try {
        if (!Shards.isLedger(shard)) {
          lost.shard(shard)
              .listFromNewest()
              .fromNewest()
              .ifPresent(
                  it -> ends.add(new OwedRecoveries.Owed(endOf(lost, it), shard, lost.fleet())));
        }
      } catch (Failure failure) {
        if (!areNoted && failure.code() == Code.UNAVAILABLE) {
          throw failure;
        }
      }
    }
    return of(ends, "");
  }

  /** Of the restores that a fleet has noted. Those whose times overlap share a span. */
  public static List<LostSpan> of(List<OwedRecoveries.Owed> restores, String ownId) {
    List<LostSpan> spans = new ArrayList<>();
    restores.stream()
        .sorted(
            Comparator.comparing(OwedRecoveries.Owed::fleet)
                .thenComparingLong(OwedRecoveries.Owed::endMillis))
        .forEachOrdered(it -> {
          long until =
              it.fleet().equals(ownId) ? it.endMillis() + AFTERMATH.toMillis() : Long.MAX_VALUE;
          LostSpan span = new LostSpan(it.fleet(), List.of(it.shard()), it.endMillis(), until);
          spans.add(
              !spans.isEmpty() && spans.getLast().leadsInto(span)
                  ? spans.removeLast().joined(span)
                  : span);
        });
    return spans;
  }

  private boolean leadsInto(LostSpan later) {
    return fleet.equals(later.fleet) && later.fromMillis <= untilMillis;
  }

  private LostSpan joined(LostSpan later) {
    List<Integer> all =
        Stream.concat(shards.stream(), later.shards.stream()).distinct().sorted().toList();
    return new LostSpan(fleet, all, fromMillis, later.untilMillis);
  }

  /** The first release did not say for how long a shard was idle, but kept to the same lag. */
  static long endOf(Backup backup, Chain chain) {
    return chain.isMarked() || chain.beyond() != null
        ? chain.completeMillis()
        : Math.max(
            chain.completeMillis(),
            backup.catalog().latest().completeMillis() - Chain.MAX_LAG.toMillis());
  }
}
