package dev.flotilla.host.history;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.history.HistoryBounds.Holder;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.Volumes;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a shard's history within its allowance of the disk, on its leader. Only once that has been
 * passed does it read the records, and raise floors by {@link HistoryBounds}.
 */
final class HistoryTrimmer {
  /** A smaller history is judged by its stored record, which may lack the latest commits. */
  private static final long NOTABLE_BYTES = 256 << 10;

  private record Cut(long account, long sequence, Revision floor) {}

  private record Plan(HistoryBounds bounds, long allowance, List<Cut> cuts) {}

  private final NodeContext context;
  private final ShardLeader leader;
  private final HistoryFloors floors;

  /** A reader held up the last pass, so some accounts may be blocked. */
  private boolean due;

  HistoryTrimmer(NodeContext context, ShardLeader leader, HistoryFloors floors) {
    this.context = context;
    this.leader = leader;
    this.floors = floors;
  }

  CompletableFuture<Void> run() {
    long allowance = leader.restrictions().historyAllowance();
    if (!due && leader.state().summary().getHistoryBytes() <= allowance) {
      return completedFuture(null);
    }
    due = false;
    Map<Long, ObjectRecord> latest =
        leader
            .state()
            .records
            .changedWithHistory(NOTABLE_BYTES)
            .collect(toMap(ObjectRecords::sequenceOf, it -> it));
    return context.offload(() -> plan(latest, allowance)).thenCompose(this::carryOut);
  }

  private Plan plan(Map<Long, ObjectRecord> latest, long allowance) {
    try (Store.Snapshot snapshot = context.store().snapshot()) {
      int number = leader.shard();
      StoredRecords records = new StoredRecords(snapshot, number);
      Volumes volumes = new Volumes(snapshot, number);
      HistoryBounds found = new HistoryBounds(context.limits().historyBytes());
      records.forEach(stored -> {
        ObjectRecord record = latest.getOrDefault(sequenceOf(stored), stored);
        found.add(
            record, () -> volumes.history(sequenceOf(record), record.getVolume()).mostPagesInUse());
      });
      List<Cut> cuts = new ArrayList<>();
      for (Holder cut : found.cuts(allowance)) {
        long sequence = cut.sequence();
        ObjectRecord record = latest.getOrDefault(sequence, records.get(sequence).orElseThrow());
        Revision floor = volumes.history(sequence, record.getVolume()).floorWithin(cut.bytes());
        cuts.add(new Cut(record.getDatabase().getAccount(), sequence, floor));
      }
      return new Plan(found, allowance, cuts);
    }
  }

  private CompletableFuture<Void> carryOut(Plan plan) {
    return floors
        .raise(plan.cuts().stream().collect(toMap(Cut::sequence, Cut::floor)))
        .thenAccept(held -> {
          due |= !held.isEmpty();
          Set<Long> blocked = new HashSet<>();
          for (Cut cut : plan.cuts()) {
            if (held.contains(cut.sequence())
                && plan.bounds().isFarOver(cut.account(), plan.allowance())
                && !floors.makeWay(cut.sequence(), cut.floor())) {
              blocked.add(cut.account());
            }
          }
          leader.restrictions().setHoldingHistory(blocked);
        });
  }
}
