package dev.flotilla.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.bench.app.Account;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Sql;
import dev.flotilla.faults.Shell;
import dev.flotilla.sql.RandomSql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same random SQL to a real cluster and to plain SQLite, while the database sleeps and
 * changes leaders. {@code -Dsql.seeds=N} runs more seeds, and {@code -Dcluster.port=P} moves it.
 */
class ClusterDifferentialIT {
  private static final String ORG = "differential";
  private static final int STEPS = 600;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A host's 8 MiB keep 682 databases awake, and its clock puts one to sleep within two laps. */
  private static final int NEIGHBOURS = 1_500;

  @TempDir static Path dir;
  private static Http http;
  private static ClusterFile cluster;
  private static LocalFleet fleet;
  private static AccountClient account;
  private static String token;

  @BeforeAll
  static void startCluster() throws Exception {
    http = new Http();
    Shell.run(
        "bin/flotilla",
        "up",
        "--detach",
        "--dir",
        dir.resolve("cluster"),
        "--port",
        Integer.getInteger("cluster.port", 7401),
        "--object-memory",
        8 << 20,
        "--limit",
        "idle_transaction_millis=300000");
    cluster = ClusterFile.read(dir.resolve("cluster"));
    fleet = new LocalFleet(cluster);
    account = edge(0).account(ORG, admin().createOrganization(ORG, null).join().value());
    token = account.mintGroupToken(Account.GROUP, AccountClient.Grant.FULL).join().value();
    for (int i = 0; i < NEIGHBOURS; i++) {
      account.createDatabase("neighbour-" + i, Account.GROUP, "").join().value();
      onNeighbour(i, "CREATE TABLE t AS SELECT randomblob(16000) AS x");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    Shell.run("bin/flotilla", "down", "--dir", dir.resolve("cluster"));
    fleet.close();
    http.close();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sql.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aClusterAgreesWithSqlite(long seed) throws Exception {
    fleet.awaitHealth();
    String name = "seed-" + seed;
    Path file = dir.resolve(name + ".db");
    create(name, file);
    // The first site leads the database and is killed, so the streams go through the others.
    List<DatabaseClient> edges =
        Stream.of(1, 2, 1).map(edge -> edge(edge).database(ORG, name, token)).toList();
    RandomGenerator random = new SplittableRandom(seed);

    Interleaving first = new Interleaving(random, edges, file).run(STEPS);
    assertThat(first.statementsQueued()).isPositive();
    first.close();

    putToSleepAndWake(edges.getFirst());
    Interleaving beforeCrash = new Interleaving(random, edges, file).run(STEPS);
    List<ClusterFile.Node> leader =
        List.of(fleet.node(admin().locate(ORG, name).join().value().leader()));
    fleet.kill(leader);
    beforeCrash.assertAfterLeaderChange();

    Interleaving beforeHandover = new Interleaving(random, edges, file).run(STEPS);
    fleet.start(leader);
    fleet.awaitHealth();
    beforeHandover.assertAfterLeaderChange();

    new Interleaving(random, edges, file).run(STEPS).close();
    try (Twins last = new Twins(edges.getFirst(), file)) {
      for (String table : List.of("parent", "child", "keyed", "late")) {
        assertThat(last.run("SELECT * FROM " + table + " ORDER BY id", false)).isTrue();
      }
      assertThat(last.run("PRAGMA integrity_check", false)).isTrue();
    }
  }

  private static void create(String name, Path file) throws Exception {
    account.createDatabase(name, Account.GROUP, "").join().value();
    ObjectNode script = new ObjectMapper().createObjectNode();
    ArrayNode requests = script.putArray("requests");
    requests.addObject().put("type", "sequence").put("sql", RandomSql.SCHEMA);
    requests.addObject().put("type", "close");
    edge(0)
        .call("POST", "/db/%s/%s/v2/pipeline".formatted(ORG, name), token, script)
        .join()
        .value();
    try (Connection reference = Twins.open(file);
        Statement statement = reference.createStatement()) {
      statement.executeUpdate(RandomSql.SCHEMA);
    }
  }

  private static void putToSleepAndWake(DatabaseClient database) {
    for (int i = 0; i < NEIGHBOURS; i++) {
      onNeighbour(i, "SELECT length(hex(x)) FROM t");
    }
    double before = woken();
    database.execute(Sql.of("SELECT 1")).join().value();
    assertThat(woken()).as("databases woken").isEqualTo(before + 1);
  }

  private static void onNeighbour(int index, String sql) {
    DatabaseClient neighbour = edge(0).database(ORG, "neighbour-" + index, token);
    assertThat(neighbour.execute(Sql.of(sql)).join().value().failure()).isEmpty();
  }

  private static double woken() {
    return fleet
        .metricsOf("host")
        .mapToDouble(host -> host.sum("flotilla_objects_woken_total"))
        .sum();
  }

  private static AdminClient admin() {
    return edge(1).admin(cluster.adminToken());
  }

  private static EdgeClient edge(int index) {
    return new EdgeClient(http, cluster.edges().get(index).url(), TIMEOUT);
  }
}
