package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.Changes;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Forwarding;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers questions about accounts, their databases, and shards. */
final class Listings {
  private static final int MAX_PAGE_DATABASES = 1_000;
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofMillis(1_500);

  private final CatalogLog log;
  private final CatalogMap map;
  private final ShardClient shards;
  private final Rounds rounds;

  Listings(CatalogLog log, Rounds rounds, ShardClient shards) {
    this.shards = shards;
    this.log = log;
    this.map = log.map();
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
          return gather(
              query.getAccount(), query.getAfterName(), limit + 1, new ArrayList<>(), limit);
        });
  }

  /** Reads on, in ever larger batches, while names turn out to have no database. */
  private CompletableFuture<DatabasePage> gather(
      long account, String afterName, int batch, List<Database> found, int limit) {
    long published = log.published().getSequence();
    return map.databases(account, afterName, batch)
        .thenCompose(entries -> {
          var answers = entries.stream().map(entry -> outcome(entry, published)).toList();
          return Futures.all(answers)
              .thenCompose(_ -> {
                answers.forEach(answer -> answer.join().ifPresent(found::add));
                if (found.size() > limit || entries.size() < batch) {
                  return completedFuture(page(found, limit));
                }
                String last = Changes.database(entries.getLast()).getName();
                return gather(account, last, 2 * batch, found, limit);
              });
        });
  }

  /**
   * A create, change or delete in the tail may have been acknowledged, or may never be published,
   * so its object decides. A move begins only once the entry before it has settled.
   */
  private CompletableFuture<Optional<Database>> outcome(Entry entry, long published) {
    Database database = Changes.database(entry);
    if (entry.getSequence() <= published || entry.hasMoveStarted() || entry.hasMoveEnded()) {
      return completedFuture(Optional.of(database));
    }
    Route route = database.getRoute();
    return shards
        .read(route.getShard(), ShardCalls.DESCRIBE, route, DESCRIBE_TIMEOUT)
        .thenApply(object -> Optional.of(object.getDatabase()))
        .exceptionally(thrown -> {
          Failure failure = Failure.of(thrown);
          if (failure.code() != Code.NOT_FOUND && failure.code() != Code.MOVED) {
            throw Code.UNAVAILABLE.because(
                database.getName() + " is being changed, and its shard is out of reach");
          }
          return Optional.of(database).filter(_ -> Forwarding.mayBeElsewhere(failure));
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
