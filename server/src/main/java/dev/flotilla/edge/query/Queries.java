package dev.flotilla.edge.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.edge.http.Service.Client;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes pipelines to their databases. Nothing here calls the central region. */
public final class Queries {

  /**
   * The client of one request.
   *
   * @param idempotencyKey empty if it gave none
   * @param waits false once it has hung up, so that a write that is still queued may be dropped
   * @param endsWithEdge whether the edge keeps its batons, so that no other edge can go on
   */
  public record Caller(
      String idempotencyKey,
      BooleanSupplier waits,
      HangUpCheck hangUpCheck,
      OptionalLong arrivedNanos,
      boolean endsWithEdge)
      implements Client {
    public Caller(String idempotencyKey, BooleanSupplier waits) {
      this(
          idempotencyKey, waits, HangUpCheck.NONE, OptionalLong.empty(), /* endsWithEdge= */ false);
    }

    /** Call it on the client's loop, as its request is read. */
    public static Caller overHttp(String idempotencyKey, Client client) {
      return new Caller(
          idempotencyKey,
          client::isAwaited,
          client.hangUpCheck(),
          idempotencyKey.isEmpty() ? OptionalLong.empty() : client.arrivedNanos(),
          /* endsWithEdge= */ false);
    }

    public static Caller onWebSocket(BooleanSupplier isOpen) {
      return onWebSocket(isOpen, HangUpCheck.NONE);
    }

    public static Caller onWebSocket(BooleanSupplier isOpen, HangUpCheck check) {
      return new Caller("", isOpen, check, OptionalLong.empty(), /* endsWithEdge= */ true);
    }

    public Caller withKey(String key) {
      return new Caller(key, waits, hangUpCheck, arrivedNanos, endsWithEdge);
    }

    @Override
    public boolean isAwaited() {
      return waits.getAsBoolean();
    }
  }

  /** An encoded answer, the database that gave it, and the node that ran the query. */
  public record Result(Route database, String servedBy, Buffer answer) {
    public String databaseId() {
      return database.getId();
    }
  }

  /** For what an edge sends of its own accord. */
  public static final Caller THE_EDGE = new Caller("", () -> true);

  private static final PipelineRequest CLOSE =
      PipelineRequest.newBuilder()
          .addRequests(StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()))
          .build();

  /** This timeout outlasts a failover. */
  private static final Duration RECHECK_TIMEOUT = Duration.ofSeconds(30);

  public final Deliveries deliveries;
  private final Tokens tokens;
  private final Locator locator;
  private final AccountCache accounts;
  private final Quotas quotas;

  public Queries(
      NodeContext context,
      ShardClient shards,
      QueryPort port,
      Tokens tokens,
      Locator locator,
      AccountCache accounts,
      Quotas quotas) {
    this.quotas = quotas;
    this.tokens = tokens;
    this.locator = locator;
    this.accounts = accounts;
    this.deliveries = new Deliveries(context, shards, port, this::checkToken);
  }

  /** A pipeline that only closes its stream. */
  public static Buffer closeRequest() {
    return Buffer.of(CLOSE);
  }

  static boolean isClose(Buffer requests) {
    return requests.size() == CLOSE.getSerializedSize()
        && requests.toByteString().equals(CLOSE.toByteString());
  }

  /**
   * Throws a failure unless {@code token} may query the database at {@code address}. Any thread may
   * call it.
   */
  public Access authorize(String token, Address address) {
    Tokens.Verified verified = tokens.open(token);
    return access(verified, verified.claims(), address);
  }

  /**
   * The same for a call that also takes a user token or an app key. Only the edge may choose the
   * SQL that it runs with their access.
   *
   * @param rules gives the rights that such a token has in this call
   */
  public Access authorize(
      String token, Address address, Function<Claims.ForEndUser, TableRules> rules) {
    Tokens.Verified verified = tokens.open(token);
    Claims claims =
        verified.claims() instanceof Claims.ForEndUser user
            ? user.database().limitedTo(rules.apply(user))
            : verified.claims();
    return access(verified, claims, address);
  }

  private Access access(Tokens.Verified verified, Claims claims, Address address) {
    if (!address.slug().isEmpty() && !address.slug().equals(claims.slug())) {
      throw Code.FORBIDDEN.because("the token belongs to another organization");
    }
    Grant.Builder grant = Grant.newBuilder().setAccount(claims.account());
    return switch (claims) {
      case Claims.ForDatabase database -> {
        if (!address.name().isEmpty() && !address.name().equals(database.name())) {
          throw Code.FORBIDDEN.because("the token belongs to another database");
        }
        Access access =
            new Access(
                new DatabaseName(claims.account(), database.name()),
                limit(grant, database.readOnly(), database.tableRules())
                    .setForeignKeysOff(database.foreignKeysOff())
                    .setTokenGeneration(database.generation())
                    .build(),
                database.route(),
                0,
                verified);
        access.lastRoute = locator.latest(access.name(), database.route());
        yield access;
      }
      case Claims.ForGroup group -> {
        if (address.name().isEmpty()) {
          throw Code.BAD_REQUEST.because(
              "the URL names no database: with a group token it must be /db/%s/NAME/, with the final slash"
                  .formatted(claims.slug()));
        }
        limit(grant, group.readOnly(), group.tableRules())
            .setForeignKeysOff(group.foreignKeysOff())
            .setGroup(group.group())
            .setGroupId(group.groupId());
        yield new Access(
            new DatabaseName(claims.account(), address.name()),
            grant.build(),
            null,
            group.generation(),
            verified);
      }
      case Claims.ForEndUser _ ->
          throw Code.FORBIDDEN.because(
              "a user token or an app key can only call stored operations");
      case Claims.Api _ ->
          throw Code.FORBIDDEN.because(
              "an API token cannot run SQL: use it to mint a database or group token");
    };
  }

  /** Rules that grant nothing but reads also keep their token from taking the write lock. */
  private static Grant.Builder limit(
      Grant.Builder grant, boolean readOnly, @Nullable TableRules rules) {
    if (rules == null) {
      return grant.setReadOnly(readOnly);
    }
    int actions = rules.getOnTableMap().values().stream().reduce(rules.getOnAll(), (a, b) -> a | b);
    return grant.setTableRules(rules).setReadOnly(readOnly || actions == TableAction.DATA_READ.bit);
  }

  /**
   * Runs {@code requests} on the stream of {@code baton}, or on a new one if that is empty. If a
   * pipeline with the caller's key has written, gives its answer again.
   */
  public CompletableFuture<Result> run(
      Access access, String baton, Buffer requests, Caller caller) {
    Loop loop = deliveries.context.loop();
    FutureAnswer answer = new FutureAnswer(loop);
    RoutedQuery query = new RoutedQuery(this, answer, loop, caller.endsWithEdge());
    query.prepare(caller, access, baton, requests, caller.idempotencyKey());
    query.submit(loop.nanoTime());
    return answer.result;
  }

  /**
   * Where a query can go with no waiting: the last route, unless its account is refused or the
   * token may have been revoked with its group's. Any thread may ask.
   */
  public @Nullable Route readyRoute(Access access) {
    if (refusalOfAccount(access) != null) {
      return null;
    }
    if (!access.grant().hasGroup()) {
      return access.lastRoute;
    }
    Group group = accounts.freshGroup(access.grant().getAccount(), access.grant().getGroup());
    return group == null || isRotated(access, group) ? null : access.lastRoute;
  }

  /** A {@link #revocation} that is known with no call. Any thread may ask. */
  boolean isRevoked(Access access) {
    Grant grant = access.grant();
    Group group =
        grant.hasGroup() ? accounts.freshGroup(grant.getAccount(), grant.getGroup()) : null;
    return access.hasExpired()
        || refusalOfAccount(access) != null
        || (group != null && isRotated(access, group));
  }

  /** Whether it is known with no call that a token is good. Any thread may ask. */
  public boolean isVouchedFor(Access access) {
    return !access.hasExpired() && readyRoute(access) != null;
  }

  /** Takes a call to the object that {@code access} leads to. See {@link Locator#call}. */
  public <T> CompletableFuture<T> onObject(
      Access access, Function<Route, CompletableFuture<T>> attempt) {
    return checkToken(access)
        .thenCompose(_ -> locate(access, attempt))
        .thenApply(answer -> {
          if (answer instanceof MessageLite message) {
            deliveries
                .context
                .memoryGuard()
                .noteReceived(access.tenant(), message.getSerializedSize());
          }
          return answer;
        });
  }

  /** The same, for each of a transfer's calls. */
  public Whereabouts whereabouts(Access pinned) {
    return new Whereabouts() {
      @Override
      public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
        return onObject(pinned, attempt);
      }
    };
  }

  /** For an answer that is handed out over time. It fails if a query would now be turned away. */
  public CompletableFuture<Void> recheck(Access access) {
    return describe(access).thenAccept(_ -> {});
  }

  CompletableFuture<ObjectInfo> describe(Access access) {
    return onObject(
            access,
            route ->
                deliveries.shards.call(
                    route.getShard(), ShardCalls.DESCRIBE, route, RECHECK_TIMEOUT))
        .thenApply(object -> {
          Grants.checkRead(access.grant(), object.getDatabase());
          return object;
        });
  }

  /** For a query that waits. Null unless it is known that its token would now be refused. */
  @Nullable Failure revocation(Access access) {
    return revocationIn(checkToken(access));
  }

  static @Nullable Failure revocationIn(CompletableFuture<Void> check) {
    Failure failure = check.isCompletedExceptionally() ? Failure.of(check.exceptionNow()) : null;
    return failure != null
            && (failure.code() == Code.UNAUTHORIZED || failure.code() == Code.FORBIDDEN)
        ? failure
        : null;
  }

  private <T> CompletableFuture<T> locate(
      Access access, Function<Route, CompletableFuture<T>> attempt) {
    Route route = access.route();
    if (route == null) {
      return locator.call(access.name(), attempt);
    }
    return locator
        .call(access.name(), route, attempt)
        .exceptionallyCompose(
            thrown -> Futures.refused(explain(Failure.of(thrown), access.name(), route)));
  }

  /** An object knows when its own tokens are rotated, but neither of its group's nor of expiry. */
  public CompletableFuture<Void> checkToken(Access access) {
    deliveries.context.loop().checkOwner();
    try {
      access.checkCurrent();
    } catch (Failure expired) {
      return failedFuture(expired);
    }
    Failure refusal = refusalOfAccount(access);
    if (refusal != null) {
      return failedFuture(refusal);
    }
    Grant grant = access.grant();
    if (!grant.hasGroup()) {
      return completedFuture(null);
    }
    return accounts
        .group(grant.getAccount(), grant.getGroup())
        .thenAccept(group -> {
          if (isRotated(access, group)) {
            throw Code.UNAUTHORIZED.because("the group's tokens have been rotated; mint a new one");
          }
        });
  }

  /** Null unless the account is suspended or deleted. Any thread may ask. */
  private @Nullable Failure refusalOfAccount(Access access) {
    long account = access.grant().getAccount();
    Failure suspension = quotas.suspension(account);
    return suspension == null && accounts.isDeleted(account)
        ? Code.FORBIDDEN.because("the token's organization has been deleted")
        : suspension;
  }

  private Failure explain(Failure failure, DatabaseName name, Route route) {
    if (failure.code() != Code.NOT_FOUND) {
      return failure;
    }
    return locator.knowsLater(name, route)
        ? Code.FORBIDDEN.because("the token belongs to an earlier database named " + name.name())
        : Code.NOT_FOUND.because("this token's database, " + name.name() + ", has been deleted");
  }

  private static boolean isRotated(Access access, Group group) {
    return group.getTokenGeneration() > access.groupGeneration()
        && group.getId().equals(access.grant().getGroupId());
  }
}
