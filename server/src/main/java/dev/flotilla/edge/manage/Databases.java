package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.auth.Tokens;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeletedDatabase;
import dev.flotilla.wire.move.MoveDatabase;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.shard.ObjectInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** An account's databases. */
public final class Databases {
  /** The most databases in one page of a list. */
  public static final int MAX_PAGE = 1_000;

  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  private static final Duration LEDGER_PAUSE = Duration.ofMillis(100);

  private final NodeContext context;
  private final SequencerClient sequencer;
  private final Reads reads;
  private final Locator locator;
  private final Branches branches;
  private final Tokens tokens;
  private final Quotas quotas;
  private final ShardCommits commits;

  Databases(
      NodeContext context,
      SequencerClient sequencer,
      Reads reads,
      Locator locator,
      Branches branches,
      Tokens tokens,
      Quotas quotas) {
    this.context = context;
    this.sequencer = sequencer;
    this.reads = reads;
    this.locator = locator;
    this.branches = branches;
    this.tokens = tokens;
    this.quotas = quotas;
    this.commits = new ShardCommits(context.loop(), reads.shards());
  }

  public CompletableFuture<Database> create(
      Claims.Api account, NewDatabase wanted, Deadline deadline) {
    CreateDatabase.Builder request = request(account, wanted);
    return isOverLimit(account, deadline)
        .thenApply(request::setOverLimit)
        .thenCompose(_ ->
            wanted
                .source()
                .map(source -> branch(account, request, source, deadline))
                .orElseGet(() -> order(request, deadline)))
        .thenApply(database -> {
          locator.remember(new DatabaseName(account.account(), wanted.name()), database.getRoute());
          return database;
        });
  }

  /** Every create ends here, since only its shard can say that the database is not lost. */
  private CompletableFuture<Database> order(CreateDatabase.Builder request, Deadline deadline) {
    return sequencer
        .call(ControlCalls.CREATE_DATABASE, request.setAwaitsShard(true).build(), deadline)
        .thenCompose(database -> {
          Route route = database.hasMovedTo() ? database.getMovedTo() : database.getRoute();
          return commits
              .await(route.getShard(), route.getSequence(), deadline)
              .thenApply(_ -> database.toBuilder().clearMovedTo().build());
        });
  }

  /** Fails a create for what this edge has found, unless it repeats an earlier one. */
  public CompletableFuture<Database> refuse(
      Claims.Api account, NewDatabase wanted, Failure refusal, Deadline deadline) {
    return repeatOr(refusal, request(account, wanted), deadline);
  }

  private CreateDatabase.Builder request(Claims.Api account, NewDatabase wanted) {
    DatabaseName name = new DatabaseName(account.account(), wanted.name());
    CreateDatabase.Builder request =
        CreateDatabase.newBuilder()
            .setAccount(name.account())
            .setByTenant(account.isTenant())
            .setName(name.name())
            .setGroup(wanted.group().map(Groups::checkName).orElse(account.reach().getGroup()))
            .setIdempotencyKey(checkKey(account, wanted.idempotencyKey()))
            .setLifetimeSeconds(wanted.lifetime().toSeconds())
            .setNearSite(context.self().site());
    account.narrow(request::setReach);
    if (!wanted.configuration().equals(Configuration.getDefaultInstance())) {
      request.setConfiguration(wanted.configuration());
    }
    return request;
  }

  /** An edge that has just started knows nothing yet, and asks for as long as the call allows. */
  private CompletableFuture<Boolean> isOverLimit(Claims.Api account, Deadline deadline) {
    if (deadline.untilLastSend().isZero()) {
      return failedFuture(Deadline.tooLate());
    }
    return Futures.within(
            context.loop(),
            deadline.untilLastSend(),
            quotas.isOverLimitNow(account.account(), account.ledgerShard()),
            () ->
                Code.UNAVAILABLE.because(
                    "the usage ledger did not say in time whether the organization is over its"
                        + " limit"))
        .exceptionallyCompose(thrown ->
            deadline.untilLastSend().compareTo(LEDGER_PAUSE) > 0
                ? Futures.delay(context.loop(), LEDGER_PAUSE)
                    .thenCompose(_ -> isOverLimit(account, deadline))
                : failedFuture(thrown));
  }

  private CompletableFuture<Database> branch(
      Claims.Api account,
      CreateDatabase.Builder request,
      NewDatabase.Source source,
      Deadline deadline) {
    Branches.Branch branch = branches.new Branch(account, request, source, deadline);
    return createFrom(branch.seed(), request, deadline)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return failure.redirect() instanceof Redirect.ToShard(int shard) && request.hasSeed()
              ? createFrom(branch.seedInstead(request.getSeed(), shard), request, deadline)
              : failedFuture(failure);
        });
  }

  private CompletableFuture<Database> createFrom(
      CompletableFuture<Seed> found, CreateDatabase.Builder request, Deadline deadline) {
    return found
        .handle((seed, thrown) ->
            thrown == null
                ? order(request.setSeed(seed), deadline)
                : repeatOr(Failure.of(thrown), request, deadline))
        .thenCompose(outcome -> outcome);
  }

  /** A repeat gives its first answer even if the source has gone since, or has come. */
  private CompletableFuture<Database> repeatOr(
      Failure refusal, CreateDatabase.Builder request, Deadline deadline) {
    if (request.getIdempotencyKey().isEmpty()) {
      return failedFuture(refusal);
    }
    // A code that sends one node on to another would be misread when it comes back.
    Failure plain = refusal.code().forClients().because(refusal.getMessage());
    return order(request.setRefusal(StoredRefusals.of(plain)), deadline);
  }

  /** Applies the fields that {@code change} sets. The object has them by the time of the answer. */
  public CompletableFuture<Database> change(
      Claims.Api account, String name, ChangeDatabase.Builder change, Deadline deadline) {
    DatabaseName key = new DatabaseName(account.account(), name);
    boolean forbids =
        change.getBlockWrites()
            || change.getBlockReads()
            || change.getSizeLimitBytes() > 0
            || change.getRotateTokens();
    account.narrow(change::setReach);
    return sequencer
        .call(
            ControlCalls.CHANGE_DATABASE,
            change
                .setAccount(key.account())
                .setByTenant(account.isTenant())
                .setName(key.name())
                .build(),
            deadline)
        .thenCompose(changed -> forbids ? enforce(changed, deadline) : completedFuture(changed));
  }

  /** The change has been made, so no failure here may pass for a refusal of it. */
  private CompletableFuture<Database> enforce(Database changed, Deadline deadline) {
    Route route = changed.getRoute();
    Supplier<CompletableFuture<Empty>> ask =
        () ->
            reads
                .shards()
                .call(route.getShard(), ShardCalls.ENFORCE, route, deadline.untilLastReply());
    return ask.get()
        // The call changes nothing, and a lossy link can stall for a part of the time that is left.
        .exceptionallyCompose(thrown ->
            Failure.of(thrown).code() == Code.OUTCOME_UNKNOWN
                    && deadline.untilLastReply().isPositive()
                ? ask.get()
                : CompletableFuture.failedFuture(thrown))
        .handle((_, thrown) -> {
          if (thrown != null) {
            throw Code.OUTCOME_UNKNOWN.because(
                "the change was made, but earlier writes may still be on their way, so send it"
                    + " again: "
                    + Failure.of(thrown).getMessage());
          }
          return changed;
        });
  }

  public CompletableFuture<DeletedDatabase> delete(
      Claims.Api account, String name, String idempotencyKey, Deadline deadline) {
    DatabaseName key = new DatabaseName(account.account(), name);
    DeleteDatabase.Builder request =
        DeleteDatabase.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setName(name)
            .setIdempotencyKey(checkKey(account, idempotencyKey))
            .setAwaitsShard(true);
    account.narrow(request::setReach);
    return sequencer
        .call(ControlCalls.DELETE_DATABASE, request.build(), deadline)
        .thenCompose(deleted -> onceCommitted(deleted, deadline))
        .thenApply(deleted -> {
          locator.forget(key, deleted.getDatabase().getRoute());
          return deleted;
        });
  }

  private CompletableFuture<DeletedDatabase> onceCommitted(
      DeletedDatabase deleted, Deadline deadline) {
    int shard = deleted.getDatabase().getRoute().getShard();
    return deleted.getAwaitedSequence() == 0
        ? completedFuture(deleted)
        : commits.await(shard, deleted.getAwaitedSequence(), deadline).thenApply(_ -> deleted);
  }

  /** Starts a move to another shard. The shards finish it by themselves. */
  public CompletableFuture<Database> move(
      Claims.Api account, String name, int shard, Deadline deadline) {
    return sequencer.call(MoveCalls.START, about(account, name).setShard(shard).build(), deadline);
  }

  /** The catalog's record of a database, which shows a move that is under way. */
  public CompletableFuture<Database> watchMove(Claims.Api account, String name) {
    return sequencer.read(MoveCalls.WATCH, about(account, name).build());
  }

  private static MoveDatabase.Builder about(Claims.Api account, String name) {
    DatabaseName key = new DatabaseName(account.account(), name);
    return MoveDatabase.newBuilder().setAccount(key.account()).setName(key.name());
  }

  /** The database that bears the name now, as its own object knows it. */
  public CompletableFuture<ObjectInfo> describe(Claims.Api account, String name) {
    return locator.call(
        new DatabaseName(account.account(), name),
        route ->
            reads
                .fromShard(route.getShard(), ShardCalls.DESCRIBE, route)
                .thenApply(object -> {
                  Grants.checkReach(account.reach(), object.getDatabase());
                  return object;
                }));
  }

  /** Up to {@code limit} databases whose names come after {@code afterName}, in order. */
  public CompletableFuture<DatabasePage> list(Claims.Api account, String afterName, int limit) {
    return list(account, account.reach(), "", afterName, limit);
  }

  /**
   * The same within {@code reach}, of the branches of one database unless {@code parentId} is
   * empty.
   */
  public CompletableFuture<DatabasePage> list(
      Claims.Api account, Reach reach, String parentId, String afterName, int limit) {
    if (limit < 1 || limit > MAX_PAGE) {
      throw Code.BAD_REQUEST.because("limit must be a number from 1 to " + MAX_PAGE);
    }
    ListDatabases.Builder query =
        ListDatabases.newBuilder()
            .setAccount(account.account())
            .setParentId(parentId)
            .setAfterName(afterName)
            .setLimit(limit);
    if (!Reaches.isWhole(reach)) {
      query.setReach(reach);
    }
    return reads.fromRouting(RoutingCalls.LIST, query.build());
  }

  /** Mints a token for a database that {@link #create} or {@link #describe} has given. */
  public String token(Claims.Api account, Database database, TokenTerms terms) {
    return token(account, database, terms, claims -> claims);
  }

  /** The same, for a kind of token that is made from a database token's claims. */
  public String token(
      Claims.Api account,
      Database database,
      TokenTerms terms,
      Function<Claims.ForDatabase, Claims> kind) {
    return tokens.mint(
        kind.apply(
            new Claims.ForDatabase(
                account.account(),
                account.slug(),
                database.getName(),
                database.getRoute(),
                database.getTokenGeneration(),
                terms.readOnly(),
                terms.tableRules(),
                terms.foreignKeysOff())),
        tokens.expiry(terms.lifetime(), account.powers()));
  }

  /** Gives the key as it is to be kept. */
  public static String checkKey(Claims.Api account, String key) {
    if (key.length() > MAX_IDEMPOTENCY_KEY_LENGTH) {
      throw Code.BAD_REQUEST.because(
          "Idempotency-Key must be at most " + MAX_IDEMPOTENCY_KEY_LENGTH + " characters");
    }
    return account.powers().ownKey(key);
  }
}
