package dev.flotilla.control.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.CatalogMap.Call;
import dev.flotilla.catalog.CatalogMap.Precedents;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Generations;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.control.placement.ShardChooser;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Ids;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Expiry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.ReadRegions;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeletedDatabase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides the creates, changes and deletes of databases. */
public final class DatabaseCommands {
  private static final int REQUEST_KEY_BYTES = 16;
  private static final int CACHED_ACCOUNTS = 100_000;

  /** Each takes two reads on the loop. */
  private static final int SEARCHED_PREDECESSORS = 100;

  private final Epoch epoch;
  private final CatalogMap map;
  private final Sequencer sequencer;
  private final ShardChooser chooser;
  private final MoveCommands moves;
  private final BirthClock births;
  private final KeptRefusals refusals;
  private final Suspensions suspensions;
  private final OutpostClosing outposts;
  private final NameReads reads;

  /** By account. An account keeps its ledger shard, so only its deletion makes one stale. */
  private final Cache<Long, @Nullable Integer> ledgerShards =
      Caches.bounded(CACHED_ACCOUNTS).build();

  public DatabaseCommands(
      Epoch epoch,
      Sequencer sequencer,
      ShardChooser chooser,
      MoveCommands moves,
      BirthClock births,
      Suspensions suspensions) {
    this.suspensions = suspensions;
    this.births = births;
    this.epoch = epoch;
    this.map = epoch.log.map();
    this.sequencer = sequencer;
    this.chooser = chooser;
    this.moves = moves;
    this.reads = new NameReads(epoch);
    this.outposts = new OutpostClosing(sequencer.shardFeeder().client());
    this.refusals = new KeptRefusals(map, sequencer);
  }

  public void create(AdmittedCall<Database> request, CreateDatabase create) {
    Call call = new Call(create.getAccount(), create.getName(), keyOf(create));
    reads.decide(request, call, known -> create(request, create, call.requestKey(), known));
  }

  private void create(
      AdmittedCall<Database> request, CreateDatabase create, ByteString key, Precedents known) {
    String name = create.getName();
    Entry first = known.first();
    Entry latest = known.latest();
    CompletableFuture<Void> settled =
        latest == null ? completedFuture(null) : sequencer.settling(latest);
    CompletableFuture<Void> clock = births.settling();
    Entry suspension = suspensions.barring(create.getAccount(), create.getByTenant());
    if (first != null && first.hasRefusal()) {
      refusals.repeat(request, first);
    } else if (first != null && !first.getUnborn()) {
      answerOnceBorn(request, first, withPresentRoute(first.getDatabaseCreated(), latest));
    } else if (suspension != null) {
      refuse(request, create, suspension, Suspensions.verdict());
    } else if (!settled.isDone()) {
      // Until then a deleted object can still answer to the name, and a new one may yet be unborn.
      request.decideAfter(settled, () -> create(request, create));
    } else if (create.hasRefusal()) {
      refuse(request, create, null, StoredRefusals.failure(create.getRefusal()));
    } else if (latest != null && Changes.isLiveDatabase(latest)) {
      refuse(
          request,
          create,
          null,
          Code.CONFLICT.because("a database named " + name + " already exists"));
    } else if (!clock.isDone()) {
      request.decideAfter(clock, () -> create(request, create));
    } else {
      createUnderFreeName(request, create.hasSeed() ? followingSource(create) : create, key);
    }
  }

  private void refuse(
      AdmittedCall<Database> request,
      CreateDatabase create,
      @Nullable Entry basis,
      Failure verdict) {
    refusals.refuse(request, keyOf(create), basis, verdict, () -> create(request, create));
  }

  private CreateDatabase followingSource(CreateDatabase branch) {
    return branch.toBuilder()
        .setSeed(moves.followed(branch.getAccount(), branch.getSeed()))
        .build();
  }

  private void createUnderFreeName(
      AdmittedCall<Database> request, CreateDatabase create, ByteString key) {
    Integer ledgerShard = ledgerShards.get(create.getAccount(), this::ledgerShardOf);
    String groupName = create.getGroup().isEmpty() ? unnamedGroup(create) : create.getGroup();
    Group group = group(create.getAccount(), groupName);
    if (ledgerShard == null) {
      request.refuse(map.accounts().account(create.getAccount()), AccountCommands.noSuchAccount());
    } else if (group == null || !Reaches.admits(create.getReach(), group)) {
      refuse(
          request,
          create,
          map.accounts().groupEntry(create.getAccount(), groupName),
          Code.BAD_REQUEST.because("there is no group " + groupName));
    } else if (create.getOverLimit()) {
      refuse(
          request,
          create,
          null,
          Code.BLOCKED.because("the organization is over its storage limit"));
    } else {
      Database database = newDatabase(create, ledgerShard, group);
      int shard = database.getRoute().getShard();
      Entry entry =
          request.append(
              Entry.newBuilder().setDatabaseCreated(database).setShard(shard).setRequestKey(key));
      answerOnceBorn(request, entry, database);
      if (create.getAwaitsShard() && !database.hasSeed()) {
        request.tellOncePublished(entry, database);
      }
    }
  }

  /**
   * A branch stays where its source is pinned. A source's group that has just been deleted may have
   * been pinned, so that branch is refused.
   */
  private String unnamedGroup(CreateDatabase create) {
    if (create.getSourceGroup().isEmpty()) {
      return AccountMap.DEFAULT_GROUP;
    }
    Group sources = group(create.getAccount(), create.getSourceGroup());
    return sources != null && sources.getLocation().isEmpty()
        ? AccountMap.DEFAULT_GROUP
        : create.getSourceGroup();
  }

  /** Nothing that a database takes from the default group ever changes, so it needs no read. */
  private @Nullable Group group(long account, String name) {
    return name.equals(AccountMap.DEFAULT_GROUP)
        ? Group.newBuilder().setName(name).build()
        : map.accounts().group(account, name);
  }

  private @Nullable Integer ledgerShardOf(long account) {
    Entry entry = map.accounts().account(account);
    return entry == null || AccountMap.isGoing(entry.getAccount())
        ? null
        : entry.getAccount().getLedgerShard();
  }

  void onAccountGoing(long account) {
    ledgerShards.invalidate(account);
    suspensions.onChanged(account);
  }

  private Database newDatabase(CreateDatabase create, int ledgerShard, Group group) {
    Database.Builder database =
        Database.newBuilder()
            .setAccount(create.getAccount())
            .setName(create.getName())
            .setGroup(group.getName())
            .setGroupId(group.getId())
            .setLedgerShard(ledgerShard)
            .setCreatedAtMillis(births.millis());
    if (create.hasSeed()) {
      database.setSeed(create.getSeed());
      if (group.getName().equals(create.getSourceGroup())) {
        database.getSeedBuilder().setParentInGroup(true);
      }
      long seedMillis = create.getSeed().getRevision().getTimeMillis();
      if (seedMillis > database.getCreatedAtMillis()) {
        database.getSeedBuilder().setHistoryFromMillis(seedMillis);
      }
    }
    if (create.getLifetimeSeconds() != 0) {
      database.setExpiry(expiryAfter(create.getLifetimeSeconds()));
    }
    if (create.hasConfiguration()) {
      database.setConfiguration(create.getConfiguration());
    }
    return database
        .setRoute(
            Route.newBuilder()
                .setId(Ids.random(epoch.context.random()))
                .setSequence(sequencer.nextSequence())
                .setShard(chooser.forDatabase(create, group)))
        .build();
  }

  /** The edge asks the shard that has the database now whether it is lost. */
  private static Database withPresentRoute(Database made, @Nullable Entry latest) {
    Route present =
        latest != null && Changes.isLiveDatabase(latest)
            ? Changes.database(latest).getRoute()
            : made.getRoute();
    return present.getId().equals(made.getRoute().getId()) && !present.equals(made.getRoute())
        ? made.toBuilder().setMovedTo(present).build()
        : made;
  }

  private void answerOnceBorn(AdmittedCall<Database> request, Entry create, Database database) {
    request.onceSettled(
        create,
        () -> {
          Entry latest =
              database.hasSeed() ? map.database(database.getAccount(), database.getName()) : null;
          if (latest != null && latest.getUnborn() && isAbout(latest, database)) {
            request.refuse(
                latest,
                Code.UNAVAILABLE.because("the branch's source went away before it was made"));
          } else {
            request.answer().complete(database);
          }
        });
  }

  /** Nothing else is decided about a branch until its shard has said whether it could make it. */
  private boolean mayBeUnborn(Entry latest) {
    return latest.getDatabaseCreated().hasSeed() && !sequencer.settling(latest).isDone();
  }

  /** Frees the name and the idempotency key of a branch that its shard could not make. */
  public void deleteUnborn(Database database) {
    Entry latest = map.database(database.getAccount(), database.getName());
    if (latest != null && Changes.isLiveDatabase(latest) && isAbout(latest, database)) {
      sequencer.append(deleting(latest, createOf(latest).getRequestKey()).setUnborn(true));
    }
  }

  public void delete(AdmittedCall<DeletedDatabase> request, DeleteDatabase delete) {
    delete(request, delete, /* hasClosedOutposts= */ false);
  }

  private void delete(
      AdmittedCall<DeletedDatabase> request, DeleteDatabase delete, boolean hasClosedOutposts) {
    String name = delete.getName();
    ByteString key = requestKey("delete", delete.getAccount(), name, delete.getIdempotencyKey());
    reads.decide(
        request,
        new Call(delete.getAccount(), name, key),
        known -> delete(request, delete, hasClosedOutposts, key, known));
  }

  private void delete(
      AdmittedCall<DeletedDatabase> request,
      DeleteDatabase delete,
      boolean hasClosedOutposts,
      ByteString key,
      Precedents known) {
    String name = delete.getName();
    Entry first = known.first();
    Entry latest = known.latest();
    Entry suspension = suspensions.barring(delete.getAccount(), delete.getByTenant());
    Entry basis = suspension == null ? latest : suspension;
    Consumer<Failure> refuse =
        verdict -> refusals.refuse(request, key, basis, verdict, () -> delete(request, delete));
    if (first != null && first.hasRefusal()) {
      refusals.repeat(request, first);
    } else if (first != null) {
      DeletedDatabase replayed =
          DeletedDatabase.newBuilder()
              .setDatabase(first.getDatabaseDeleted())
              .setReplayed(true)
              .build();
      request.onceSettled(first, () -> request.answer().complete(replayed));
    } else if (suspension != null) {
      refuse.accept(Suspensions.verdict());
    } else if (repeatsInEarlierAccount(delete)) {
      refuse.accept(
          Code.CONFLICT.because(
              "this Idempotency-Key was used in an earlier organization of this name, which has"
                  + " been deleted"));
    } else if (latest == null || !isLiveWithin(delete.getReach(), latest)) {
      refuse.accept(noSuchDatabase(name));
    } else if (mayBeUnborn(latest)) {
      request.decideAfter(sequencer.settling(latest), () -> delete(request, delete));
    } else if (delete.getOnlyIfExpired() && !hasExpired(Changes.database(latest))) {
      refuse.accept(Code.CONFLICT.because(name + " has not expired"));
    } else if (Changes.database(latest).getConfiguration().getDeleteProtection()
        && !delete.getDespiteProtection()) {
      refuse.accept(Code.FORBIDDEN.because(name + " has delete protection on"));
    } else if (MoveCommands.isOpen(latest)) {
      request.decideAfter(moves.end(latest, "it was being deleted"), () -> delete(request, delete));
    } else if (!hasClosedOutposts && outposts.isDueFor(Changes.database(latest))) {
      request.decideAfter(
          outposts.close(Changes.database(latest)),
          () -> delete(request, delete, /* hasClosedOutposts= */ true));
    } else {
      Entry entry = request.append(deleting(latest, key));
      DeletedDatabase deleted =
          DeletedDatabase.newBuilder().setDatabase(Changes.database(latest)).build();
      request.onceSettled(entry, () -> request.answer().complete(deleted));
      if (delete.getAwaitsShard()) {
        request.tellOncePublished(
            entry, deleted.toBuilder().setAwaitedSequence(entry.getSequence()).build());
      }
    }
  }

  /**
   * The operator names an account only by its slug, which may have passed on since the first try.
   */
  private boolean repeatsInEarlierAccount(DeleteDatabase delete) {
    if (delete.getByTenant() || delete.getIdempotencyKey().isEmpty()) {
      return false;
    }
    return map.accounts()
        .predecessors(delete.getAccount())
        .limit(SEARCHED_PREDECESSORS)
        .anyMatch(earlier ->
            map.request(requestKey("delete", earlier, delete.getName(), delete.getIdempotencyKey()))
                != null);
  }

  private Entry.Builder deleting(Entry latest, ByteString key) {
    Entry create = createOf(latest);
    return succeeding(latest)
        .addReplaces(create.getSequence())
        .setDatabaseDeleted(Changes.database(latest))
        .setShard(latest.getShard())
        .setRequestKey(key)
        .setRetained(latest.getRetained() || !key.isEmpty() || !create.getRequestKey().isEmpty());
  }

  /**
   * The start of a live database's next entry. It replaces only an earlier change, because a replay
   * counts the others. It must not be trimmed before the earlier entries that are kept for a day.
   */
  static Entry.Builder succeeding(Entry latest) {
    return Sequencer.replacing(latest.hasDatabaseChanged() ? latest : null)
        .setRetained(latest.getRetained());
  }

  public void change(AdmittedCall<Database> request, ChangeDatabase change) {
    change(request, change, /* hasClosedOutposts= */ false);
  }

  private void change(
      AdmittedCall<Database> request, ChangeDatabase change, boolean hasClosedOutposts) {
    if (suspensions.refuses(request, change.getAccount(), change.getByTenant())) {
      return;
    }
    Entry latest = map.database(change.getAccount(), change.getName());
    if (latest == null || !isLiveWithin(change.getReach(), latest)) {
      request.refuse(latest, noSuchDatabase(change.getName()));
    } else if (mayBeUnborn(latest)) {
      request.decideAfter(sequencer.settling(latest), () -> change(request, change));
    } else if (change.getLifetimeSeconds() != 0 && !births.settling().isDone()) {
      request.decideAfter(births.settling(), () -> change(request, change));
    } else {
      checkReadRegions(Changes.database(latest), change.getReadRegions());
      carryOut(request, change, latest, hasClosedOutposts);
    }
  }

  private void carryOut(
      AdmittedCall<Database> request,
      ChangeDatabase change,
      Entry latest,
      boolean hasClosedOutposts) {
    if (MoveCommands.isOpen(latest)) {
      request.decideAfter(
          moves.end(latest, "its configuration or tokens were changed"),
          () -> change(request, change));
    } else if (!hasClosedOutposts && outposts.isDueFor(Changes.database(latest))) {
      request.decideAfter(
          outposts.close(Changes.database(latest)),
          () -> change(request, change, /* hasClosedOutposts= */ true));
    } else {
      Database changed = changed(Changes.database(latest), change);
      request.carryOut(
          succeeding(latest).setDatabaseChanged(changed).setShard(latest.getShard()), changed);
    }
  }

  private void checkReadRegions(Database database, ReadRegions wanted) {
    Group group = group(database.getAccount(), database.getGroup());
    ReadRegionRules.check(
        epoch.context.topology(), group == null ? "" : group.getLocation(), wanted);
  }

  private Expiry expiryAfter(long seconds) {
    long millis = Duration.ofSeconds(seconds).toMillis();
    return seconds == 0
        ? Expiry.getDefaultInstance()
        : Expiry.newBuilder()
            .setAtMillis(births.millis() + millis)
            .setClockMillis(sequencer.clockMillis() + millis)
            .build();
  }

  /** Delete protection holds an expiry off too. */
  boolean hasExpired(Database database) {
    Expiry expiry = database.getExpiry();
    return expiry.getAtMillis() != 0
        && expiry.getAtMillis() <= births.millis()
        && expiry.getClockMillis() <= sequencer.clockMillis()
        && !database.getConfiguration().getDeleteProtection();
  }

  private Database changed(Database before, ChangeDatabase change) {
    Configuration.Builder configuration = before.getConfiguration().toBuilder();
    if (change.hasSizeLimitBytes()) {
      configuration.setSizeLimitBytes(change.getSizeLimitBytes());
    }
    if (change.hasBlockReads()) {
      configuration.setBlockReads(change.getBlockReads());
    }
    if (change.hasBlockWrites()) {
      configuration.setBlockWrites(change.getBlockWrites());
    }
    if (change.hasAcceptPushes()) {
      configuration.setAcceptPushes(change.getAcceptPushes());
    }
    if (change.hasDeleteProtection()) {
      configuration.setDeleteProtection(change.getDeleteProtection());
    }
    LimitChanges.apply(change.getLimits(), configuration.getLimits())
        .ifPresentOrElse(configuration::setLimits, configuration::clearLimits);
    if (change.hasReadRegions()) {
      configuration.setReadRegions(change.getReadRegions());
    }
    Database.Builder after = before.toBuilder();
    if (change.hasLifetimeSeconds() && (before.hasExpiry() || change.getLifetimeSeconds() != 0)) {
      after.setExpiry(expiryAfter(change.getLifetimeSeconds()));
    }
    if (change.getRotateTokens()) {
      after.setTokenGeneration(
          Generations.after(before.getTokenGeneration(), sequencer.nextSequence()));
    }
    return after.setConfiguration(configuration).build();
  }

  /** The entry that brought a database to its shard. */
  private Entry createOf(Entry live) {
    return live.hasDatabaseCreated()
        ? live
        : requireNonNull(epoch.log.entry(Changes.database(live).getRoute().getSequence()));
  }

  private static boolean isLiveWithin(Reach reach, Entry latest) {
    return !latest.hasDatabaseDeleted() && Reaches.covers(reach, Changes.database(latest));
  }

  private static boolean isAbout(Entry entry, Database database) {
    return Changes.database(entry).getRoute().equals(database.getRoute());
  }

  static Failure noSuchDatabase(String name) {
    return Code.NOT_FOUND.because("there is no database named " + name);
  }

  private static ByteString keyOf(CreateDatabase create) {
    return requestKey("create", create.getAccount(), create.getName(), create.getIdempotencyKey());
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
