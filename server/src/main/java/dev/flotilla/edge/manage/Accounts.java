package dev.flotilla.edge.manage;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.DeleteAccount;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.UsageQuery;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Accounts, which the API calls organizations. */
public final class Accounts {
  /** No account has the id 0. */
  private static final DeleteAccount DELETE_OF_NONE = DeleteAccount.getDefaultInstance();

  private final SequencerClient sequencer;
  private final Reads reads;
  private final AccountCache cache;

  Accounts(SequencerClient sequencer, Reads reads, AccountCache cache) {
    this.cache = cache;
    this.sequencer = sequencer;
    this.reads = reads;
  }

  public CompletableFuture<Account> create(
      String slug, OptionalLong storageLimitBytes, OptionalLong historySeconds, Deadline deadline) {
    return create(slug, "", storageLimitBytes, historySeconds, deadline);
  }

  /** The account's usage is counted in {@code region}, unless that is empty. */
  public CompletableFuture<Account> create(
      String slug,
      String region,
      OptionalLong storageLimitBytes,
      OptionalLong historySeconds,
      Deadline deadline) {
    CreateAccount.Builder request =
        CreateAccount.newBuilder().setSlug(Names.check("slug", slug)).setRegion(region);
    if (slug.startsWith("-") || slug.contains("--")) {
      throw Code.BAD_REQUEST.because(
          "slug must not start with a dash or have two in a row, which host names use as a"
              + " separator");
    }
    storageLimitBytes.ifPresent(request::setStorageLimitBytes);
    historySeconds.ifPresent(request::setHistorySeconds);
    return sequencer.call(ControlCalls.CREATE_ACCOUNT, request.build(), deadline);
  }

  public CompletableFuture<Account> update(UpdateAccount change, Deadline deadline) {
    return sequencer.call(ControlCalls.UPDATE_ACCOUNT, change, deadline);
  }

  /** The account's tokens fail here at once, and on other edges within a few seconds. */
  public CompletableFuture<Account> delete(Claims.Api account, boolean force, Deadline deadline) {
    DeleteAccount request =
        DeleteAccount.newBuilder().setAccount(account.account()).setForce(force).build();
    return sequencer
        .call(ControlCalls.DELETE_ACCOUNT, request, deadline)
        .thenApply(closed -> {
          cache.learn(closed);
          return closed;
        });
  }

  /** The account with every acknowledged change. */
  public CompletableFuture<Account> get(String slug) {
    AccountQuery query =
        AccountQuery.newBuilder().setSlug(Names.check("slug", slug)).setAfterRound(true).build();
    return reads.fromRouting(RoutingCalls.ACCOUNT, query).thenApply(AccountView::getAccount);
  }

  /** The same for a token's account, and never for a later one that has taken its slug. */
  public CompletableFuture<Account> get(Claims.Api account) {
    return get(account.slug())
        .thenApply(found -> {
          if (found.getId() != account.account()) {
            throw Code.UNAUTHORIZED.because("the token's organization has been deleted");
          }
          return found;
        });
  }

  /**
   * The account that has a slug now. A replica that is behind could name a deleted one, so this too
   * needs a round.
   */
  public CompletableFuture<Claims.Api> identify(String slug) {
    return get(slug).thenApply(Accounts::claims);
  }

  /**
   * The same for a call that removes something. To one who repeats that, "not found" says that the
   * first has held, so the sequencer must say it: it does so only once the backup agrees.
   */
  public CompletableFuture<Claims.Api> identifyForRemoval(String slug, Deadline deadline) {
    return identify(slug)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          if (failure.code() != Code.NOT_FOUND) {
            throw failure;
          }
          return sequencer
              .call(ControlCalls.DELETE_ACCOUNT, DELETE_OF_NONE, deadline)
              .handle((_, refusal) -> {
                throw refusal == null || Failure.of(refusal).code() == Code.NOT_FOUND
                    ? failure
                    : Failure.of(refusal);
              });
        });
  }

  public CompletableFuture<Usage> usage(Claims.Api account) {
    UsageQuery query =
        UsageQuery.newBuilder()
            .setLedgerShard(account.ledgerShard())
            .setAccount(account.account())
            .build();
    return reads.fromShard(account.ledgerShard(), LedgerCalls.USAGE, query);
  }

  static Claims.Api claims(Account account) {
    return Claims.Api.ofOperator(account.getId(), account.getSlug(), account.getLedgerShard());
  }
}
