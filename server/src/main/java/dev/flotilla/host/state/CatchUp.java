package dev.flotilla.host.state;

import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.Shards;
import dev.flotilla.storage.View;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The commands that take a shard from its backup, or from the copy that an override went on from,
 * to what the catalog has now. The true feed would not do: deletes may have been trimmed from it,
 * and its creates would serve a database empty that has been written since.
 */
public final class CatchUp {
  private final View store;
  private final int shard;
  private final ShardFeed feed;
  private final Set<Long> live;
  private final List<Command> commands = new ArrayList<>();
  private final long lostThrough;
  private long cursor;

  /**
   * The store holds the shard at {@code cursor}. Databases that came to it after that, and up to
   * the entry {@code lostThrough}, are marked as lost. Later ones are made.
   */
  public CatchUp(View store, int shard, long cursor, long lostThrough, ShardFeed feed) {
    this.lostThrough = lostThrough;
    this.store = store;
    this.shard = shard;
    this.cursor = cursor;
    this.feed = feed;
    this.live = Set.copyOf(feed.getLiveList());
  }

  /** Only the first of the commands. A later database may have taken a removed one's name. */
  public List<Command> removals() {
    commands.clear();
    if (!Shards.isLedger(shard)) {
      new StoredRecords(store, shard).forEach(this::reconcile);
    }
    return commands;
  }

  /** The moves to this shard that the catalog has ended, and whose handovers the store lacks. */
  public List<Database> missedMoves() {
    Set<Route> changed = new HashSet<>();
    feed.getEntriesList().forEach(entry -> changed.add(entry.getDatabaseChanged().getRoute()));
    feed.getLeavingList().forEach(leaving -> changed.add(leaving.getRoute()));
    Stream<Database> unheardOf = feed.getEntriesList().stream().map(Entry::getMoveStarted);
    Stream<Database> begun =
        changed.stream()
            .filter(this::wasArriving)
            .flatMap(route -> new StoredRecords(store, shard).get(route.getSequence()).stream())
            .map(record ->
                record.getDatabase().toBuilder()
                    .setRoute(record.getArrival().getSource())
                    .setMovingTo(record.getDatabase().getRoute())
                    .build());
    return Stream.concat(begun, unheardOf)
        .filter(it ->
            live.contains(it.getMovingTo().getSequence()) && changed.contains(it.getMovingTo()))
        .toList();
  }

  public List<Command> commands() {
    removals();
    List<Entry> missed = new ArrayList<>(feed.getEntriesList());
    // The backup may lack a move's freeze. A record that shows the move answers nothing until the
    // move's end has removed or replaced it.
    for (Database leaving : feed.getLeavingList()) {
      missed.add(
          Entry.newBuilder().setSequence(feed.getLast()).setDatabaseChanged(leaving).build());
    }
    Set<Route> changed = new HashSet<>();
    missed.forEach(entry -> changed.add(entry.getDatabaseChanged().getRoute()));
    missed.forEach(entry -> follow(entry, changed));
    add(Entry.newBuilder(), feed.getLast());
    return commands;
  }

  /**
   * The databases that the {@link #commands} make, empty, because the store lacks their creates.
   */
  public List<Database> made() {
    return feed.getEntriesList().stream()
        .filter(entry ->
            entry.hasDatabaseCreated() && isNew(entry, entry.getDatabaseCreated().getRoute()))
        .map(Entry::getDatabaseCreated)
        .toList();
  }

  private void reconcile(ObjectRecord record) {
    long sequence = ObjectRecords.sequenceOf(record);
    // With no entry missed, an unknown object was not deleted, and may be the last of its data.
    if (!ObjectRecords.isTemplate(record) && !live.contains(sequence) && cursor < feed.getLast()) {
      remove(record.getDatabase());
    } else if (isUnborn(record) && live.contains(sequence) && sequence <= lostThrough) {
      // A history that is lost may have made the branch, so the sequencer must not delete it.
      remove(record.getDatabase());
      markLost(record.getDatabase(), /* cameByMove= */ false);
    } else if (ObjectRecords.isLeaving(record)
        && feed.getLeavingList().stream()
            .noneMatch(it -> it.getMovingTo().equals(record.getDeparture().getDestination()))) {
      // A source logs its steps before any entry of the move, so they can outrun a lost catalog.
      DataCommand stay = DataCommand.newBuilder().setUndoDeparture(sequence).build();
      commands.add(Command.newBuilder().setOwn(stay.toByteString()).build());
    }
  }

  private static boolean isUnborn(ObjectRecord record) {
    return !record.hasVolume() && !record.getLost() && !record.hasArrival();
  }

  /** A move's last entry is a change, so a route that has none is still arriving, and can go on. */
  private void follow(Entry entry, Set<Route> changed) {
    Route joining = Changes.joining(entry);
    if (entry.hasDatabaseChanged() && wasArriving(entry.getDatabaseChanged().getRoute())) {
      remove(entry.getDatabaseChanged());
      markLost(entry.getDatabaseChanged(), /* cameByMove= */ true);
    } else if (joining == null
        || isNew(entry, joining)
        || (entry.hasMoveStarted() && !changed.contains(joining))) {
      add(entry.toBuilder(), entry.getSequence());
    } else if (live.contains(joining.getSequence())) {
      markLost(
          Changes.database(entry).toBuilder().setRoute(joining).clearMovingTo().build(),
          entry.hasMoveStarted());
    }
  }

  private boolean isNew(Entry entry, Route joining) {
    return entry.hasDatabaseCreated()
        && entry.getSequence() > lostThrough
        && live.contains(joining.getSequence());
  }

  private boolean wasArriving(Route route) {
    return live.contains(route.getSequence())
        && new StoredRecords(store, shard)
            .get(route.getSequence())
            .filter(ObjectRecord::hasArrival)
            .isPresent();
  }

  /** As a repeat, it leaves open whether the database was deleted or has moved. */
  private void remove(Database database) {
    add(Entry.newBuilder().setRepeat(true).setObjectRemoved(database), cursor);
  }

  private void markLost(Database database, boolean cameByMove) {
    add(Entry.newBuilder().setObjectRestored(database).setCameByMove(cameByMove), cursor);
  }

  private void add(Entry.Builder entry, long sequence) {
    entry.setShard(shard).setPreviousInShard(cursor).setSequence(sequence);
    commands.add(Command.newBuilder().setEntry(entry).build());
    cursor = sequence;
  }
}
