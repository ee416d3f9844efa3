package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Hints;
import dev.flotilla.catalog.PublishedAccounts;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows accounts and their groups as published, and never the tail. No object stands behind them to
 * judge, and callers act on them for good: an edge never forgets a rotation that it has seen, and a
 * host drops the history that an account no longer wants.
 */
final class AccountViews {
  private final CatalogLog log;
  private final PublishedAccounts published;
  private final Hints hints;
  private final CatchUpRounds rounds;
  private final ReplicaFreshness freshness;
  private final ShardRounds shardRounds;
  private final Announcer announcer;

  AccountViews(
      CatalogLog log,
      Hints hints,
      CatchUpRounds rounds,
      ShardRounds shardRounds,
      ReplicaFreshness freshness,
      Announcer announcer) {
    this.hints = hints;
    this.shardRounds = shardRounds;

    this.log = log;
    this.published = log.map().publishedAccounts();
    this.rounds = rounds;
    this.freshness = freshness;
    this.announcer = announcer;
  }

  CompletableFuture<AccountView> account(AccountQuery query) {
    return query.getAfterRound() ? find(query) : freshness.settled().thenCompose(_ -> find(query));
  }

  private CompletableFuture<AccountView> find(AccountQuery query) {
    AccountView known = query.getAfterRound() ? null : view(query);
    if (known != null) {
      return completedFuture(known);
    }
    return rounds
        .joinToLearnPublished()
        .thenCompose(complete ->
            query.getAfterRound() || view(query) != null
                ? completedFuture(complete)
                : shardRounds.after(complete))
        .thenCompose(complete -> {
          AccountView found = view(query);
          // An account's id is the number of its first entry.
          if (!complete
              && found == null
              && query.getEvenIfYounger()
              && query.getId() > log.published().getSequence()) {
            return completedFuture(dated().setPredatesAccount(true).build());
          }
          if (!complete && (found == null || query.getAfterRound())) {
            throw CatchUpRounds.tooFewSites();
          }
          if (found == null) {
            throw Code.NOT_FOUND.because("there is no such organization");
          }
          return query.getAfterRound() ? onceAnnounced(found) : completedFuture(found);
        });
  }

  private CompletableFuture<AccountView> onceAnnounced(AccountView view) {
    return announcer
        .announce(published.lastChange(view.getAccount().getId()))
        .thenApply(isAnnounced -> {
          if (!isAnnounced) {
            throw CatchUpRounds.tooFewSites();
          }
          return view;
        });
  }

  AccountList accounts(AccountIds query) {
    AccountList.Builder found = AccountList.newBuilder().setAgeMillis(freshness.age().toMillis());
    for (long id : query.getIdsList()) {
      Entry entry = published.account(id);
      if (entry != null) {
        found.addAccounts(entry.getAccount());
      }
    }
    return found.build();
  }

  private @Nullable AccountView view(AccountQuery query) {
    Entry entry =
        query.hasId() ? published.account(query.getId()) : published.account(query.getSlug());
    // An answer after a round must be the log's, which is what the announcer vouches for.
    if (query.hasId() && !query.getAfterRound()) {
      entry = hints.account(entry, query.getId());
    }
    // By its id a deleted account is still shown, so that edges learn that its tokens are revoked.
    if (entry == null
        || (!query.hasId() && entry.getAccount().getState() == AccountState.DELETED)) {
      return null;
    }
    long id = entry.getAccount().getId();
    Map<String, Group> groups = new LinkedHashMap<>();
    published.groups(id).forEach(group -> groups.put(group.getName(), group));
    if (!query.getAfterRound()) {
      hints.groups(id).forEach(group -> groups.put(group.getName(), group));
    }
    AccountView.Builder view = dated().setAccount(entry.getAccount()).addAllGroups(groups.values());
    if (query.hasChangesAfter() && log.isWhole()) {
      published
          .changedBetween(query.getChangesAfter(), view.getPublished())
          .ifPresent(ids -> view.setChanged(AccountIds.newBuilder().addAllIds(ids)));
    }
    return view.build();
  }

  private AccountView.Builder dated() {
    return AccountView.newBuilder()
        .setAgeMillis(freshness.age().toMillis())
        .setHasGoneBack(freshness.hasGoneBack())
        .setPublished(log.published().getSequence());
  }
}
