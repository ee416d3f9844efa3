package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.protobuf.Empty;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Digests;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.host.HostPolls;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Members;
import dev.flotilla.wire.routing.Heartbeat;
import dev.flotilla.wire.routing.ShardDigest;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.shard.ListObjects;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.ObjectPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The fleet's shards as perfect Raft groups: any member answers, from one state that never fails.
 */
public final class FakeShards {
  /** A branch of this source cannot be made. */
  public static final long LOST_SOURCE = 999_999;

  private static final int PAGE_OBJECTS = 7;

  public static final class Shard {
    final Found founding;
    public final TreeMap<Long, Database> objects = new TreeMap<>();
    public List<String> members;
    public long cursor;
    public boolean leaderless;

    Shard(Found founding) {
      this.founding = founding;
      this.members = founding.getFoundersList().stream().map(Founder::getNode).toList();
    }
  }

  public final TreeMap<Integer, Shard> shards = new TreeMap<>();

  /** Entries that move the cursor and do nothing else, to plant drift. */
  public Predicate<Entry> skipped = _ -> false;

  public final Map<String, Long> spareBytes = new HashMap<>();

  /** What a shard says of a database that it does not hold. */
  Failure absence = Code.NOT_FOUND.because("no such object");

  public Stage answerToBar = Stage.BARRED;

  /** They take no entry, and describe no database. */
  public boolean areHung;

  public Predicate<String> refusesToFound = _ -> false;
  public Predicate<ChangeMembers> neverSettles = _ -> false;

  /** What its leader says of a data shard. */
  public IntFunction<ShardLoad> load = shard -> ShardLoad.newBuilder().setShard(shard).build();

  /** What each sequence number has meant. It must never mean anything else. */
  private final Map<Long, Entry> seen = new HashMap<>();

  private final SetMultimap<String, Integer> ledBy = TreeMultimap.create();
  private final Map<Integer, Integer> changeCalls = new HashMap<>();

  void serve(NodeContext context) {
    Network network = context.network();
    HostPolls.serve(
        context,
        () ->
            HostSummary.newBuilder()
                .setShortOfDisk(spareBytes.getOrDefault(context.name(), Long.MAX_VALUE) == 0)
                .setSpareBytes(spareBytes.getOrDefault(context.name(), Long.MAX_VALUE))
                .addAllShards(loads(context.name(), /* ofLedgers= */ false))
                .addAllLedgers(loads(context.name(), /* ofLedgers= */ true))
                .build(),
        List::of,
        _ -> {});
    network.serve(ShardCalls.FOUND, (_, found) -> completedFuture(found(context.name(), found)));
    network.serve(
        ShardCalls.FOLLOW,
        (_, follow) -> unlessHung(() -> follow(led(follow.getShard()), follow.getEntriesList())));
    network.serve(
        MoveCalls.BAR,
        (_, bar) -> completedFuture(bar.getDeparture().toBuilder().setStage(answerToBar).build()));
    network.serve(ShardCalls.AWAIT_ENTRY, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    network.serve(ShardCalls.ENFORCE, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    network.serve(ShardCalls.DESCRIBE, (_, route) -> unlessHung(() -> describe(route)));
    network.serve(ShardCalls.LIST_OBJECTS, (_, list) -> completedFuture(list(list)));
    network.serve(ReplicaCalls.CHANGE_MEMBERS, (_, change) -> completedFuture(change(change)));
    RoutingClient routing = new RoutingClient(context);
    Duration period = Duration.ofSeconds(2);
    context.loop().repeat(period, period, () -> heartbeat(context.name(), routing, period));
  }

  public List<Database> objects() {
    return shards.values().stream().flatMap(shard -> shard.objects.values().stream()).toList();
  }

  public Shard of(Database database) {
    return shards.get(database.getRoute().getShard());
  }

  public boolean holds(Database database) {
    return of(database).objects.containsKey(database.getRoute().getSequence());
  }

  private List<ShardLoad> loads(String host, boolean ofLedgers) {
    return ledBy.get(host).stream()
        .filter(shard -> Shards.isLedger(shard) == ofLedgers)
        .map(load::apply)
        .toList();
  }

  private Empty found(String host, Found found) {
    Shard shard = shards.computeIfAbsent(found.getShard(), _ -> new Shard(found));
    assertThat(found).as("a shard's number is used once").isEqualTo(shard.founding);
    ledBy.put(shard.members.getFirst(), found.getShard());
    if (refusesToFound.test(host)) {
      throw Code.CONFLICT.because("the disk has changed");
    }
    return Empty.getDefaultInstance();
  }

  private Shard led(int number) {
    Shard shard = shards.get(number);
    if (shard.leaderless) {
      throw Code.NOT_LEADER.because("no leader");
    }
    return shard;
  }

  private Cursor follow(Shard shard, List<Entry> entries) {
    for (Entry entry : entries) {
      Entry unchained = entry.toBuilder().clearPreviousInShard().build();
      assertThat(seen.computeIfAbsent(entry.getSequence(), _ -> unchained)).isEqualTo(unchained);
      if (entry.getPreviousInShard() == shard.cursor) {
        shard.cursor = entry.getSequence();
        if (!skipped.test(entry)) {
          apply(shard, entry);
        }
      }
    }
    return Cursor.newBuilder()
        .setSequence(shard.cursor)
        .addAllUnborn(
            shard.objects.values().stream()
                .filter(database -> database.getSeed().getLayer() == LOST_SOURCE)
                .toList())
        .build();
  }

  private void apply(Shard shard, Entry entry) {
    switch (entry.getChangeCase()) {
      case DATABASE_CREATED -> {
        Database born = entry.getDatabaseCreated();
        assertThat(objects())
            .as("two objects never bear one name")
            .noneMatch(
                it -> it.getAccount() == born.getAccount() && it.getName().equals(born.getName()));
        put(shard, born);
      }
      case DATABASE_CHANGED -> put(shard, entry.getDatabaseChanged());
      case MOVE_STARTED ->
          put(shard, entry.getMoveStarted().toBuilder().setRoute(Changes.joining(entry)).build());
      case MOVE_ENDED -> shard.objects.remove(entry.getMoveEnded().getVacated().getSequence());
      case OBJECT_RESTORED -> put(shard, entry.getObjectRestored());
      case DATABASE_DELETED -> remove(shard, entry.getDatabaseDeleted());
      case OBJECT_REMOVED -> remove(shard, entry.getObjectRemoved());
      default -> {}
    }
  }

  private static void put(Shard shard, Database database) {
    shard.objects.put(database.getRoute().getSequence(), database);
  }

  private static void remove(Shard shard, Database database) {
    shard.objects.remove(database.getRoute().getSequence());
  }

  private ObjectInfo describe(Route route) {
    Database database = led(route.getShard()).objects.get(route.getSequence());
    if (database == null || !database.getRoute().equals(route)) {
      throw absence;
    }
    return ObjectInfo.newBuilder().setDatabase(database).build();
  }

  private ObjectPage list(ListObjects list) {
    Shard shard = led(list.getShard());
    List<Database> rest = new ArrayList<>(shard.objects.tailMap(list.getAfter(), false).values());
    return ObjectPage.newBuilder()
        .setCursor(shard.cursor)
        .addAllRoutes(rest.stream().limit(PAGE_OBJECTS).map(Database::getRoute).toList())
        .setMore(rest.size() > PAGE_OBJECTS)
        .build();
  }

  /** Every second call finds the change done. */
  private Members change(ChangeMembers change) {
    Shard shard = led(change.getShard());
    boolean settled =
        changeCalls.merge(change.getShard(), 1, Integer::sum) % 2 == 0
            && !neverSettles.test(change);
    if (settled) {
      ledBy.remove(shard.members.getFirst(), change.getShard());
      shard.members = change.getMembersList();
      ledBy.put(shard.members.getFirst(), change.getShard());
    }
    return Members.newBuilder().addAllVoters(shard.members).setSettled(settled).build();
  }

  private void heartbeat(String host, RoutingClient routing, Duration timeout) {
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
    ledBy
        .get(host)
        .forEach(number -> {
          Shard shard = shards.get(number);
          if (!shard.leaderless) {
            long digest =
                shard.objects.values().stream()
                    .mapToLong(database -> Digests.of(database.getRoute()))
                    .reduce(0, (one, other) -> one ^ other);
            heartbeat.addShards(
                ShardDigest.newBuilder()
                    .setShard(number)
                    .setCursor(shard.cursor)
                    .setDigest(digest));
          }
        });
    routing
        .call(RoutingCalls.HEARTBEAT, heartbeat.build(), timeout)
        .thenAccept(reply ->
            reply
                .getMissedList()
                .forEach(entry -> follow(shards.get(entry.getShard()), List.of(entry))));
  }

  private <T> CompletableFuture<T> unlessHung(Supplier<T> answer) {
    return areHung ? new CompletableFuture<>() : completedFuture(answer.get());
  }
}
