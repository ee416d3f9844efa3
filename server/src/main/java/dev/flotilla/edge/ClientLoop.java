package dev.flotilla.edge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Intake;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.FutureAnswer;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.QueryPort;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An edge as one of the loops that serve its clients sees it. Use it on that loop only. It may be
 * the node's own.
 */
public final class ClientLoop {
  final Queries queries;
  final LargeMessageLimiter limiter;
  final QueryMeter meter;

  /** For the queries that it runs or forwards itself. Null if it is the node's loop. */
  final QueryPort.@Nullable Side side;

  private final NodeContext context;
  private final Bridge bridge;
  private final Budget budget;
  private Map<Loop, ClientLoop> siblings = Map.of();

  /** One for each of {@code contexts}, whose loops serve clients. They share all limits. */
  public static List<ClientLoop> open(Edge edge, List<NodeContext> contexts) {
    Loop own = edge.context().loop();
    LargeMessageLimiter limiter =
        new LargeMessageLimiter(own::nanoTime, Runtime.getRuntime().availableProcessors());
    Budget.Pool pool = edge.budgetPool;
    List<ClientLoop> all =
        contexts.stream()
            .map(context -> new ClientLoop(context, edge, pool, limiter, contexts.size()))
            .toList();
    Map<Loop, ClientLoop> byLoop = Maps.uniqueIndex(all, it -> it.context.loop());
    all.forEach(it -> it.siblings = byLoop);
    return all;
  }

  private ClientLoop(
      NodeContext context, Edge edge, Budget.Pool pool, LargeMessageLimiter limiter, int loops) {
    this.limiter = limiter;
    this.context = context;
    this.bridge = new Bridge(context.loop(), edge.context().loop());
    this.budget = new Budget(context, pool);
    this.queries = edge.queries();
    this.side =
        context.loop().equals(edge.context().loop())
            ? null
            : queries.deliveries.port.openOn(context.loop(), loops);
    this.meter = new QueryMeter(context);
    edge.meters.add(meter);
  }

  /** The same edge, as another of its loops sees it. Any thread may ask. */
  public ClientLoop on(Loop loop) {
    return requireNonNull(siblings.get(loop));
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
  public Access authorize(String token, Address address) {
    return queries.authorize(token, address);
  }

  /** Whether this loop has time for a query that opens a stream. */
  boolean admits(Tenant tenant) {
    return side == null ? nodeAdmits(tenant) : side.scheduler().admits(tenant);
  }

  /** Whether the node's loop has. It is asked here, so that no query crosses only to be refused. */
  boolean nodeAdmits(Tenant tenant) {
    return queries.deliveries.port.scheduler().admits(tenant);
  }

  /**
   * Builds or parses this many bytes, for a request that may itself be tiny: at once if they are
   * few, in the tenant's turn if they are more, and off the loop if they are many.
   */
  public <T> CompletableFuture<T> work(Tenant tenant, int bytes, Supplier<T> work) {
    if (bytes <= QueryScheduler.LIGHT_BYTES || bytes > Budget.SMALL_BYTES) {
      return budget.decode(bytes, work);
    }
    return (side == null ? queries.deliveries.port.scheduler() : side.scheduler())
        .inTurn(tenant, work);
  }

  /** For one request, before it is read. */
  public Intake intake(Tenant tenant) {
    return new Intake(limiter, tenant);
  }

  /** The same, for one that keeps its token until it is answered. */
  public Intake intake(Access access) {
    return new Intake(limiter, access.tenant(), access.heapBytes());
  }

  /** A {@link ClientQuery}, as a future. */
  public CompletableFuture<Queries.Result> run(
      Access access, String baton, Buffer requests, Queries.Caller caller) {
    FutureAnswer answer = new FutureAnswer(context.loop());
    new ClientQuery(this, answer, caller.endsWithEdge())
        .start(caller, access, baton, requests, caller.idempotencyKey());
    return answer.result;
  }

  /** Ends a stream that its client cannot go on with. If this fails, the idle limit does that. */
  public void close(Access access, String baton) {
    run(access, baton, Queries.closeRequest(), Queries.THE_EDGE);
  }

  /** See {@link Queries#recheck}. */
  public CompletableFuture<Void> recheck(Access access) {
    return bridge.call(() -> queries.recheck(access));
  }
}
