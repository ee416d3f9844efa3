package dev.flotilla.edge;

import dev.flotilla.auth.AdminToken;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.live.Subscriptions;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.WaitTally;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.status.Waits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Everything that an edge serves, as typed calls. Use it on the loop only. */
public final class Edge {
  private final NodeContext context;
  private final EdgeSettings settings;
  private final ShardClient shards;
  private final Tokens tokens;
  private final Locator locator;
  private final Queries queries;
  private final Subscriptions subscriptions;
  private final Management management;
  final Budget.Pool budgetPool;
  final List<QueryMeter> meters = new CopyOnWriteArrayList<>();
  private final Budget budget;

  public Edge(
      NodeContext context,
      EdgeSettings settings,
      RoutingClient routing,
      ShardClient shards,
      QueryPort port,
      Quotas quotas) {
    this.tokens = new Tokens(settings.tokenSecrets(), context.loop()::wallMillis);
    tokens.measure(context.metrics());
    context.memoryGuard().addCache(tokens::forgetVerified);
    Reads reads = new Reads(routing, shards);
    this.locator = new Locator(context, reads);
    AccountCache accounts = new AccountCache(context.loop(), reads);
    this.context = context;
    this.settings = settings;
    this.budgetPool = new Budget.Pool(context);
    this.budget = new Budget(context, budgetPool);
    this.shards = shards;
    this.queries = new Queries(context, shards, port, tokens, locator, accounts, quotas);
    this.subscriptions = new Subscriptions(context, queries, shards, locator);
    this.management =
        new Management(
            context,
            new AdminToken(settings.adminToken()),
            tokens,
            reads,
            locator,
            accounts,
            quotas);
  }

  /** What it knows of accounts stays, because a revocation must not be forgotten. */
  public void forgetRoutesAndTokens() {
    locator.forgetAll();
    tokens.forgetVerified();
  }

  /** Asks each of its client loops. Any thread may call it. */
  public CompletableFuture<Waits> sampleWaits() {
    List<CompletableFuture<Waits>> parts = meters.stream().map(QueryMeter::sample).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> WaitTally.of(parts.stream().map(CompletableFuture::join).toList()).summary());
  }

  public NodeContext context() {
    return context;
  }

  public EdgeSettings settings() {
    return settings;
  }

  public ShardClient shards() {
    return shards;
  }

  public Tokens tokens() {
    return tokens;
  }

  public Queries queries() {
    return queries;
  }

  /** For answers that are made on the node's loop. */
  public Budget budget() {
    return budget;
  }

  public Subscriptions subscriptions() {
    return subscriptions;
  }

  public Management management() {
    return management;
  }
}
