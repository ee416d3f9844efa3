package dev.flotilla.edge.live;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ChangeCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.change.NewCommits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The databases that an edge's clients listen to. Use it on the node's loop only. */
public final class Subscriptions {
  /** This timeout outlasts a failover. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final Queries queries;
  private final ShardClient shards;
  private final Locator locator;

  /** By the database's id. */
  private final Map<String, Subscription> open = new HashMap<>();

  private final ListenerRounds rounds;
  private final FanOut fanOut;

  public Subscriptions(NodeContext context, Queries queries, ShardClient shards, Locator locator) {
    this.context = context;
    this.queries = queries;
    this.shards = shards;
    this.locator = locator;
    this.fanOut = new FanOut(context.loop());
    this.rounds = new ListenerRounds(context);
    context.metrics().gaugeMapSize("flotilla.edge.subscriptions", List.of(), open);
  }

  /** For a request that keeps little. */
  public CompletableFuture<CommitListener> listen(Access access, @Nullable ContentId after) {
    return listen(access, after, /* heapBytes= */ 0);
  }

  /**
   * Starts to listen, if a query with this access would be let in now.
   *
   * @param after what the client has seen, or null to hear of the commits from now on
   * @param heapBytes what the edge keeps of its request for as long as it listens
   */
  public CompletableFuture<CommitListener> listen(
      Access access, @Nullable ContentId after, long heapBytes) {
    return completedFuture(access)
        .thenCompose(_ -> open(access, after, rounds.takePlaces(access.tenant(), heapBytes)));
  }

  private CompletableFuture<CommitListener> open(
      Access access, @Nullable ContentId after, Runnable leave) {
    AwaitCommits.Builder request = AwaitCommits.newBuilder().setGrant(access.grant());
    if (after != null) {
      request.setAfter(after);
    }

    return completedFuture(access)
        .thenCompose(_ -> queries.onObject(access, route -> ask(route, request)))
        .thenApply(first -> join(access, after, first))
        .whenComplete((listener, thrown) -> {
          if (thrown == null) {
            listener.whenClosed(leave);
          } else {
            leave.run();
          }
        });
  }

  private CommitListener join(Access access, @Nullable ContentId after, NewCommits first) {

    Route route = first.getDatabase().getRoute();
    Subscription subscription =
        open.computeIfAbsent(
            route.getId(),
            id ->
                new Subscription(
                    context,
                    fanOut,
                    first,
                    next ->
                        locator.call(
                            access.name(), next.getKnown().getRoute(), at -> ask(at, next)),
                    () -> open.remove(id)));
    subscription.checkRead(access.grant());
    CommitListener listener = new CommitListener(queries, access, subscription.log, after, first);
    subscription.add(listener);
    rounds.add(listener);
    return listener;
  }

  private CompletableFuture<NewCommits> ask(Route route, AwaitCommits.Builder request) {
    request.setRoute(route).setEra(shards.directory().era(route.getShard()));
    Duration timeout = CALL_TIMEOUT.plusMillis(request.getWaitMillis());
    return Futures.unavailableIfLost(
        shards.read(route.getShard(), ChangeCalls.AWAIT, request.build(), timeout));
  }
}
