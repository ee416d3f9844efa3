package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.edge.api.Api;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.node.Roles;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.sim.PlainServices;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edge that has lost its link to a database's leader, and to nobody else. */
class DetourTest {
  private static final String LEADER = "site-1-a";
  private static final String EDGE = "site-4-a";
  private static final String PIPELINE = "/db/acme/app/v3/pipeline";

  private final World world = new World(1, Topologies.fleet(4, 1, 1));
  private final Map<String, Roles> roles = new HashMap<>();
  private HttpServer server;
  private String token;
  private int detours;

  @BeforeEach
  void start(@TempDir Path temporary) {
    MemoryCatalogStore catalog = new MemoryCatalogStore(world);
    world.boot(context ->
        roles.put(
            context.name(),
            Roles.start(context, PlainServices.of(context, catalog, temporary, 16 << 20))));
    world.runFor(Duration.ofSeconds(30));
    Edge near = roles.get(LEADER).edge().orElseThrow();
    Management management = near.management();
    Account account =
        world.await(
            management
                .accounts()
                .create(
                    "acme",
                    OptionalLong.empty(),
                    OptionalLong.empty(),
                    new Deadline(near.context().loop())));
    Claims.Api claims =
        management.authorize(
            world.await(
                management.apiTokens().forOperator(account, new Deadline(near.context().loop()))));
    Database app = world.await(NewDatabases.create(near, claims, NewDatabases.empty("app")));
    token = management.databases().token(claims, app, TokenTerms.FULL);
    Edge edge = roles.get(EDGE).edge().orElseThrow();
    NodeContext context = edge.context();
    server =
        new HttpServer(
            context,
            new Api(edge).at(ClientLoop.open(edge, List.of(context)).getFirst()),
            new ConnectionLimit(context.metrics()));
    world.network().observe(message -> detours += message.method() == ShardCalls.DETOUR ? 1 : 0);
    assertThat(send("CREATE TABLE t (x)").receive().status()).isEqualTo(200);
    world.network().cut(EDGE, LEADER);
    world.network().cut(LEADER, EDGE);
  }

  @Test
  void queriesGoThroughAFollowerUntilTheLinkIsBack() {
    assertThat(send("INSERT INTO t VALUES (1)").receive().status()).isEqualTo(200);
    long start = world.nanos();
    assertThat(value(send("SELECT count(*) FROM t"))).isEqualTo("1");
    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(50));
    assertThat(detours).isPositive();

    world.network().heal();
    world.runFor(Duration.ofSeconds(2));
    detours = 0;
    assertThat(value(send("SELECT count(*) FROM t"))).isEqualTo("1");
    assertThat(detours).isZero();
  }

  @Test
  void eachLegTakesTheAccountsShareOfItsLink() {
    assertThat(value(send("SELECT 1"))).isEqualTo("1");
    List<Method<?, ?>> charged = new ArrayList<>();
    world
        .network()
        .observeCharges((method, account) -> {
          if (account != Network.NOBODY) {
            charged.add(method);
          }
        });

    assertThat(value(send("SELECT 1"))).isEqualTo("1");

    assertThat(charged)
        .endsWith(ShardCalls.DETOUR, ShardCalls.QUERY, ShardCalls.QUERY, ShardCalls.DETOUR);
  }

  @Test
  void aWriteWhoseClientHasHungUpTakesNoDetour() {
    world.runFor(Duration.ofSeconds(5));
    Wire gone = send("INSERT INTO t VALUES (1)");
    gone.runFor(Duration.ofMillis(1_200));
    world.network().setLatency((from, _) -> from.name().equals(EDGE) ? 500_000_000 : 100_000);
    gone.runFor(Duration.ofMillis(300));
    gone.channel.close();
    world.runFor(Duration.ofSeconds(4));
    world.network().setLatency((_, _) -> 100_000);

    assertThat(value(send("SELECT count(*) FROM t"))).isEqualTo("0");
  }

  @Test
  void theLeaderHearsWhichQueuedWritesAreStillAwaited() {
    String baton = send("BEGIN IMMEDIATE").receive().json().get("baton").toString();
    Wire patient = send("INSERT INTO t VALUES (1) RETURNING x");
    Wire gone = send("INSERT INTO t VALUES (10)");
    gone.runFor(Duration.ofMillis(500));
    gone.channel.close();
    world.runFor(Duration.ofSeconds(4));
    send(baton, "COMMIT").receive();

    assertThat(value(patient)).isEqualTo("1");
    world.runFor(Duration.ofSeconds(1));
    assertThat(value(send("SELECT sum(x) FROM t"))).isEqualTo("1");
  }

  private static String value(Wire wire) {
    return wire.receive().json().at("/results/0/response/result/rows/0/0/value").asText();
  }

  private Wire send(String sql) {
    return send("null", sql);
  }

  private Wire send(String baton, String sql) {
    String body = "{'baton':%s,'requests':[{'type':'execute','stmt':{'sql':'%s'}}]}";
    Wire wire = new Wire(world, server);
    wire.send(Wire.request("POST", PIPELINE, token, body.replace('\'', '"').formatted(baton, sql)));
    return wire;
  }
}
