package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.pages.Revision;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Logs the expiry of history, but never of what a transaction, an export or a move still reads. */
final class HistoryFloors {
  /** Applying an entry reads and writes each database's record. */
  private static final int PER_ENTRY = 64;

  private final ShardLeader leader;

  HistoryFloors(ShardLeader leader) {
    this.leader = leader;
  }

  /**
   * Takes new floors by sequence number, and gives the databases that had to keep their old ones.
   */
  CompletableFuture<Set<Long>> raise(Map<Long, Revision> floors) {
    return raise(new TreeMap<>(floors), new HashSet<>());
  }

  private CompletableFuture<Set<Long>> raise(NavigableMap<Long, Revision> rest, Set<Long> held) {
    Expiry.Builder expiry = Expiry.newBuilder();
    while (!rest.isEmpty() && expiry.getFloorsCount() < PER_ENTRY) {
      Map.Entry<Long, Revision> floor = rest.pollFirstEntry();
      long sequence = floor.getKey();
      if (leader.oldestSnapshot(sequence) < floor.getValue().getVersion()
          || leader.state().records.get(sequence).filter(ObjectRecords::isLeaving).isPresent()) {
        held.add(sequence);
      } else {
        expiry.putFloors(sequence, floor.getValue());
      }
    }
    return leader.hasEnded() || expiry.getFloorsCount() == 0
        ? completedFuture(held)
        : leader
            .propose(DataCommand.newBuilder().setExpiry(expiry))
            .thenCompose(_ -> raise(rest, held));
  }
}
