package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An edge as the loop of its clients' connections sees it. Use it on that loop only. Tokens are
 * checked and overload is refused here, so the node's loop spends nothing on either.
 */
public final class Front {
  private final NodeContext context;
  private final Bridge bridge;
  private final Queries queries;
  private final Shedder shedder;
  private final QueryMeter meter;

  /** {@code context} has the connections' loop, which may be the node's own. */
  public Front(NodeContext context, Edge edge) {
    this.context = context;
    this.bridge = new Bridge(context.loop(), edge.context().loop());
    this.queries = edge.queries();
    this.shedder = new Shedder(context.loop(), () -> bridge.call(() -> completedFuture(null)));
    this.meter = new QueryMeter(context);
  }

  public NodeContext context() {
    return context;
  }

  /** To the node's loop. */
  public Bridge bridge() {
    return bridge;
  }

  /** See {@link Queries#authorize}. */
  public Queries.Access authorize(String token, Address address) {
    return queries.authorize(token, address);
  }

  /** As {@link Queries#run}, unless the node has no time for it. */
  public CompletableFuture<Queries.Result> run(
      Queries.Access access, String baton, List<StreamRequest> requests, Queries.Caller caller) {
    Supplier<CompletableFuture<Queries.Result>> query =
        () -> bridge.call(() -> queries.run(access, baton, requests, caller));
    // A stream that is open may hold a lock, so it is let through to finish.
    return meter.watch(
        baton.isEmpty() ? shedder.run(access.grant().getAccount(), query) : query.get());
  }
}
