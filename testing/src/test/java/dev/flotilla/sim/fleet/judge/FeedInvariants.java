package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.NO_FALSE_ALARM;
import static dev.flotilla.sim.fleet.judge.Check.ONE_FEED;

import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.DeletedDatabase;
import dev.flotilla.wire.order.Receipt;
import dev.flotilla.wire.routing.Entries;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.shard.Follow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Watches the catalog's entries on their way to shards, and what edges and clients are told. */
public final class FeedInvariants {
  private final Map<Long, Entry> feed = new HashMap<>();
  private final Set<Route> created = new HashSet<>();
  private final Set<Route> deleted = new HashSet<>();

  /**
   * By sequence number, the creates and deletes that the sequencer has told an edge to wait for.
   */
  private final Map<Long, Route> awaitedCreates = new HashMap<>();

  private final Map<Long, Route> awaitedDeletes = new HashMap<>();

  private FeedInvariants() {}

  public static FeedInvariants watch(World world) {
    FeedInvariants invariants = new FeedInvariants();
    world.network().observe(invariants::onMessage);
    return invariants;
  }

  /** Call it at the instant when someone is told that the create is done. */
  public Database requireCreated(Database database) {
    ONE_FEED.require(
        created.contains(database.getRoute()), "no shard was given the create of %s", database);
    return database;
  }

  /** The same, for a delete. */
  public Database requireDeleted(DeletedDatabase answer) {
    Database database = answer.getDatabase();
    ONE_FEED.require(
        deleted.contains(database.getRoute()), "no shard was given the delete of %s", answer);
    return database;
  }

  private void onMessage(Message message) {
    switch (message.body()) {
      case Follow follow -> onPublished(follow.getEntriesList());
      case Entries entries -> onPublished(entries.getEntriesList());
      case HeartbeatReply reply -> {
        NO_FALSE_ALARM.require(reply.getMismatchedCount() == 0, "digests differ: %s", reply);
        onPublished(reply.getMissedList());
      }
      case Receipt receipt when receipt.hasAnswer() -> onAnswer(message.method().number(), receipt);
      default -> {}
    }
  }

  private void onAnswer(int method, Receipt receipt) {
    if (method == ControlCalls.CREATE_DATABASE.carrier().number()) {
      Database database = Records.parse(Database.parser(), receipt.getAnswer());
      Route route = database.getRoute();
      if (database.hasSeed()) {
        requireCreated(database);
      } else {
        onAwaited(awaitedCreates, route.getSequence(), route);
      }
    } else if (method == ControlCalls.DELETE_DATABASE.carrier().number()) {
      DeletedDatabase answer = Records.parse(DeletedDatabase.parser(), receipt.getAnswer());
      Route route = answer.getDatabase().getRoute();
      if (answer.getAwaitedSequence() == 0) {
        requireDeleted(answer);
      } else {
        onAwaited(awaitedDeletes, answer.getAwaitedSequence(), route);
      }
    }
  }

  private void onAwaited(Map<Long, Route> awaited, long sequence, Route route) {
    Route first = awaited.computeIfAbsent(sequence, _ -> route);
    ONE_FEED.require(first.equals(route), "entry %s is for %s and %s", sequence, first, route);
    checkAwaited(sequence);
  }

  /** An edge judges by the shard's cursor, so the entry of that number must be the one it means. */
  private void checkAwaited(long sequence) {
    Entry entry = feed.get(sequence);
    if (entry != null) {
      Route made = entry.getDatabaseCreated().getRoute();
      Route gone = entry.getDatabaseDeleted().getRoute();
      ONE_FEED.require(
          awaitedCreates.getOrDefault(sequence, made).equals(made)
              && awaitedDeletes.getOrDefault(sequence, gone).equals(gone),
          "the sequencer acknowledged another entry than %s",
          entry);
    }
  }

  private void onPublished(List<Entry> entries) {
    for (Entry entry : entries) {
      Entry first = feed.computeIfAbsent(entry.getSequence(), _ -> entry);
      ONE_FEED.require(isSame(first, entry), "shards were given both %s and %s", first, entry);
      checkAwaited(entry.getSequence());
      switch (entry.getChangeCase()) {
        case DATABASE_CREATED -> created.add(entry.getDatabaseCreated().getRoute());
        case DATABASE_DELETED -> deleted.add(entry.getDatabaseDeleted().getRoute());
        case OBJECT_RESTORED -> NO_FALSE_ALARM.require(false, "a repair: %s", entry);
        case OBJECT_REMOVED -> NO_FALSE_ALARM.require(entry.getRepeat(), "a repair: %s", entry);
        default -> {}
      }
    }
  }

  /** A copy that has trimmed a shard's previous entry names an earlier one. */
  private static boolean isSame(Entry one, Entry other) {
    return one.toBuilder().setPreviousInShard(other.getPreviousInShard()).build().equals(other);
  }
}
