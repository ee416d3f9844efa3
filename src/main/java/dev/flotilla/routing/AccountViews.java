package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.AccountMap;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Positions;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows accounts and their groups, but never a change that may yet be lost. No object stands behind
 * them to judge, and callers act on them for good: an edge never forgets a rotation that it has
 * seen, and a host drops the history that an account no longer wants.
 */
final class AccountViews {
  private static final Duration POLL = Duration.ofMillis(2);

  /** Long enough for the replicas to notice that the centre is gone, and share their tails. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private final CatalogLog log;
  private final AccountMap latest;
  private final AccountMap published;
  private final Rounds rounds;
  private final Permanence permanence;

  AccountViews(NodeContext context, CatalogLog log, Rounds rounds) {
    this.loop = context.loop();
    this.log = log;
    this.latest = log.map().accounts();
    this.published = log.map().publishedAccounts();
    this.rounds = rounds;
    this.permanence = new Permanence(context, log);
  }

  CompletableFuture<AccountView> account(AccountQuery query) {
    AccountView known = query.getAfterRound() ? null : permanentView(query);
    return known != null ? completedFuture(known) : afterRound(query);
  }

  AccountList accounts(AccountIds query) {
    AccountList.Builder found = AccountList.newBuilder();
    for (long id : query.getIdsList()) {
      Entry entry = (isPermanent(id) ? latest : published).account(id);
      if (entry != null) {
        found.addAccounts(entry.getAccount());
      }
    }
    return found.build();
  }

  private @Nullable AccountView permanentView(AccountQuery query) {
    AccountView view = view(latest, query);
    return view != null && isPermanent(view.getAccount().getId()) ? view : view(published, query);
  }

  private boolean isPermanent(long account) {
    return permanence.reaches(basis(account).getSequence());
  }

  /** The end of the part of the log that an account's latest view rests on. */
  private Position basis(long account) {
    return latest.lastUnpublished(account).map(Positions::of).orElse(log.published());
  }

  private CompletableFuture<AccountView> afterRound(AccountQuery query) {
    return rounds
        .join()
        .thenCompose(complete -> {
          AccountView view = view(latest, query);
          if (!complete && (view == null || query.getAfterRound())) {
            throw Rounds.tooFewSites();
          }
          if (view == null) {
            throw Code.NOT_FOUND.because("there is no such organization");
          }
          return oncePermanent(view, query);
        });
  }

  private CompletableFuture<AccountView> oncePermanent(AccountView view, AccountQuery query) {
    Position basis = basis(view.getAccount().getId());
    return Futures.poll(loop, POLL, PATIENCE, () -> permanence.reaches(basis.getSequence()))
        .thenCompose(reached -> {
          if (!reached) {
            throw Code.UNAVAILABLE.because(
                "the organization is being changed, and too few sites can confirm the change");
          }
          return log.holds(basis) ? completedFuture(view) : afterRound(query);
        });
  }

  private static @Nullable AccountView view(AccountMap map, AccountQuery query) {
    Entry entry = query.hasId() ? map.account(query.getId()) : map.account(query.getSlug());
    if (entry == null) {
      return null;
    }
    return AccountView.newBuilder()
        .setAccount(entry.getAccount())
        .addAllGroups(map.groups(entry.getAccount().getId()))
        .build();
  }
}
