package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure.Stage;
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
  private final Snapshots snapshots;

  HistoryFloors(ShardLeader leader, Snapshots snapshots) {
    this.leader = leader;
    this.snapshots = snapshots;
  }

  /**
   * Takes new floors by sequence number, and gives the databases that had to keep their old ones.
   */
  CompletableFuture<Set<Long>> raise(Map<Long, Revision> floors) {
    return raise(new TreeMap<>(floors), new HashSet<>());
  }

  /**
   * Ends what holds a database's history below {@code floor} and is worth less than its writes.
   * False if a reader remains, for which they have to wait.
   */
  boolean makeWay(long sequence, Revision floor) {
    snapshots.dropIdlePins(sequence);
    if (callOffMove(sequence)) {
      return true;
    }
    // Branches may follow each other so closely that the whole cut is never possible.
    long kept = Math.min(floor.getVersion(), snapshots.oldest(sequence));
    leader
        .state()
        .records
        .get(sequence)
        .map(ObjectRecord::getVolume)
        .filter(volume -> volume.getFloor().getVersion() < kept && !leader.hasEnded())
        .map(volume -> leader.state().volumes.history(sequence, volume).upTo(kept))
        .ifPresent(part -> raise(Map.of(sequence, part)));
    return snapshots.oldestBeingRead(sequence) >= floor.getVersion();
  }

  /**
   * Bars the move that holds a database's history, if there is one that can still be barred. Its
   * target or the sequencer may be out of reach, and the database's writes must not depend on them.
   */
  private boolean callOffMove(long sequence) {
    ObjectRecord record =
        leader.state().records.get(sequence).orElse(ObjectRecord.getDefaultInstance());
    if (leader.hasEnded() || !ObjectRecords.isLeaving(record) || ObjectRecords.isFrozen(record)) {
      return false;
    }
    leader.propose(
        DataCommand.newBuilder()
            .setDepart(
                Depart.newBuilder()
                    .setSource(record.getDatabase().getRoute())
                    .setDeparture(record.getDeparture().toBuilder().setStage(Stage.BARRED))));
    return true;
  }

  private CompletableFuture<Set<Long>> raise(NavigableMap<Long, Revision> rest, Set<Long> held) {
    Expiry.Builder expiry = Expiry.newBuilder();
    while (!rest.isEmpty() && expiry.getFloorsCount() < PER_ENTRY) {
      Map.Entry<Long, Revision> floor = rest.pollFirstEntry();
      long sequence = floor.getKey();
      if (snapshots.oldest(sequence) < floor.getValue().getVersion()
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
