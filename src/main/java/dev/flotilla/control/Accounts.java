package dev.flotilla.control;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.fleet.Role;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.UpdateAccount;
import java.util.List;

/** Decides the changes to accounts and their groups. */
final class Accounts {
  private final Term term;
  private final CatalogMap map;
  private final Sequencer sequencer;
  private final ShardChooser chooser;

  Accounts(Term term, Sequencer sequencer, ShardChooser chooser) {
    this.term = term;
    this.map = term.log.map();
    this.sequencer = sequencer;
    this.chooser = chooser;
  }

  static Failure noSuchAccount() {
    return Code.NOT_FOUND.because("there is no such organization");
  }

  void create(Request<Account> request, CreateAccount create) {
    String slug = create.getSlug();
    Entry existing = map.account(slug);
    if (existing != null) {
      request.refuse(
          existing, Code.CONFLICT.because("an organization named " + slug + " already exists"));
      return;
    }
    Account.Builder account =
        Account.newBuilder()
            .setId(sequencer.nextSequence())
            .setSlug(slug)
            .setLedgerShard(chooser.ledger());
    if (create.hasStorageLimitBytes()) {
      account.setStorageLimitBytes(create.getStorageLimitBytes());
    }
    save(request, account.build(), 0);
  }

  void update(Request<Account> request, UpdateAccount update) {
    Entry existing = map.account(update.getAccount());
    if (existing == null) {
      request.refuse(null, noSuchAccount());
      return;
    }
    Account.Builder account = existing.getAccount().toBuilder().clearStorageLimitBytes();
    if (update.hasStorageLimitBytes()) {
      account.setStorageLimitBytes(update.getStorageLimitBytes());
    }
    save(request, account.build(), existing.getSequence());
  }

  private static void save(Request<Account> request, Account account, long replaces) {
    request.carryOut(
        Entry.newBuilder()
            .setAccount(account)
            .setShard(account.getLedgerShard())
            .setReplaces(replaces),
        account);
  }

  void createGroup(Request<Group> request, Group wanted) {
    String name = wanted.getName();
    List<String> sites = term.context.topology().sitesWith(Role.HOST);
    if (!wanted.getLocation().isEmpty() && !sites.contains(wanted.getLocation())) {
      throw Code.BAD_REQUEST.because("the location must be one of " + String.join(", ", sites));
    }
    Entry latest = map.group(wanted.getAccount(), name);
    if (map.account(wanted.getAccount()) == null) {
      request.refuse(null, noSuchAccount());
    } else if (name.equals(CatalogMap.DEFAULT_GROUP)
        || (latest != null && latest.hasGroupCreated())) {
      request.refuse(latest, Code.CONFLICT.because("a group named " + name + " already exists"));
    } else {
      Group group = wanted.toBuilder().setId(Ids.random(term.context.random())).build();
      request.carryOut(Entry.newBuilder().setGroupCreated(group), group);
    }
  }

  void deleteGroup(Request<Group> request, DeleteGroup delete) {
    String name = delete.getName();
    if (name.equals(CatalogMap.DEFAULT_GROUP)) {
      throw Code.BAD_REQUEST.because("the default group cannot be deleted");
    }
    Entry latest = map.group(delete.getAccount(), name);
    if (latest == null || latest.hasGroupDeleted()) {
      request.refuse(latest, Code.NOT_FOUND.because("there is no group " + name));
    } else if (map.hasDatabases(latest.getGroupCreated())) {
      request.refuse(latest, Code.CONFLICT.because("the group " + name + " still has databases"));
    } else {
      Group group = latest.getGroupCreated();
      request.carryOut(
          Entry.newBuilder().setGroupDeleted(group).setReplaces(latest.getSequence()), group);
    }
  }
}
