package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers questions about accounts, their databases, and shards. */
final class Listings {
  private static final int MAX_PAGE_DATABASES = 1_000;

  private final CatalogMap map;
  private final Rounds rounds;

  Listings(CatalogMap map, Rounds rounds) {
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
          return map.databases(query.getAccount(), query.getAfterName(), limit + 1);
        })
        .thenApply(found -> page(found, limit));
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
    return placements.build();
  }

  private static Failure tooFewSites() {
    return Code.UNAVAILABLE.because("too few sites are within reach to be sure of the answer");
  }
}
