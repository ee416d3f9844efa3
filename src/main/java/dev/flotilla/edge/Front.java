package dev.flotilla.edge;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Intake;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Ration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An edge as one of the loops that serve its clients sees it. Use it on that loop only. Tokens are
 * checked and overload is refused here, so the node's loop spends nothing on either.
 */
public final class Front {
  private final NodeContext context;
  private final Bridge bridge;
  private final Budget budget;
  private final Queries queries;
  private final Shedder shedder;
  private final Ration ration;
  private final QueryMeter meter;

  /** One for each of {@code contexts}, whose loops serve clients. They share all limits. */
  public static List<Front> open(Edge edge, List<NodeContext> contexts) {
    Loop own = edge.context().loop();
    Shedder shedder =
        new Shedder(own, contexts.getFirst().loop().equals(own), edge.distantCalls()::count);
    Ration ration = new Ration(own::nanoTime, Runtime.getRuntime().availableProcessors());
    Budget.Pool pool = new Budget.Pool(edge.context());
    return contexts.stream()
        .map(context -> new Front(context, edge, shedder, pool, ration))
        .toList();
  }

  private Front(NodeContext context, Edge edge, Shedder shedder, Budget.Pool pool, Ration ration) {
    this.ration = ration;
    this.context = context;
    this.bridge = new Bridge(context.loop(), edge.context().loop());
    this.budget = new Budget(context, pool);
    this.queries = edge.queries();
    this.shedder = shedder;
    this.meter = new QueryMeter(context);
  }

  public Budget budget() {
    return budget;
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

  /** For one request, before it is read. */
  public Intake intake(long account) {
    return new Intake(ration, account);
  }

  /** As {@link Queries#run}, unless the node has no time for it. */
  public CompletableFuture<Queries.Result> run(
      Queries.Access access, String baton, Buffer requests, Queries.Caller caller) {
    ration.onQuery(access.grant().getAccount(), context.loop().nanoTime());
    Supplier<CompletableFuture<Queries.Result>> query =
        () -> bridge.call(() -> queries.run(access, baton, requests, caller));
    // A stream that is open may hold a lock, so it is let through to finish.
    return meter.watch(
        baton.isEmpty() ? shedder.run(access.grant().getAccount(), query) : query.get());
  }
}
