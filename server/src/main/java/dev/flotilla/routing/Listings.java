package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.ScanTurns;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.usage.Sources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers questions about accounts' databases, and shards. */
final class Listings {
  private static final int MAX_PAGE_DATABASES = 1_000;
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofMillis(1_500);

  // For the scans that read all of an account's names, however short their answer is.
  private static final int MAX_SCANS = 2;
  private static final int MAX_WAITING_SCANS = 4_096;
  private static final Duration SCAN_PATIENCE = Duration.ofSeconds(1);
  private static final String BACKLOG =
      "too many calls of this organization are searching its databases";

  private interface Scan {
    CompletableFuture<List<Entry>> read(String afterName, int batch);
  }

  private final Loop loop;
  private final ScanTurns turns;
  private final CatalogLog log;
  private final CatalogMap map;
  private final ShardClient shards;
  private final CatchUpRounds rounds;
  private final ReplicaFreshness freshness;
  private final ShardRounds shardRounds;
  private final VacatedShards vacated;

  Listings(
      Loop loop,
      CatalogLog log,
      CatchUpRounds rounds,
      ShardRounds shardRounds,
      ReplicaFreshness freshness,
      ShardClient shards,
      VacatedShards vacated) {
    this.loop = loop;
    this.turns = new ScanTurns(loop, MAX_SCANS, MAX_WAITING_SCANS, BACKLOG);
    this.vacated = vacated;
    this.freshness = freshness;
    this.shardRounds = shardRounds;
    this.shards = shards;
    this.log = log;
    this.map = log.map();
    this.rounds = rounds;
  }

  CompletableFuture<DatabasePage> databases(ListDatabases query) {
    return rounds
        .join()
        .thenCompose(complete -> {
          if (!complete) {
            throw CatchUpRounds.tooFewSites();
          }
          boolean searches = !query.getParentId().isEmpty() || Reaches.hasGroup(query.getReach());
          return list(query, searches ? search(query) : all(query));
        });
  }

  private Scan all(ListDatabases query) {
    return (afterName, batch) ->
        map.databases(
            query.getAccount(), query.getReach().getPrefix(), afterName, _ -> true, batch);
  }

  /** Only the scans take turns, or a list that waits for a shard would hold up other accounts. */
  private Scan search(ListDatabases query) {
    long account = query.getAccount();
    Reach reach = query.getReach();
    Supplier<CompletableFuture<Predicate<Database>>> filter =
        Suppliers.memoize(() ->
            branchFilter(query).thenApply(wanted -> wanted.and(it -> Reaches.covers(reach, it))));
    return (afterName, batch) ->
        inTurn(
            account,
            () ->
                filter
                    .get()
                    .thenCompose(
                        it -> map.databases(account, reach.getPrefix(), afterName, it, batch)));
  }

  private CompletableFuture<DatabasePage> list(ListDatabases query, Scan scan) {
    int limit =
        query.getLimit() <= 0 ? MAX_PAGE_DATABASES : Math.min(query.getLimit(), MAX_PAGE_DATABASES);
    return gather(scan, query.getAfterName(), limit + 1, new ArrayList<>(), limit);
  }

  /** A caller soon asks another replica or gives up, so a scan that has waited long is not run. */
  private <T> CompletableFuture<T> inTurn(long account, Supplier<CompletableFuture<T>> scan) {
    long sinceNanos = loop.nanoTime();
    return turns.run(
        account,
        () -> {
          if (loop.nanoTime() - sinceNanos > SCAN_PATIENCE.toNanos()) {
            throw Code.OVERLOADED.because(BACKLOG);
          }
          return scan.get();
        });
  }

  CompletableFuture<Sources> shardsOf(long account) {
    Set<Integer> found = new TreeSet<>();
    return vacatedBy(account)
        .thenCompose(left -> {
          found.addAll(left.getShardsList());
          return inTurn(
              account,
              () ->
                  map.databases(
                      account, "", it -> found.add(it.getRoute().getShard()), Integer.MAX_VALUE));
        })
        .thenApply(_ -> Sources.newBuilder().addAllShards(found).build());
  }

  CompletableFuture<Sources> vacatedBy(long account) {
    return rounds
        .join()
        .thenApply(complete -> {
          if (!complete) {
            throw CatchUpRounds.tooFewSites();
          }
          List<Integer> placed =
              vacated.of(account).stream()
                  .filter(it -> map.placementEntries().containsKey(it))
                  .toList();
          return Sources.newBuilder().addAllShards(placed).build();
        });
  }

  /** A parent that has been deleted is known only by its id. */
  private CompletableFuture<Predicate<Database>> branchFilter(ListDatabases query) {
    String id = query.getParentId();
    if (id.isEmpty()) {
      return completedFuture(_ -> true);
    }
    return map.databases(query.getAccount(), "", it -> it.getRoute().getId().equals(id), 1)
        .thenApply(found -> {
          Database parent =
              found.isEmpty()
                  ? Database.newBuilder().setRoute(Route.newBuilder().setId(id)).build()
                  : Changes.database(found.getFirst());
          return database -> Changes.isBranchOf(database, parent);
        });
  }

  /** Reads on, in ever larger batches, while names turn out to have no database. */
  private CompletableFuture<DatabasePage> gather(
      Scan scan, String afterName, int batch, List<Database> found, int limit) {
    long published = log.published().getSequence();
    long delivered = map.delivered();
    return scan.read(afterName, batch)
        .thenCompose(entries -> {
          var answers =
              entries.stream()
                  .map(entry ->
                      isInDoubt(entry, published, delivered) ? askObject(entry) : believe(entry))
                  .toList();
          return Futures.all(answers)
              .thenCompose(_ -> {
                answers.forEach(answer -> answer.join().ifPresent(found::add));
                if (found.size() > limit || entries.size() < batch) {
                  return completedFuture(page(found, limit));
                }
                String last = Changes.database(entries.getLast()).getName();
                return gather(scan, last, 2 * batch, found, limit);
              });
        });
  }

  /**
   * A create, change or delete in the tail may have been acknowledged, or may never be published. A
   * published branch may yet turn out unborn. A move begins only once the entry before it has
   * settled.
   */
  private static boolean isInDoubt(Entry entry, long published, long delivered) {
    long settled = entry.getDatabaseCreated().hasSeed() ? delivered : published;
    return entry.getSequence() > settled && !entry.hasMoveStarted() && !entry.hasMoveEnded();
  }

  private static CompletableFuture<Optional<Database>> believe(Entry entry) {
    return completedFuture(Optional.of(Changes.database(entry)));
  }

  private CompletableFuture<Optional<Database>> askObject(Entry entry) {
    Database database = Changes.database(entry);
    Route route = database.getRoute();
    return shards
        .read(route.getShard(), ShardCalls.DESCRIBE, route, DESCRIBE_TIMEOUT)
        .thenApply(object -> Optional.of(object.getDatabase()))
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          if (failure.code() != Code.NOT_FOUND && failure.code() != Code.MOVED) {
            throw Code.UNAVAILABLE.because(
                database.getName() + " is being changed, and its shard is out of reach");
          }
          if (failure.code() == Code.MOVED) {
            return believe(entry);
          }
          return Forwarding.mayBeElsewhere(failure)
              ? ifMoved(database)
              : completedFuture(Optional.empty());
        });
  }

  /**
   * The shard cannot tell a database that has moved from one that is deleted, or was never born. A
   * move is published before the shard forgets, so a new round shows it.
   */
  private CompletableFuture<Optional<Database>> ifMoved(Database database) {
    Route from = database.getRoute();
    return rounds
        .join()
        .thenApply(complete -> {
          if (!complete) {
            throw CatchUpRounds.tooFewSites();
          }
          return Optional.ofNullable(map.database(database.getAccount(), database.getName()))
              .filter(Changes::isLiveDatabase)
              .map(Changes::database)
              .filter(now ->
                  now.getRoute().getId().equals(from.getId()) && !now.getRoute().equals(from));
        });
  }

  private static DatabasePage page(List<Database> found, int limit) {
    return DatabasePage.newBuilder()
        .addAllDatabases(found.subList(0, Math.min(limit, found.size())))
        .setMore(found.size() > limit)
        .build();
  }

  CompletableFuture<Placements> placements(PlacementsQuery query) {
    return query.getAfterRound()
        ? (query.getForEras()
                ? rounds.joinToLearnPlacements()
                : rounds.join().thenCompose(shardRounds::after))
            .thenApply(complete -> placementsFor(query).setComplete(complete).build())
        : completedFuture(placementsFor(query).build());
  }

  private Placements.Builder placementsFor(PlacementsQuery query) {
    long knownVersion = query.getKnownVersion();
    Placements.Builder placements = Placements.newBuilder().addAllHints(shardRounds.strays());
    for (Entry entry : map.placementEntries().values()) {
      placements.setVersion(Math.max(placements.getVersion(), entry.getSequence()));
      if (entry.getSequence() > knownVersion) {
        Placement placed = entry.getPlacement();
        placements.addShards(
            query.getForEras() ? placed : placed.toBuilder().clearSettled().build());
      }
    }
    for (NodeRecord node : map.fleet().nodesSince(knownVersion)) {
      placements.addNodes(node).setVersion(Math.max(placements.getVersion(), node.getSequence()));
    }
    return placements.setAgeMillis(freshness.age().toMillis());
  }
}
