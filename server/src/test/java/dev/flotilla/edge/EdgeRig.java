package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.api.Api;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.hrana.Typed;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.World;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A real edge among fake peers, in virtual time. */
public final class EdgeRig {
  public static final String ADMIN_TOKEN = "admin-secret";
  public static final Claims.Api ORG = new Claims.Api(FakePeers.ACCOUNT, "acme", 1);

  private static final List<String> SECRETS = List.of("signing-secret");

  public final World world =
      new World(
          1,
          new Topology(
              List.of(
                  node("edge", Role.EDGE),
                  node("routing", Role.ROUTING),
                  node("host", Role.HOST),
                  node("standby", Role.CONTROL),
                  node("sequencer", Role.CONTROL))));
  public final FakePeers peers = new FakePeers(world);
  public final Edge edge;
  public final Api routes;
  public final Service api;

  /** Whether the account is over its limit, as a create hears it. */
  public Supplier<CompletableFuture<Boolean>> ledgerAnswer = () -> completedFuture(false);

  private final NodeContext context = world.context("edge");
  private final Tokens tokens = new Tokens(SECRETS, context.loop()::wallMillis);
  private final QueryPort port = new QueryPort(context);
  public final ClientLoop ownLoop;
  private final HttpServer server;

  public EdgeRig() {
    this("");
  }

  public EdgeRig(String domain) {
    edge =
        new Edge(
            context,
            new EdgeSettings(ADMIN_TOKEN, SECRETS, "node", "", domain),
            new RoutingClient(context),
            new ShardClient(context, new ThreeShards()),
            port,
            new Quotas() {
              @Override
              public boolean isOverLimit(long account) {
                return false;
              }

              @Override
              public CompletableFuture<Boolean> isOverLimitNow(long account, int ledgerShard) {
                return ledgerAnswer.get();
              }
            });
    routes = new Api(edge);
    ownLoop = ClientLoop.open(edge, List.of(context)).getFirst();
    api = routes.at(ownLoop);
    server = new HttpServer(context, api, new ConnectionLimit(context.metrics()));
  }

  public Wire connect() {
    return new Wire(world, server);
  }

  /** Begins a clean stop. */
  public CompletableFuture<Void> stop() {
    return server.finish();
  }

  /** To a server that has another service behind it. */
  public Wire connect(Service service) {
    return new Wire(
        world, new HttpServer(context, service, new ConnectionLimit(context.metrics())));
  }

  /** To a client loop with a loop of its own, which runs on while the edge's machine is paused. */
  public Wire connectToClientLoop() {
    NodeContext clientLoop = context.on(world.context("host").loop(), world.random());
    Service service = routes.at(ClientLoop.open(edge, List.of(clientLoop)).getFirst());
    return new Wire(
        world, new HttpServer(clientLoop, service, new ConnectionLimit(clientLoop.metrics())));
  }

  /** To a client loop whose owner is checked, and which sends its later queries on by itself. */
  public Wire connectToSideLoop() {
    NodeContext clientLoop = world.machine("edge").newLoop();
    Service service = routes.at(ClientLoop.open(edge, List.of(clientLoop)).getFirst());
    return new Wire(
        world, new HttpServer(clientLoop, service, new ConnectionLimit(clientLoop.metrics())));
  }

  /** Gives the client loops that are made from now on a way to answer reads themselves. */
  public void readWith(QueryCall.Reader reader) {
    port.serveReads((_, _, _) -> reader);
  }

  /** Closes a connection, and checks that the edge then holds no memory for any client. */
  public void hangUp(Wire wire) {
    wire.channel.close();
    wire.runFor(Duration.ofSeconds(1));
    assertThat(api.budget().heldBytes()).isZero();
  }

  /** Has the node's loop start its next turn with this many of an account's queries in line. */
  public void flood(long account, int queries) {
    flood(port.scheduler(), account, queries);
  }

  public void flood(QueryScheduler scheduler, long account, int queries) {
    QueryScheduler.Entry nothing =
        new QueryScheduler.Entry() {
          private int databases;

          @Override
          public Tenant tenant() {
            return new Tenant(account, "db" + databases++);
          }

          @Override
          public boolean continuesStream() {
            return false;
          }

          @Override
          public void run() {}

          @Override
          public void refuse(Failure overloaded) {}
        };
    long nowNanos = context.loop().nanoTime();
    scheduler.submit(nothing, nowNanos - Duration.ofSeconds(1).toNanos());
    for (int i = 0; i < queries; i++) {
      scheduler.submit(nothing, nowNanos);
    }
  }

  /** Beside another account, the tenant has sent more than its next large request may wait for. */
  public void runUpDebt(Tenant tenant) {
    ownLoop.limiter.onQuery(Tenant.of(tenant.account() + 1), context.loop().nanoTime());
    ownLoop.limiter.charge(tenant, 1L << 40);
  }

  public String apiToken() {
    return tokens.mint(ORG, Optional.empty());
  }

  public String token(Database database) {
    return edge.management().databases().token(ORG, database, TokenTerms.FULL);
  }

  public String groupToken() {
    return world.await(edge.management().groups().token(ORG, "default", TokenTerms.FULL));
  }

  /** Gives the id of the database that answered. */
  public CompletableFuture<String> query(String token, String name) {
    return ownLoop
        .run(
            ownLoop.authorize(token, new Address(ORG.slug(), name)),
            "",
            Typed.encode(List.of()),
            new Queries.Caller("", () -> true))
        .thenApply(Queries.Result::databaseId);
  }

  private static Topology.Node node(String name, Role role) {
    return new Topology.Node(name, "site-1", "region-1", Set.of(role));
  }

  private static final class ThreeShards implements ShardClient.Directory {
    @Override
    public CompletableFuture<Placement> placement(int shard) {
      return completedFuture(
          Placement.newBuilder().setShard(shard).addMembers("host").setHomeSite("site-1").build());
    }

    @Override
    public List<Placement> known() {
      return Stream.of(1, 1000, 1001).map(shard -> placement(shard).join()).toList();
    }
  }
}
