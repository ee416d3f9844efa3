package dev.flotilla.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import java.util.concurrent.CompletableFuture;

/** Decides the creates and deletes of databases. */
final class Databases {
  private static final int REQUEST_KEY_BYTES = 16;

  private final Term term;
  private final CatalogMap map;
  private final Sequencer sequencer;
  private final ShardChooser chooser;

  Databases(Term term, Sequencer sequencer, ShardChooser chooser) {
    this.term = term;
    this.map = term.log.map();
    this.sequencer = sequencer;
    this.chooser = chooser;
  }

  void create(Request<Database> request, CreateDatabase create) {
    String name = create.getName();
    ByteString key = requestKey("create", create.getAccount(), name, create.getIdempotencyKey());
    Entry first = key.isEmpty() ? null : map.request(key);
    if (first != null) {
      request.repeat(first, first.getDatabaseCreated());
      return;
    }
    Entry latest = map.database(create.getAccount(), name);
    if (latest != null && latest.hasDatabaseCreated()) {
      request.refuse(latest, Code.CONFLICT.because("a database named " + name + " already exists"));
      return;
    }
    if (latest != null) {
      // Until its shard has committed the delete, the old object can still answer to the name.
      CompletableFuture<Void> freed = sequencer.settling(latest);
      if (!freed.isDone()) {
        request.decideAfter(freed, () -> create(request, create));
        return;
      }
    }
    createUnderFreeName(request, create, key);
  }

  private void createUnderFreeName(
      Request<Database> request, CreateDatabase create, ByteString key) {
    Entry account = map.account(create.getAccount());
    boolean inDefault = create.getGroup().equals(CatalogMap.DEFAULT_GROUP);
    Entry group = inDefault ? null : map.group(create.getAccount(), create.getGroup());
    if (account == null) {
      request.refuse(null, Accounts.noSuchAccount());
    } else if (!inDefault && (group == null || group.hasGroupDeleted())) {
      request.refuse(group, Code.BAD_REQUEST.because("there is no group " + create.getGroup()));
    } else if (create.getOverLimit()) {
      request.refuse(null, Code.BLOCKED.because("the organization is over its storage limit"));
    } else {
      Database database =
          newDatabase(
              create,
              account.getAccount(),
              group == null
                  ? CatalogMap.defaultGroup(create.getAccount())
                  : group.getGroupCreated());
      request.carryOut(
          Entry.newBuilder()
              .setDatabaseCreated(database)
              .setShard(database.getRoute().getShard())
              .setRequestKey(key),
          database);
    }
  }

  private Database newDatabase(CreateDatabase create, Account account, Group group) {
    int shard =
        group.getLocation().isEmpty()
            ? chooser.near(create.getNearSite())
            : chooser.at(group.getLocation());
    return Database.newBuilder()
        .setRoute(
            Route.newBuilder()
                .setId(Ids.random(term.context.random()))
                .setSequence(sequencer.nextSequence())
                .setShard(shard))
        .setAccount(account.getId())
        .setName(create.getName())
        .setGroup(group.getName())
        .setGroupId(group.getId())
        .setLedgerShard(account.getLedgerShard())
        .setCreatedAtMillis(term.context.loop().wallMillis())
        .build();
  }

  void delete(Request<Database> request, DeleteDatabase delete) {
    String name = delete.getName();
    ByteString key = requestKey("delete", delete.getAccount(), name, delete.getIdempotencyKey());
    Entry first = key.isEmpty() ? null : map.request(key);
    if (first != null) {
      request.repeat(first, first.getDatabaseDeleted());
      return;
    }
    Entry latest = map.database(delete.getAccount(), name);
    if (latest == null || latest.hasDatabaseDeleted()) {
      request.refuse(latest, Code.NOT_FOUND.because("there is no database named " + name));
      return;
    }
    request.carryOut(
        Entry.newBuilder()
            .setDatabaseDeleted(latest.getDatabaseCreated())
            .setShard(latest.getShard())
            .setReplaces(latest.getSequence())
            .setRequestKey(key)
            .setRetained(!key.isEmpty() || !latest.getRequestKey().isEmpty()),
        latest.getDatabaseCreated());
  }

  /** A key means something only for one verb and one name. It is empty if the caller gave none. */
  private static ByteString requestKey(String verb, long account, String name, String key) {
    if (key.isEmpty()) {
      return ByteString.EMPTY;
    }
    String scoped = verb + '/' + account + '/' + name + '/' + key;
    byte[] hash = Hashing.sha256().hashString(scoped, UTF_8).asBytes();
    return ByteString.copyFrom(hash, 0, REQUEST_KEY_BYTES);
  }
}
