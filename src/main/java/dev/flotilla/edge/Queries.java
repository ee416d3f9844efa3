package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.ValidText;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.Query;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes pipelines to their databases. Nothing here calls the central region. */
public final class Queries {

  /**
   * Leave to query one database.
   *
   * @param route carried by a database token; with a group token the name is looked up
   * @param groupGeneration of a group token
   */
  public record Access(
      DatabaseName name, Grant grant, @Nullable Route route, int groupGeneration) {}

  /**
   * The client of one request.
   *
   * @param idempotencyKey empty if it gave none
   * @param waits false once it has hung up, so that a write that is still queued may be dropped
   */
  public record Caller(String idempotencyKey, BooleanSupplier waits) {}

  /** An object's encoded answer, and the id of the database that gave it. */
  public record Result(String databaseId, Buffer answer) {}

  private final Tokens tokens;
  private final Locator locator;
  private final AccountCache accounts;
  private final Deliveries deliveries;

  Queries(
      NodeContext context,
      Tokens tokens,
      Locator locator,
      AccountCache accounts,
      ShardClient shards) {
    this.tokens = tokens;
    this.locator = locator;
    this.accounts = accounts;
    this.deliveries = new Deliveries(context, shards);
  }

  /**
   * Throws a failure unless {@code token} may query the database at {@code address}. Any thread may
   * call it.
   */
  public Access authorize(String token, Address address) {
    Claims claims = tokens.verify(token);
    if (!address.slug().isEmpty() && !address.slug().equals(claims.slug())) {
      throw Code.FORBIDDEN.because("the token belongs to another organization");
    }
    Grant.Builder grant = Grant.newBuilder().setAccount(claims.account());
    return switch (claims) {
      case Claims.ForDatabase database -> {
        if (!address.name().isEmpty() && !address.name().equals(database.name())) {
          throw Code.FORBIDDEN.because("the token belongs to another database");
        }
        yield new Access(
            new DatabaseName(claims.account(), database.name()),
            grant
                .setReadOnly(database.readOnly())
                .setTokenGeneration(database.generation())
                .build(),
            database.route(),
            0);
      }
      case Claims.ForGroup group -> {
        if (address.name().isEmpty()) {
          throw Code.BAD_REQUEST.because(
              "the URL names no database: with a group token it must be /db/%s/NAME/, with the final slash"
                  .formatted(claims.slug()));
        }
        grant.setGroup(group.group()).setGroupId(group.groupId()).setReadOnly(group.readOnly());
        yield new Access(
            new DatabaseName(claims.account(), address.name()),
            grant.build(),
            null,
            group.generation());
      }
      case Claims.Api _ ->
          throw Code.FORBIDDEN.because(
              "an API token cannot run SQL: use it to mint a database or group token");
    };
  }

  /**
   * Runs {@code requests} on the stream of {@code baton}, or on a new one if that is empty. If a
   * pipeline with the caller's key has written, gives its answer again.
   */
  public CompletableFuture<Result> run(
      Access access, String baton, Buffer requests, Caller caller) {
    Query.Builder query =
        Query.newBuilder()
            .setGrant(access.grant())
            .setBaton(baton)
            .addAllRequests(
                Records.parse(PipelineRequest.parser(), requests.toByteString()).getRequestsList())
            .setIdempotencyKey(fingerprint(caller.idempotencyKey(), requests));
    long deadlineNanos = deliveries.deadlineNanos();
    return onObject(access, route -> send(query.setRoute(route), deadlineNanos, caller.waits()));
  }

  /** Takes a call to the object that {@code access} leads to. See {@link Locator#call}. */
  public <T> CompletableFuture<T> onObject(
      Access access, Function<Route, CompletableFuture<T>> attempt) {
    Route route = access.route();
    if (route == null) {
      return checkGroup(access).thenCompose(_ -> locator.call(access.name(), attempt));
    }
    return locator
        .call(access.name(), route, attempt)
        .exceptionallyCompose(
            thrown -> failedFuture(explain(Failure.of(thrown), access.name(), route)));
  }

  /** An object knows when its own tokens are rotated, but not when its group's are. */
  private CompletableFuture<Void> checkGroup(Access access) {
    Grant grant = access.grant();
    return accounts
        .group(grant.getAccount(), grant.getGroup())
        .thenAccept(group -> {
          if (group.getId().equals(grant.getGroupId())
              && group.getTokenGeneration() > access.groupGeneration()) {
            throw Code.UNAUTHORIZED.because("the group's tokens have been rotated; mint a new one");
          }
        });
  }

  private Failure explain(Failure failure, DatabaseName name, Route route) {
    if (failure.code() != Code.NOT_FOUND) {
      return failure;
    }
    return locator.knowsLater(name, route)
        ? Code.FORBIDDEN.because("the token belongs to an earlier database named " + name.name())
        : Code.NOT_FOUND.because("this token's database, " + name.name() + ", has been deleted");
  }

  /** A key that comes with other statements names another request. */
  private static String fingerprint(String key, Buffer requests) {
    if (key.isEmpty()) {
      return "";
    }
    Hasher hasher = Hashing.sha256().newHasher().putInt(key.length()).putUnencodedChars(key);
    for (WireReader request = new WireReader().open(requests); request.next(); ) {
      hasher.putBytes(request.array(), request.from(), request.until() - request.from());
    }
    return hasher.hash().toString();
  }

  private CompletableFuture<Result> send(
      Query.Builder query, long deadlineNanos, BooleanSupplier clientWaits) {
    String databaseId = query.getRoute().getId();
    return deliveries
        .send(query, deadlineNanos, clientWaits)
        .thenApply(answer -> new Result(databaseId, encode(answer)));
  }

  private static Buffer encode(Answer answer) {
    Answer.Builder valid = answer.toBuilder().clearResults();
    answer.getResultsList().forEach(result -> valid.addResults(ValidText.in(result)));
    return Buffer.of(valid.build());
  }
}
