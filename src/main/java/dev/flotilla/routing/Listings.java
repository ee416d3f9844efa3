package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers questions about accounts, their databases, and shards. */
final class Listings {
  private static final int MAX_PAGE_DATABASES = 1_000;
  private static final Comparator<Database> BY_NAME = Comparator.comparing(Database::getName);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofMillis(1_500);

  private final CatalogMap map;
  private final ShardClient shards;
  private final Rounds rounds;

  Listings(CatalogMap map, Rounds rounds, ShardClient shards) {
    this.shards = shards;
    this.map = map;
    this.rounds = rounds;
  }

  CompletableFuture<AccountView> account(AccountQuery query) {
    AccountView known = query.getAfterRound() ? null : view(query);
    if (known != null) {
      return completedFuture(known);
    }
    return rounds
        .join()
        .thenApply(complete -> {
          AccountView found = view(query);
          if (!complete && (found == null || query.getAfterRound())) {
            throw tooFewSites();
          }
          if (found == null) {
            throw Code.NOT_FOUND.because("there is no such organization");
          }
          return found;
        });
  }

  AccountList accounts(AccountIds query) {
    AccountList.Builder found = AccountList.newBuilder();
    for (long id : query.getIdsList()) {
      Entry entry = map.account(id);
      if (entry != null) {
        found.addAccounts(entry.getAccount());
      }
    }
    return found.build();
  }

  private @Nullable AccountView view(AccountQuery query) {
    Entry entry = query.hasId() ? map.account(query.getId()) : map.account(query.getSlug());
    if (entry == null) {
      return null;
    }
    return AccountView.newBuilder()
        .setAccount(entry.getAccount())
        .addAllGroups(map.groups(entry.getAccount().getId()))
        .build();
  }

  CompletableFuture<DatabasePage> databases(ListDatabases query) {
    int limit =
        query.getLimit() <= 0 ? MAX_PAGE_DATABASES : Math.min(query.getLimit(), MAX_PAGE_DATABASES);
    return rounds
        .join()
        .thenCompose(complete -> {
          if (!complete) {
            throw tooFewSites();
          }
          List<Database> doubtful = map.deletedInTail(query.getAccount(), query.getAfterName());
          return map.databases(query.getAccount(), query.getAfterName(), limit + 1)
              .thenCompose(found -> withSurvivors(found, doubtful, limit));
        })
        .thenApply(found -> page(found, limit));
  }

  /**
   * A delete in the tail may have been acknowledged, or may never be published, so its object
   * decides. {@code found} has one database more than the page, if the list goes on.
   */
  private CompletableFuture<List<Database>> withSurvivors(
      List<Database> found, List<Database> doubtful, int limit) {
    if (doubtful.isEmpty()) {
      return completedFuture(found);
    }
    List<Database> all = new ArrayList<>(found);
    List<CompletableFuture<Void>> answers =
        doubtful.stream()
            .filter(it -> found.size() <= limit || BY_NAME.compare(it, found.getLast()) < 0)
            .map(it ->
                exists(it.getRoute())
                    .thenAccept(exists -> {
                      if (exists) {
                        all.add(it);
                      }
                    }))
            .toList();
    return Futures.all(answers).thenApply(_ -> all.stream().sorted(BY_NAME).toList());
  }

  private CompletableFuture<Boolean> exists(Route route) {
    return shards
        .call(route.getShard(), ShardCalls.DESCRIBE, route, DESCRIBE_TIMEOUT)
        .handle((_, thrown) -> {
          if (thrown != null && Failure.of(thrown).code() != Code.NOT_FOUND) {
            throw Code.UNAVAILABLE.because(
                "a database is being deleted, and its shard is out of reach");
          }
          return thrown == null;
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
        ? rounds.join().thenApply(_ -> placementsSince(query.getKnownVersion()))
        : completedFuture(placementsSince(query.getKnownVersion()));
  }

  private Placements placementsSince(long knownVersion) {
    Placements.Builder placements = Placements.newBuilder();
    for (Entry entry : map.placementEntries().values()) {
      placements.setVersion(Math.max(placements.getVersion(), entry.getSequence()));
      if (entry.getSequence() > knownVersion) {
        placements.addShards(entry.getPlacement());
      }
    }
    for (NodeRecord node : map.fleet().nodesSince(knownVersion)) {
      placements.addNodes(node).setVersion(Math.max(placements.getVersion(), node.getSequence()));
    }
    return placements.build();
  }

  private static Failure tooFewSites() {
    return Code.UNAVAILABLE.because("too few sites are within reach to be sure of the answer");
  }
}
