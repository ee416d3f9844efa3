package dev.flotilla.edge.manage;

import com.google.protobuf.Empty;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gives a database the content of an earlier moment, or of another database, in place.
 *
 * <p>That can take minutes, so no deadline keeps it from replacing writes that were made after its
 * client gave up. Instead the leader asks here, once it has stopped the database's writes, whether
 * the client still waits.
 */
public final class RestoreCalls {
  /** The leader gives up before this. */
  private static final Duration TIMEOUT = CopyCalls.RESTORE_TIME.plusSeconds(30);

  /** This bounds the chase of a source that keeps moving. */
  private static final int MAX_ATTEMPTS = 4;

  private final NodeContext context;
  private final Reads reads;
  private final Locator locator;

  /** For each restore under way, whether its client still waits. */
  private final Map<Requester, Supplier<CompletableFuture<Boolean>>> running = new HashMap<>();

  RestoreCalls(NodeContext context, Reads reads, Locator locator) {
    this.context = context;
    this.reads = reads;
    this.locator = locator;
    context.network().serve(EdgeCalls.RESTORE_AWAITED, (_, requester) -> confirm(requester));
  }

  /** The content holds every write to {@code from} that was acknowledged before this call. */
  public CompletableFuture<?> restore(
      Claims.Api account,
      String name,
      NewDatabase.Source from,
      Deadline deadline,
      Supplier<CompletableFuture<Boolean>> isAwaited) {
    deadline.check();
    Requester requester =
        Requester.newBuilder().setEdge(context.name()).setCall(context.random().nextLong()).build();
    CompletableFuture<Empty> restore = restore(account, name, from, requester, MAX_ATTEMPTS);
    running.put(requester, isAwaited);
    return restore.whenComplete((_, _) -> running.remove(requester));
  }

  private CompletableFuture<Empty> confirm(Requester requester) {
    return running
        .getOrDefault(requester, () -> CompletableFuture.completedFuture(false))
        .get()
        .thenApplyAsync(
            waits -> {
              if (!waits) {
                throw Code.UNAVAILABLE.because("its client no longer waits");
              }
              return Empty.getDefaultInstance();
            },
            context.loop());
  }

  /** A snapshot is pinned only where it was taken, so a source that has moved gives a new one. */
  private CompletableFuture<Empty> restore(
      Claims.Api account, String name, NewDatabase.Source from, Requester requester, int attempts) {
    return restoreOnce(account, name, from, requester)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return attempts > 1 && Forwarding.hasContentMoved(failure)
              ? restore(account, name, from, requester, attempts - 1)
              : CompletableFuture.failedFuture(failure);
        });
  }

  private CompletableFuture<Empty> restoreOnce(
      Claims.Api account, String name, NewDatabase.Source from, Requester requester) {
    DatabaseName target = new DatabaseName(account.account(), name);
    Grant grant = account.grant().setApiToken(account.isTenant()).build();
    TakeSnapshot.Builder take = from.request(grant);
    return locator
        .call(
            new DatabaseName(account.account(), from.name()),
            route ->
                reads.fromShard(route.getShard(), CopyCalls.SNAPSHOT, take.setRoute(route).build()))
        .thenCompose(content -> {
          RestoreDatabase.Builder restore =
              RestoreDatabase.newBuilder()
                  .setGrant(grant)
                  .setContent(content)
                  .setRequester(requester);
          Function<Route, CompletableFuture<Empty>> attempt =
              route ->
                  reads
                      .shards()
                      .call(
                          route.getShard(),
                          CopyCalls.RESTORE,
                          restore.setRoute(route).build(),
                          TIMEOUT);
          // A database's own past must not go to a later database of the same name.
          return from.name().equals(name)
              ? locator.call(target, content.getRoute(), attempt)
              : locator.call(target, attempt);
        });
  }
}
