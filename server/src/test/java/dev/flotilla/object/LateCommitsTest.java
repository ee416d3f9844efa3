package dev.flotilla.object;

import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that were allowed when they were made, and no longer are when they could be logged. */
class LateCommitsTest extends OneDatabase {
  private static final String LONG_READ =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500000)"
          + " SELECT count(*) FROM n";

  enum Change {
    BLOCK_WRITES,
    SIZE_LIMIT,
    ROTATION,
    GROUP_ROTATION,
    OVER_LIMIT
  }

  @ParameterizedTest
  @EnumSource
  void aLongTurnLosesThem(Change change) {
    var late = rig.sendAndMeanwhile(query(fill(10), LONG_READ), () -> make(change));

    assertThat(world.awaitFailure(late).code())
        .isEqualTo(
            switch (change) {
              case ROTATION -> Code.UNAUTHORIZED;
              case GROUP_ROTATION -> Code.UNAVAILABLE;
              default -> Code.FENCED;
            });
    assertThat(rows()).isZero();
  }

  @Test
  void norDoesARowLandOverTheLimitThatNeedsNoPage() {
    var late = rig.sendAndMeanwhile(query(INSERT, LONG_READ), () -> make(Change.OVER_LIMIT));
    world.runUntil(late::isDone);

    assertThat(rows()).as("rows over the limit").isZero();
  }

  @Test
  void norWhileADiskAllowsOnlyDeletes() {
    var late =
        rig.sendAndMeanwhile(
            query(INSERT, LONG_READ),
            () -> {
              world.machine("c").disk().setRoom(50 << 20, 1_000 << 20);
              make(Change.OVER_LIMIT);
            });

    assertThat(world.awaitFailure(late).code()).isEqualTo(Code.FENCED);
    assertThat(rows()).isZero();
  }

  @Test
  void theLimitSparesAnUpsertThatAddsNoRow() {
    rig.run(database, INSERT);
    String upsert = "INSERT INTO t (rowid, v) VALUES (1, 2) ON CONFLICT DO UPDATE SET v = 2";
    world.await(rig.sendAndMeanwhile(query(upsert, LONG_READ), () -> make(Change.OVER_LIMIT)));

    assertThat(rig.number(database, "SELECT sum(v) FROM t")).isEqualTo(2);
  }

  @Test
  void theCommitOfAnOpenTransactionIsRefused() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    var late =
        rig.sendAndMeanwhile(
            query("COMMIT", LONG_READ).setBaton(baton), () -> make(Change.BLOCK_WRITES));

    assertThat(world.awaitFailure(late).code()).isEqualTo(Code.BLOCKED);
    assertThat(rows()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"SIZE_LIMIT", "OVER_LIMIT"})
  void aLimitSparesADelete(Change change) {
    rig.run(database, fill(100));
    world.await(
        rig.sendAndMeanwhile(
            query("DELETE FROM t WHERE rowid > 50", LONG_READ), () -> make(change)));

    assertThat(rows()).isEqualTo(50);
  }

  @ParameterizedTest
  @EnumSource
  void aLargeCommitThatIsBeingSentIsLostWhole(Change change) {
    CompletableFuture<Answer> large = sendSlowly(14_000);
    make(change);
    assertThat(rows()).isZero();

    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.FENCED);
    assertThat(rows()).isZero();
    assertThat(rig.number(database, "SELECT integrity_check = 'ok' FROM pragma_integrity_check"))
        .isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCK_WRITES", "SIZE_LIMIT", "OVER_LIMIT"})
  void otherStreamsOutliveACommitThatIsLost(Change change) {
    Query.Builder store = rig.open(database);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    String stored = rig.run(store).getBaton();
    String reading = rig.run(rig.open(database, "BEGIN", COUNT)).getBaton();
    String temporary = rig.run(rig.open(database, "CREATE TEMP TABLE u(v)")).getBaton();
    CompletableFuture<Answer> large = sendSlowly(14_000);
    var meanwhile = rig.send(rig.open(database, COUNT).setBaton(temporary));
    Query.Builder storedRead = rig.open(database, COUNT).setBaton(stored);
    storedRead.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    var unharmed = rig.send(storedRead);

    make(change);

    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.FENCED);
    assertThat(world.await(unharmed).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(HostRig.number(world.await(unharmed))).isZero();
    for (String baton : List.of(reading, world.await(meanwhile).getBaton())) {
      assertThat(HostRig.number(rig.run(rig.query(database, COUNT).setBaton(baton)))).isZero();
    }
  }

  @Test
  void theNextCommitsTakeThePlaceOfOneThatIsLost() {
    rig.run(database, fill(100));
    String reading = rig.run(rig.open(database, "BEGIN", COUNT)).getBaton();
    CompletableFuture<Answer> large = sendSlowly(14_000);
    var waiting = rig.send(query("DELETE FROM t WHERE rowid > 50"));

    make(Change.OVER_LIMIT);

    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.FENCED);
    world.await(waiting);
    rig.isOverLimit = false;
    rig.run(database, fill(7));
    assertThat(HostRig.number(rig.run(rig.query(database, COUNT).setBaton(reading))))
        .isEqualTo(100);
    assertThat(rows()).isEqualTo(57);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(5));
    assertThat(rows()).isEqualTo(57);
    assertThat(rig.number(database, "SELECT integrity_check = 'ok' FROM pragma_integrity_check"))
        .isOne();
  }

  @Test
  void aWorkerNeverReadsACommitThatMayBeLost() {
    CompletableFuture<Answer> large = sendSlowly(14_000);
    var late =
        rig.sendAndMeanwhile(
            rig.open(database, "BEGIN", COUNT, LONG_READ), () -> make(Change.OVER_LIMIT));

    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.FENCED);
    Answer count = Answer.newBuilder().addResults(world.await(late).getResults(1)).build();
    assertThat(HostRig.number(count)).isZero();
    rig.isOverLimit = false;
    rig.run(database, INSERT);
    assertThat(rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_900, 6_000}) // In memory, and spilled.
  void aStagedCommitHoldsUpWritersButNoReader(int rows) {
    world.network().setLatency((_, _) -> Duration.ofMillis(120).toNanos());
    var large = rig.send(query(randomRows(rows)));
    world.runFor(Duration.ofMillis(100));
    var writer = rig.send(query("DELETE FROM t WHERE rowid > 50"));
    // A lone read would see the last stored version in any case.
    var reader = rig.send(query(COUNT, "CREATE TEMP TABLE u(v)"));

    assertThat(HostRig.number(world.await(reader))).isZero();
    assertThat(List.of(large, writer)).noneMatch(CompletableFuture::isDone);
    world.await(large);
    world.await(writer);
    assertThat(rows()).isEqualTo(50);
  }

  @Test
  void anAnswerThatWaitsBehindALostCommitStillLeaves() {
    world.network().setLatency((_, _) -> Duration.ofMillis(120).toNanos());
    var sound = rig.send(rig.query(database, randomRows(2_000)));
    // With its first 2 MiB stored, the rest ends in time for the next writer to get the lock.
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 450);
    List<CompletableFuture<Answer>> lost = new ArrayList<>();
    Runnable write =
        () -> {
          lost.add(rig.send(query(randomRows(2_000))));
          world.runFor(Duration.ofMillis(200));
        };
    // A thread runs one connection's SQL at a time.
    var reader =
        rig.sendAndMeanwhile(
            rig.open(database, "BEGIN", COUNT, LONG_READ, "COMMIT"),
            () -> CompletableFuture.runAsync(write, it -> new Thread(it).start()).join());

    make(Change.ROTATION);

    assertThat(world.awaitFailure(lost.getFirst()).code()).isEqualTo(Code.FENCED);
    assertThat(world.await(sound).getResults(0).hasOk()).isTrue();
    assertThat(world.await(reader).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(rig.number(database, COUNT)).isEqualTo(2_000);
  }

  @Test
  void theAnswerToAChangeWaitsForWhatIsNearlyStored() {
    CompletableFuture<Answer> write = rig.send(query(randomRows(6_000)));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 50);
    make(Change.BLOCK_WRITES);

    assertThat(rig.describe(database).getUsage().getRowsWritten()).isEqualTo(6_000);
    assertThat(world.await(write).getResults(0).hasOk()).isTrue();
  }

  @Test
  void aGroupsRotationStopsARequestThatHasStoredSomeOfItsCommits() {
    var script = rig.send(query(randomRows(5_000), INSERT, LONG_READ));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 50);
    rig.duringNextTurn(() -> make(Change.GROUP_ROTATION));

    assertThat(world.awaitFailure(script).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(rows()).isEqualTo(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScriptOutlivesItsClientOnlyWhileItsEdgeVouchesForItsToken(boolean edgeHasRestarted) {
    var script = rig.send(query(randomRows(5_000), INSERT, LONG_READ));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 50);
    rig.duringNextTurn(() -> {
      rig.clientsWait = false;
      rig.edgeHasRestarted = edgeHasRestarted;
      world.runFor(Duration.ofSeconds(9));
    });
    world.runUntil(script::isDone);

    rig.clientsWait = true;
    rig.edgeHasRestarted = false;
    assertThat(rows()).isEqualTo(edgeHasRestarted ? 5_000 : 5_001);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 15, 35})
  void theEdgeIsAskedAboutEveryWaitingWrite(int millisOneWay) {
    world.network().setLatency((_, _) -> Duration.ofMillis(millisOneWay).toNanos());
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    rig.send(rig.query(database, "DELETE FROM t"));
    for (int i = 0; i < 8; i++) {
      world.runFor(Duration.ofMillis(20));
      var waiting = rig.query(database, INSERT);
      var write = rig.send(waiting);
      world.runFor(Duration.ofMillis(20 * i));
      rig.unawaited = waiting.getAttempt();
      world.runFor(Duration.ofMillis(400));
      assertThat(write).as("write %s", i).isCompletedExceptionally();
    }
    rig.run(rig.query(database, "COMMIT").setBaton(holder));
  }

  private CompletableFuture<Answer> sendSlowly(int rows) {
    int records = rig.pageRecords("a", SHARD);
    CompletableFuture<Answer> large = rig.send(query(randomRows(rows)));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > records + 50);
    world.network().setLatency((_, _) -> Duration.ofMillis(120).toNanos());
    return large;
  }

  private static String randomRows(int rows) {
    return fill(rows).replace("printf('%.*c', 4000, 'x')", "randomblob(4000)");
  }

  private Query.Builder query(String... statements) {
    return rig.query(database, statements)
        .setGrant(HostRig.GRANT.toBuilder().setTokenGeneration(0));
  }

  private long rows() {
    rig.areTokensDead = false;
    return rig.number(database, COUNT);
  }

  /** Returns once the change has to hold. */
  private void make(Change change) {
    Database.Builder changed = database.toBuilder();
    switch (change) {
      case BLOCK_WRITES -> changed.getConfigurationBuilder().setBlockWrites(true);
      case SIZE_LIMIT -> changed.getConfigurationBuilder().setSizeLimitBytes(16 << 10);
      case ROTATION -> changed.setTokenGeneration(1);
      case GROUP_ROTATION -> rig.areTokensDead = true;
      case OVER_LIMIT -> rig.isOverLimit = true;
    }
    if (changed.build().equals(database)) {
      world.runFor(Duration.ofSeconds(4));
    } else {
      rig.feed(SHARD, Entry.newBuilder().setDatabaseChanged(changed));
      world.await(rig.enforce(database));
    }
  }
}
