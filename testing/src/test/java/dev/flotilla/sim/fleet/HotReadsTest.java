package dev.flotilla.sim.fleet;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.hrana.Typed;
import dev.flotilla.protocol.BatonMarks;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One hot database, in the first of two regions of three hosts. Every edge reads it. */
class HotReadsTest {
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final int HOT_PER_SECOND = 50;
  private static final Duration PAUSE = ofMillis(20);

  private final Fleet fleet = new Globe(2, 3, 1, HOT_PER_SECOND).boot(1);
  private final World world = fleet.world();
  private final Client client = new Client(fleet);
  private final Machine home = world.machine("site-1-a");
  private final Machine near = world.machine("site-2-a");
  private final Machine far = world.machine("site-4-a");
  private final Claims.Api account = createAccount();
  private final Database database =
      world.await(NewDatabases.create(fleet.edge(home), account, NewDatabases.empty("app")));
  private final Map<Machine, Access> accesses = new HashMap<>();
  private final List<Reply<Queries.Result>> background = new ArrayList<>();
  private boolean isHeating;

  @BeforeEach
  void fill() {
    ask(home, "CREATE TABLE t (x)");
    ask(home, "INSERT INTO t VALUES (1)");
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aColdDatabaseIsReadAtItsLeaderAndHasNoCopy() {
    for (int i = 0; i < 20; i++) {
      assertThat(ask(near, COUNT).value().servedBy()).isEqualTo(home.name());
      world.runFor(ofMillis(100));
    }

    assertThat(copies()).isEmpty();
  }

  @Test
  void copiesServeInTheLeadersRegionAloneAndGoWhenItCools() {
    heat();

    assertThat(ask(near, COUNT).value().servedBy()).isEqualTo(near.name());
    assertThat(ask(home, COUNT).value().servedBy()).isEqualTo(home.name());
    assertThat(describe().getReadsByCopyMap()).containsOnlyKeys("site-2-a", "site-3-a");
    assertThat(copies()).containsExactly("site-2-a", "site-3-a");
    assertThat(Stream.generate(() -> ask(far, COUNT).value().servedBy()).limit(20))
        .containsOnly("site-1-a", "site-2-a", "site-3-a");

    isHeating = false;
    world.runFor(ofSeconds(8));
    assertThat(copies()).isEmpty();
    assertThat(ask(near, COUNT).value().servedBy()).isEqualTo(home.name());
  }

  @Test
  void copiesServeOnAfterAPauseInTheLoad() {
    heat();
    isHeating = false;
    world.runFor(ofMillis(1_300));
    heat();

    assertThat(ask(near, COUNT).value().servedBy()).isEqualTo(near.name());
    assertThat(describe().getReadsByCopyMap().values()).hasSize(2).allMatch(rate -> rate > 50);
  }

  @Test
  void aCopySeesEachKindOfCommitAtOnce() {
    heat();

    ask(home, "INSERT INTO t VALUES (2)");
    assertThat(fromCopy(COUNT)).isEqualTo(2);
    ask(home, "ALTER TABLE t ADD COLUMN y DEFAULT 7");
    assertThat(fromCopy("SELECT sum(y) FROM t")).isEqualTo(14);
    ask(home, "INSERT INTO t (x) VALUES (randomblob(1500000))");
    assertThat(fromCopy("SELECT sum(length(hex(x))) FROM t")).isEqualTo(3_000_004);
    ask(home, "DELETE FROM t WHERE x <> 1");
    ask(home, "VACUUM");
    assertThat(fromCopy(COUNT)).isEqualTo(1);
  }

  @Test
  void aPageThatIsWrittenWhileItIsFetchedArrivesUpToDate() {
    ask(home, "CREATE TABLE wide (n, padding)");
    ask(
        home,
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 400) INSERT INTO wide"
            + " SELECT 0, zeroblob(3000) FROM n");
    ask(home, "SELECT sum(n) FROM wide");
    heat();
    home.setBackgroundTime(ofMillis(300));

    for (int row = 50; row <= 400; row += 50) {
      String read = "SELECT n FROM wide WHERE rowid = " + row;
      ask(near, read);
      world.runFor(PAUSE);
      ask(home, "UPDATE wide SET n = 1 WHERE rowid = " + row);
      assertThat(fromCopy(read)).isEqualTo(1);
    }
  }

  @Test
  void aWriteThatLooksLikeAReadIsAppliedOnceByTheLeader() {
    heat();

    var write = ask(near, "WITH n AS (SELECT 5) INSERT INTO t SELECT * FROM n RETURNING x");

    assertThat(write.value().servedBy()).isEqualTo(home.name());
    assertThat(fromCopy(COUNT)).isEqualTo(2);
  }

  @Test
  void onlyAWebSocketsUnusedStreamMayStayOpenOnACopy() {
    heat();
    Queries.Caller socket = Queries.Caller.onWebSocket(() -> true);

    assertThat(open(socket, COUNT).getBaton()).isEqualTo(BatonMarks.UNUSED);
    assertThat(open(socket, "BEGIN", COUNT, "COMMIT").getBaton()).isEqualTo(BatonMarks.UNUSED);
    assertThat(open(socket, "BEGIN", COUNT).getBaton()).isNotIn("", BatonMarks.UNUSED);
    assertThat(open(socket, "BEGIN", "SELECT nothing", "COMMIT").getBaton())
        .isNotIn("", BatonMarks.UNUSED);
    assertThat(open(new Queries.Caller("", () -> true), COUNT).getBaton())
        .isNotIn("", BatonMarks.UNUSED);
  }

  @Test
  void blockedReadsAndRotatedTokensAndDeletesHoldFromTheirAnswers() {
    heat();

    change(ChangeDatabase.newBuilder().setBlockReads(true));
    assertThat(ask(near, COUNT).is(Code.BLOCKED)).isTrue();
    change(ChangeDatabase.newBuilder().setBlockReads(false));
    assertThat(fromCopy(COUNT)).isEqualTo(1);
    change(ChangeDatabase.newBuilder().setRotateTokens(true));
    assertThat(ask(near, COUNT).is(Code.UNAUTHORIZED)).isTrue();
    world.await(NewDatabases.delete(fleet.edge(home), account, "app", ""));
    assertThat(ask(near, COUNT).is(Code.NOT_FOUND)).isTrue();
  }

  @Test
  void aCopySeesARestoreAtOnce() {
    heat();
    Instant before = Instant.ofEpochMilli(home.context().loop().wallMillis());
    world.runFor(ofMillis(10));
    ask(home, "INSERT INTO t VALUES (2)");
    assertThat(fromCopy(COUNT)).isEqualTo(2);

    var past = new NewDatabase.Source("app", Optional.of(before));
    var restores = fleet.edge(home).management().restores();
    world.await(restores.restore(account, "app", past, deadline(), () -> completedFuture(true)));

    assertThat(fromCopy(COUNT)).isEqualTo(1);
  }

  @Test
  void eachReadIsBilledOnceAlsoAcrossMoves() {
    long before = describe().getUsage().getRowsRead();
    heat();
    List<Integer> otherShards = otherShards();
    for (int shard : otherShards) {
      world.await(
          fleet.edge(home).management().databases().move(account, "app", shard, deadline()));
      world.runFor(ofMillis(2_030));
    }
    isHeating = false;
    world.runFor(ofSeconds(3));

    assertThat(describe().getDatabase().getRoute().getShard()).isEqualTo(otherShards.getLast());
    assertThat(background).allMatch(Reply::ok);
    assertThat(describe().getUsage().getRowsRead() - before).isEqualTo(background.size());
  }

  @Test
  void aReportThatComesAfterAMoveFollowsTheDatabase() {
    long before = describe().getUsage().getRowsRead();
    heat();
    isHeating = false;
    world.runFor(ofMillis(400));
    assertThat(ask(near, "SELECT x FROM t LIMIT 1").value().servedBy()).isEqualTo(near.name());

    near.pause();
    int shard = otherShards().getFirst();
    world.await(fleet.edge(home).management().databases().move(account, "app", shard, deadline()));
    world.runFor(ofSeconds(2));
    near.resume();
    world.runFor(ofSeconds(3));

    assertThat(describe().getUsage().getRowsRead() - before).isEqualTo(background.size() + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site-1-a", "site-3-a"})
  void noReadFailsWhenTheLeaderOrACopyDies(String victim) {
    heat();
    world.machine(victim).crash();
    world.runFor(ofSeconds(4));

    assertThat(background).filteredOn(it -> !it.call().contains(victim)).allMatch(Reply::ok);
    assertThat(Stream.generate(() -> ask(far, COUNT).value().servedBy()).limit(20).distinct())
        .hasSize(2);
  }

  /** The leader hears of the load within its second, since these few reads are never "busy". */
  private void heat() {
    isHeating = true;
    readAtEveryEdge();
    world.runFor(ofSeconds(2));
  }

  private void readAtEveryEdge() {
    if (isHeating) {
      fleet
          .edges()
          .forEach(edge -> send(edge, "SELECT x FROM t LIMIT 1").thenAccept(background::add));
      world.after(PAUSE, this::readAtEveryEdge);
    }
  }

  /** Every answer on the way must be the same, though the first may come from the leader. */
  private long fromCopy(String sql) {
    Set<Long> answers = new HashSet<>();
    for (int tries = 0; tries < 50; tries++) {
      Queries.Result result = ask(near, sql).value();
      var batch = Typed.answer(result.answer()).getResults(0).getOk().getBatch().getResult();
      answers.add(batch.getStepResultsOrThrow(0).getRows(0).getValues(0).getInteger());
      if (result.servedBy().equals(near.name())) {
        return Iterables.getOnlyElement(answers);
      }
      world.runFor(PAUSE);
    }
    throw new AssertionError("the copy never answered " + sql);
  }

  private Reply<Queries.Result> ask(Machine edge, String sql) {
    return world.await(send(edge, sql));
  }

  private CompletableFuture<Reply<Queries.Result>> send(Machine edge, String sql) {
    return send(edge, List.of(chain(sql), Sql.CLOSE), new Queries.Caller("", () -> true));
  }

  private Answer open(Queries.Caller caller, String... statements) {
    return Typed.answer(
        world.await(send(near, List.of(chain(statements)), caller)).value().answer());
  }

  private CompletableFuture<Reply<Queries.Result>> send(
      Machine edge, List<StreamRequest> requests, Queries.Caller caller) {
    Grant grant = Grant.newBuilder().setAccount(account.account()).setTokenGeneration(0).build();
    DatabaseName name = new DatabaseName(account.account(), "app");
    Access access =
        accesses.computeIfAbsent(edge, _ -> new Access(name, grant, database.getRoute(), 0));
    return client.call(
        edge,
        "query",
        Client.OTHER_DEADLINE,
        it -> it.queries().run(access, "", Typed.encode(requests), caller));
  }

  private static StreamRequest chain(String... statements) {
    return Sql.chain(
        Stream.of(statements)
            .map(sql -> Stmt.newBuilder().setSql(sql).setWantRows(true).build())
            .toList());
  }

  private List<Integer> otherShards() {
    return fleet.edge(home).shards().directory().known().stream()
        .map(Placement::getShard)
        .filter(it -> !Shards.isLedger(it) && it != database.getRoute().getShard())
        .limit(4)
        .toList();
  }

  private List<String> copies() {
    return fleet.edges().stream()
        .filter(it -> it.context().metrics().get("flotilla.reads.copies").gauge().value() > 0)
        .map(Machine::name)
        .toList();
  }

  private ObjectInfo describe() {
    return world.await(fleet.edge(home).management().databases().describe(account, "app"));
  }

  private void change(ChangeDatabase.Builder change) {
    world.await(
        fleet.edge(home).management().databases().change(account, "app", change, deadline()));
  }

  private Deadline deadline() {
    return new Deadline(home.context().loop());
  }

  private Claims.Api createAccount() {
    var accounts = fleet.edge(home).management().accounts();
    Account made =
        world.await(
            accounts.create("acme", OptionalLong.empty(), OptionalLong.empty(), deadline()));
    return new Claims.Api(made.getId(), "acme", made.getLedgerShard());
  }
}
