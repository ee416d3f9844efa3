package dev.flotilla.control.commands;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.Changes;
import dev.flotilla.control.sequencer.Admission;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.DeleteAccount;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.DeletedDatabase;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Deletes accounts. One entry closes an account and revokes its API tokens. Its databases and
 * groups are then deleted as a caller would delete them, and a last entry frees its slug. All
 * progress is in the catalog, so a new sequencer goes on from there.
 */
public final class AccountDeletions {
  /** With the pause, this keeps a large account from crowding out other changes. */
  private static final int PAGE_DATABASES = 100;

  private static final Duration PAGE_PAUSE = Duration.ofMillis(50);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private final Epoch epoch;
  private final CatalogMap map;
  private final Sequencer sequencer;
  private final Admission admission;
  private final AccountCommands accounts;
  private final DatabaseCommands databases;
  private final Set<Long> underWay = new HashSet<>();
  private BiConsumer<String, Database> onDeleted = (_, _) -> {};

  public AccountDeletions(
      Epoch epoch,
      Sequencer sequencer,
      Admission admission,
      AccountCommands accounts,
      DatabaseCommands databases) {
    this.epoch = epoch;
    this.map = epoch.log.map();
    this.sequencer = sequencer;
    this.admission = admission;
    this.accounts = accounts;
    this.databases = databases;
  }

  /**
   * Takes up the deletions that earlier sequencers began. The listener hears of each database, with
   * its slug.
   */
  public void resume(BiConsumer<String, Database> listener) {
    onDeleted = listener;
    epoch.after(
        map.accountsBeingDeleted(),
        entries -> entries.forEach(entry -> empty(entry.getAccount().getId())));
  }

  public void begin(AdmittedCall<Account> request, DeleteAccount delete) {
    long id = delete.getAccount();
    Entry latest = map.accounts().account(id);
    if (latest == null || latest.getAccount().getState() == AccountState.DELETED) {
      request.refuse(latest, AccountCommands.noSuchAccount());
    } else if (latest.getAccount().getState() == AccountState.DELETING) {
      request.onceSettled(latest, () -> request.answer().complete(latest.getAccount()));
    } else if (!delete.getForce() && map.hasDatabases(id)) {
      request.refuse(
          latest,
          Code.CONFLICT.because(
              "the organization still has databases; delete them first, or use force to delete them"
                  + " with it"));
    } else {
      Account.Builder closed =
          latest.getAccount().toBuilder().setState(AccountState.DELETING).clearLimits();
      // An edge that has seen this list takes every token for revoked, and no earlier list for
      // later.
      closed.getApiTokensBuilder().clearLive().setMinted(closed.getApiTokens().getMinted() + 1);
      AccountCommands.save(request, closed.build(), latest);
      databases.onAccountGoing(id);
      empty(id);
    }
  }

  private void empty(long account) {
    if (underWay.add(account)) {
      epoch.after(sequencer.settling(entryOf(account)), _ -> deleteAfter(account, ""));
    }
  }

  private void deleteAfter(long account, String name) {
    epoch.after(
        map.databases(account, name, _ -> true, PAGE_DATABASES),
        page -> {
          if (page.isEmpty()) {
            finish(account);
            return;
          }
          var deletes =
              page.stream()
                  .filter(Changes::isLiveDatabase)
                  .map(Changes::database)
                  .map(this::delete)
                  .toList();
          String last = Changes.database(page.getLast()).getName();
          epoch.after(
              Futures.all(deletes), _ -> epoch.after(PAGE_PAUSE, () -> deleteAfter(account, last)));
        });
  }

  private CompletableFuture<Void> delete(Database database) {
    DeleteDatabase delete =
        DeleteDatabase.newBuilder()
            .setAccount(database.getAccount())
            .setName(database.getName())
            .setDespiteProtection(true)
            .build();
    String slug = entryOf(database.getAccount()).getAccount().getSlug();
    return this.<DeletedDatabase>attempt(
            database.getAccount(), request -> databases.delete(request, delete))
        .thenAccept(isDeleted -> {
          if (isDeleted) {
            onDeleted.accept(slug, database);
          }
        });
  }

  private CompletableFuture<Boolean> delete(Group group) {
    DeleteGroup delete =
        DeleteGroup.newBuilder().setAccount(group.getAccount()).setName(group.getName()).build();
    return this.<Group>attempt(
        group.getAccount(), request -> accounts.deleteGroup(request, delete));
  }

  /** Whatever has been refused is tried again in another pass. */
  private void finish(long account) {
    var deletes =
        map.accounts().groups(account).stream()
            .skip(1)
            .limit(PAGE_DATABASES)
            .map(this::delete)
            .toList();
    epoch.after(
        Futures.all(deletes),
        _ ->
            epoch.after(
                freeSlugIfEmpty(account),
                _ -> {
                  if (entryOf(account).getAccount().getState() == AccountState.DELETED) {
                    underWay.remove(account);
                  } else {
                    epoch.after(RETRY_PAUSE, () -> deleteAfter(account, ""));
                  }
                }));
  }

  private CompletableFuture<Boolean> freeSlugIfEmpty(long account) {
    // The last entry ends the suspension, and a database answers until its shard has its delete.
    if (map.hasName(account, it -> Changes.isLiveDatabase(it) || !sequencer.settling(it).isDone())
        || map.accounts().groups(account).size() > 1) {
      return completedFuture(false);
    }
    Entry latest = entryOf(account);
    Account deleted =
        latest.getAccount().toBuilder()
            .setState(AccountState.DELETED)
            .clearStorageLimitBytes()
            .build();
    return this.<Account>attempt(account, request -> accounts.bury(request, deleted, latest));
  }

  private Entry entryOf(long account) {
    return requireNonNull(map.accounts().account(account));
  }

  /** The attempt never fails, but says whether the change is known to have been made. */
  private <A> CompletableFuture<Boolean> attempt(long account, Consumer<AdmittedCall<A>> decision) {
    return completedFuture(account)
        .thenCompose(_ -> admission.admit(account, Validity.UNLIMITED, decision))
        .handle((_, thrown) -> thrown == null);
  }
}
