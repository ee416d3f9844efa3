package dev.flotilla.sim.fleet.read;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.hrana.Typed;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.LimitsChange;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One hot database, in the first of two regions of three hosts. Every edge reads it. */
class HotReadsTest extends ReadRig {
  private final Machine near = world.machine("site-2-a");
  private final Machine far = world.machine("site-4-a");

  HotReadsTest() {
    super(new Globe(2, 3, 1, HOT_PER_SECOND));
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
  void noCopyStaysInARegionThatItsDatabaseHasLeft() {
    heat();
    int shard =
        fleet.edge(home).shards().directory().known().stream()
            .filter(
                it -> !Shards.isLedger(it.getShard()) && Shards.holders(it).contains(far.name()))
            .findFirst()
            .orElseThrow()
            .getShard();
    world.await(fleet.edge(home).management().databases().move(account, "app", shard, deadline()));
    world.runFor(ofSeconds(2));

    List<String> newRegion = List.of("site-4-a", "site-5-a", "site-6-a");
    assertThat(Stream.generate(() -> ask(near, COUNT).value().servedBy()).limit(20))
        .isSubsetOf(newRegion);
    world.runFor(ofSeconds(8));
    assertThat(copies()).isNotEmpty().isSubsetOf(newRegion);
    assertThat(background).allMatch(Reply::ok);
  }

  @Test
  void aSurgeIsSpreadWithinATenthOfASecondAndOnlyWhereItComesFrom() {
    surge();

    assertThat(ask(near, COUNT).value().servedBy()).isEqualTo(near.name());
    assertThat(copies()).containsExactly(near.name());
  }

  @Test
  void aNewCopyOfASmallDatabaseLeavesNoReadToItsLeader() {
    near.setBackgroundTime(ofMillis(20));
    surge();

    var metrics = near.context().metrics();
    assertThat(metrics.counter("flotilla.reads.served", "by", "copy").count()).isGreaterThan(300);
    assertThat(metrics.counter("flotilla.reads.passed.on").count()).isZero();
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

  /** The far edge uses one call again and again, first for other hosts and then for its own. */
  @Test
  void aReadNeverGivesOneShardTheEraOfAnother() {
    var api = fleet.edge(home).management();
    world.network().dropIf(it -> it.body() instanceof Envelope);
    world.runFor(ofSeconds(3));
    api.fleet().override(database.getRoute().getShard(), deadline());
    world.runFor(ofSeconds(1));
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));
    List<StreamRequest> read = List.of(chain(COUNT), Sql.CLOSE);
    Queries queries = fleet.edge(far).queries();
    new KeptConnection(far.context().loop(), queries, accessAt(far), () -> Typed.encode(read))
        .start();
    heat();
    int farShard =
        fleet.edge(far).shards().directory().known().stream()
            .filter(it -> !Shards.isLedger(it.getShard()) && it.getHomeSite().equals("site-4"))
            .findFirst()
            .orElseThrow()
            .getShard();

    world.await(api.databases().move(account, "app", farShard, deadline()));
    world.runFor(ofSeconds(10));

    ask(far, "INSERT INTO t VALUES (2)");
    assertThat(integerIn(ask(far, COUNT).value())).isEqualTo(2);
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

    assertThat(open(socket, COUNT).getBaton()).isEqualTo(BatonFlags.UNUSED);
    assertThat(open(socket, "BEGIN", COUNT, "COMMIT").getBaton()).isEqualTo(BatonFlags.UNUSED);
    assertThat(open(socket, "BEGIN", COUNT).getBaton()).isNotIn("", BatonFlags.UNUSED);
    assertThat(open(socket, "BEGIN", "SELECT nothing", "COMMIT").getBaton())
        .isNotIn("", BatonFlags.UNUSED);
    assertThat(open(new Queries.Caller("", () -> true), COUNT).getBaton())
        .isNotIn("", BatonFlags.UNUSED);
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
  void copiesKeepToAQuota() {
    heat();
    isHeating = false;

    change(limited(UsageLimits.newBuilder().setEgressBytes(1)));
    assertThat(ask(near, COUNT).is(Code.QUOTA_EXCEEDED)).isTrue();
    change(limited(UsageLimits.newBuilder().setEgressBytes(1L << 40)));
    assertThat(fromCopy(COUNT)).isEqualTo(1);
  }

  @Test
  void aLeaderAndItsCopiesShareOneRateLimit() {
    heat();
    int offered = answersIn(ofSeconds(2));

    change(limited(UsageLimits.newBuilder().setRequestsPerSecond(offered / 3)));
    world.runFor(ofSeconds(5));
    assertThat(answersIn(ofSeconds(3))).isCloseTo(offered, withinPercentage(10));
  }

  private int answersIn(Duration time) {
    int before = background.size();
    world.runFor(time);
    return (int) background.stream().skip(before).filter(Reply::ok).count();
  }

  private static ChangeDatabase.Builder limited(UsageLimits.Builder limits) {
    return ChangeDatabase.newBuilder().setLimits(LimitsChange.newBuilder().setSet(limits));
  }

  @Test
  void aCopySeesARestoreAtOnce() {
    heat();
    Instant before = Instant.ofEpochMilli(home.context().loop().wallMillis());
    world.runFor(ofMillis(10));
    ask(home, "INSERT INTO t VALUES (2)");
    assertThat(fromCopy(COUNT)).isEqualTo(2);

    restoreTo(before);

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

  @Test
  void aCopyAddsNothingToTheLoadOfALeaderThatIsLate() {
    heat();
    var passedOn = near.context().metrics().counter("flotilla.reads.passed.on");
    double before = passedOn.count();
    delayRequests();
    world.runFor(ofSeconds(5));

    assertThat(passedOn.count()).as("reads passed on").isEqualTo(before);
    assertThat(background).allMatch(Reply::ok);
  }

  @Test
  void andRefusesTheReadsThatItHasNoRoomToKeep() {
    heat();
    delayRequests();
    world.runFor(ofMillis(100));
    for (int millis = 0; millis < 90; millis++) {
      for (int i = 0; i < 100; i++) {
        send(near, COUNT);
      }
      world.runFor(ofMillis(1));
    }

    assertThat(ask(near, COUNT).is(Code.OVERLOADED)).isTrue();
    world.runFor(ofSeconds(3));
    assertThat(fromCopy(COUNT)).isOne();
  }

  private void delayRequests() {
    // The network draws a message's delay right after it has shown that message.
    AtomicBoolean isLate = new AtomicBoolean();
    var requests = List.of(ReadCalls.ASK, ReadCalls.ASK_QUICKLY);
    world.network().observe(it -> isLate.set(requests.contains(it.method()) && !it.isAnswer()));
    world.network().setLatency((_, _) -> ofMillis(isLate.get() ? 1_100 : 1).toNanos());
  }

  private void surge() {
    for (int millis = 0; millis < 100; millis++) {
      for (int i = 0; i < 10; i++) {
        send(near, COUNT);
      }
      world.runFor(ofMillis(1));
    }
  }

  private long fromCopy(String sql) {
    return fromCopy(near, sql);
  }

  private Answer open(Queries.Caller caller, String... statements) {
    return Typed.answer(
        world.await(send(near, List.of(chain(statements)), caller)).value().answer());
  }
}
