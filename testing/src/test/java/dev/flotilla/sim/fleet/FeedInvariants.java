package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.Check.NO_FALSE_ALARM;
import static dev.flotilla.sim.fleet.Check.ONE_FEED;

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

/** Watches the catalog's entries on their way to shards, and what the sequencer acknowledges. */
final class FeedInvariants {
  private final Map<Long, Entry> feed = new HashMap<>();
  private final Set<Route> created = new HashSet<>();
  private final Set<Route> deleted = new HashSet<>();

  private FeedInvariants() {}

  static void watch(World world) {
    world.network().observe(new FeedInvariants()::onMessage);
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
    boolean isCreate = method == ControlCalls.CREATE_DATABASE.carrier().number();
    if (isCreate || method == ControlCalls.DELETE_DATABASE.carrier().number()) {
      Database database =
          isCreate
              ? Records.parse(Database.parser(), receipt.getAnswer())
              : Records.parse(DeletedDatabase.parser(), receipt.getAnswer()).getDatabase();
      ONE_FEED.require(
          (isCreate ? created : deleted).contains(database.getRoute()),
          "no shard was given the %s of %s",
          isCreate ? "create" : "delete",
          database);
    }
  }

  private void onPublished(List<Entry> entries) {
    for (Entry entry : entries) {
      Entry first = feed.computeIfAbsent(entry.getSequence(), _ -> entry);
      ONE_FEED.require(isSame(first, entry), "shards were given both %s and %s", first, entry);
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
