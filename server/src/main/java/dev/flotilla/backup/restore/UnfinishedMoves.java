package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.catalog.Changes;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the moves that the catalog's backup has ended, and whose targets' backups lack the
 * handover. Each log is uploaded by itself, so any of them can end first. Such a database goes back
 * to the last shard whose backup holds it. The shards themselves settle a move that is still open.
 */
final class UnfinishedMoves {
  /**
   * @param move what is taken back
   * @param start the move's first entry
   * @param database as the catalog last had it, but back on its old route
   */
  record Undo(UndoneMove move, Entry start, Database database) {}

  private record Snapshot(int shard, PlacedSnapshot stored, long cursor) {}

  private final Backup backup;
  private final long lastEntry;
  private final Map<Integer, Optional<Snapshot>> lastSnapshots = new HashMap<>();
  private final Map<Snapshot, ShardEnd> ends = new HashMap<>();

  /** By id, a database's entries since its first move that no snapshot is known to have. */
  private final Map<String, List<Entry>> histories = new TreeMap<>();

  private final List<Undo> undos = new ArrayList<>();
  private long clockMillis;
  private boolean lacksEntries;

  UnfinishedMoves(Backup backup, long lastEntry, Stream<Entry> catalog) {
    this.backup = backup;
    this.lastEntry = lastEntry;
    catalog.forEachOrdered(this::note);
    histories.values().forEach(this::settle);
  }

  List<Undo> undos() {
    return undos;
  }

  /** A move cannot be taken back, because the catalog had trimmed its source's entries. */
  boolean lacksEntries() {
    return lacksEntries;
  }

  private void note(Entry entry) {
    clockMillis = entry.getClockMillis();
    String id = UndoneMove.subjectOf(entry);
    if (entry.hasMoveStarted()) {
      histories.computeIfAbsent(id, _ -> new ArrayList<>());
    }
    List<Entry> history = histories.get(id);
    if (history == null) {
      return;
    }
    if (entry.hasDatabaseDeleted() || (entry.hasDatabaseChanged() && isInSnapshot(entry))) {
      histories.remove(id);
    } else if (Changes.isLiveDatabase(entry)) {
      history.add(entry);
    }
  }

  private boolean isInSnapshot(Entry entry) {
    return unlessDamaged(
        false,
        () ->
            lastSnapshotOf(entry.getShard()).stream()
                .anyMatch(it -> it.cursor() >= entry.getSequence()));
  }

  private void settle(List<Entry> history) {
    Entry last = history.getLast();
    Database database = Changes.database(last);
    Optional<Entry> move = startOf(database.getRoute(), history);
    if (move.isEmpty()
        || mayHaveArrived(move.get(), history)
        || (last.hasMoveStarted() && hasArrived(last, history, lastEntry, false))) {
      return;
    }
    while (move.isPresent()) {
      Entry start = move.get();
      Route source = start.getMoveStarted().getRoute();
      Optional<Entry> ended = first(history, it -> it.getMoveEnded().getVacated().equals(source));
      if (ended.isEmpty()) {
        lacksEntries = true;
        return;
      }
      long end = ended.get().getSequence();
      move = startOf(source, history);
      if (move.isPresent()
          ? hasArrived(move.get(), history, end - 1, false)
          : ask(source.getShard(), end - 1, false, it -> it.hasApplied(source.getSequence()))) {
        undos.add(
            new Undo(
                new UndoneMove(source.getId(), start.getSequence(), source.getShard(), end),
                start,
                database.toBuilder().setRoute(source).clearMovingTo().build()));
        return;
      }
    }
  }

  /**
   * An older state must not stand in for a backup that is damaged or missing, which the shard's
   * restore reports. Only a shard that is new may have had no time for its first snapshot.
   */
  private boolean mayHaveArrived(Entry start, List<Entry> history) {
    long ageMillis = clockMillis - nextAtTarget(start, history).orElse(start).getClockMillis();
    if (ageMillis <= Chain.MAX_LAG.toMillis()
        && backup.shard(start.getShard()).snapshots().isEmpty()) {
      return false;
    }
    return hasArrived(start, history, lastEntry, true);
  }

  private boolean hasArrived(Entry start, List<Entry> history, long lastCursor, boolean inDoubt) {
    long next = nextAtTarget(start, history).map(Entry::getSequence).orElse(Long.MAX_VALUE);
    return ask(
        start.getShard(), lastCursor, inDoubt, it -> it.hasArrived(start.getSequence(), next));
  }

  /** Asks the backup as a load would read it, from a snapshot no later than {@code lastCursor}. */
  private boolean ask(int shard, long lastCursor, boolean inDoubt, Predicate<ShardEnd> question) {
    return unlessDamaged(
        inDoubt,
        () ->
            lastSnapshotOf(shard)
                .flatMap(it ->
                    it.cursor() <= lastCursor ? Optional.of(it) : snapshotOf(shard, lastCursor))
                .map(snapshot -> question.test(ends.computeIfAbsent(snapshot, this::endAfter)))
                .orElse(inDoubt));
  }

  private ShardEnd endAfter(Snapshot snapshot) {
    return new ShardEnd(snapshot.shard(), snapshot.stored().latest());
  }

  private Optional<Snapshot> lastSnapshotOf(int shard) {
    return lastSnapshots.computeIfAbsent(shard, _ -> snapshotOf(shard, lastEntry));
  }

  private Optional<Snapshot> snapshotOf(int shard, long lastCursor) {
    return backup
        .placesOf(shard)
        .snapshots()
        .map(it -> new Snapshot(shard, it, it.feedCursor()))
        .filter(it -> it.cursor() <= lastCursor)
        .findFirst();
  }

  /** One shard's damage must not keep the others from being restored. */
  private static boolean unlessDamaged(boolean otherwise, BooleanSupplier question) {
    try {
      return question.getAsBoolean();
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      return otherwise;
    }
  }

  private static Optional<Entry> startOf(Route route, List<Entry> history) {
    return first(history, it -> it.getMoveStarted().getMovingTo().equals(route));
  }

  private static Optional<Entry> nextAtTarget(Entry start, List<Entry> history) {
    return first(
        history, it -> it.getSequence() > start.getSequence() && it.getShard() == start.getShard());
  }

  private static Optional<Entry> first(List<Entry> history, Predicate<Entry> test) {
    return history.stream().filter(test).findFirst();
  }
}
