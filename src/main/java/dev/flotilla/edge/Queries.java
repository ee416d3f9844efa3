package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.Query;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes pipelines to their databases. Nothing here calls the central region. */
public final class Queries {
  /** Added to a request's running time, for finding a leader and for replication. */
  private static final Duration SLACK = Duration.ofSeconds(8);

  /**
   * Leave to query one database.
   *
   * @param route known if the token carries it; otherwise the name is looked up
   */
  public record Access(DatabaseName name, Grant grant, @Nullable Route route) {}

  /** An object's answer, and the id of the database that gave it. */
  public record Result(String databaseId, Answer answer) {}

  private final Tokens tokens;
  private final Locator locator;
  private final ShardClient shards;
  private final Duration timeout;
  private final Counter resends;

  Queries(NodeContext context, Tokens tokens, Locator locator, ShardClient shards) {
    this.tokens = tokens;
    this.locator = locator;
    this.shards = shards;
    this.timeout = SLACK.plusMillis(context.limits().requestMillis());
    this.resends = context.metrics().counter("flotilla.edge.resends");
  }

  /** Throws a failure unless {@code token} may query the database at {@code address}. */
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
            grant.setReadOnly(database.readOnly()).build(),
            database.route());
      }
      case Claims.ForGroup group -> {
        if (address.name().isEmpty()) {
          throw Code.BAD_REQUEST.because(
              "the URL names no database: with a group token it must be /db/%s/NAME/, with the final slash"
                  .formatted(claims.slug()));
        }
        grant.setGroup(group.group()).setGroupId(group.groupId()).setReadOnly(group.readOnly());
        yield new Access(new DatabaseName(claims.account(), address.name()), grant.build(), null);
      }
      case Claims.Api _ ->
          throw Code.FORBIDDEN.because(
              "an API token cannot run SQL: use it to mint a database or group token");
    };
  }

  /** Runs {@code requests} on the stream of {@code baton}, or on a new one if that is empty. */
  public CompletableFuture<Result> run(Access access, String baton, List<StreamRequest> requests) {
    Query.Builder query =
        Query.newBuilder().setGrant(access.grant()).setBaton(baton).addAllRequests(requests);
    Route route = access.route();
    if (route == null) {
      return locator.call(access.name(), found -> send(query.setRoute(found).build()));
    }
    return send(query.setRoute(route).build())
        .exceptionallyCompose(
            thrown -> failedFuture(explain(Failure.of(thrown), access.name(), route)));
  }

  private Failure explain(Failure failure, DatabaseName name, Route route) {
    if (failure.code() != Code.NOT_FOUND) {
      return failure;
    }
    return locator.knowsLater(name, route)
        ? Code.FORBIDDEN.because("the token belongs to an earlier database named " + name.name())
        : Code.NOT_FOUND.because("this token's database, " + name.name() + ", has been deleted");
  }

  private CompletableFuture<Result> send(Query query) {
    return call(query)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          // A stream lives on one leader, so only a pipeline that opens one can start over.
          return failure.code() == Code.OUTCOME_UNKNOWN && query.getBaton().isEmpty()
              ? resend(query, failure)
              : failedFuture(failure);
        })
        .thenApply(answer -> new Result(query.getRoute().getId(), answer));
  }

  /** Whatever goes wrong now, the first attempt may have run, so its failure stands. */
  private CompletableFuture<Answer> resend(Query query, Failure unknown) {
    resends.increment();
    return call(query.toBuilder().setOnlyIfReads(true).build())
        .handle((answer, thrown) -> {
          if (thrown != null || !Resends.provesHarmless(query.getRequestsList(), answer)) {
            throw Code.OUTCOME_UNKNOWN.because(
                "the statements may or may not have been applied: " + unknown.getMessage());
          }
          return answer;
        });
  }

  private CompletableFuture<Answer> call(Query query) {
    return shards.call(query.getRoute().getShard(), ShardCalls.QUERY, query, timeout);
  }
}
