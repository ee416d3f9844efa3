package dev.flotilla.object;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectTest extends OneDatabase {
  @Test
  void aReadThatSawAnUnreplicatedWriteNeverLeaves() {
    cutLeaderFromFollowers();
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(50));
    CompletableFuture<Answer> read = rig.send(rig.query(database, COUNT));

    assertThat(world.awaitFailure(write).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(HostRig.number(world.await(read))).isZero();
  }

  /** A lone read sees the stored version, and so never meets the gate. This one sees the head. */
  @Test
  void norDoesOneThatBeginsATransaction() {
    rig.run(database, COUNT);
    cutLeaderFromFollowers();
    rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(50));

    Answer read = rig.run(rig.open(database, COUNT, "BEGIN"));

    assertThat(HostRig.number(read)).isZero();
  }

  @Test
  void aCommitJustBeforeTheLockIsNoErrorForAStreamThatKeepsItsConnection() {
    String baton = rig.run(rig.open(database, INSERT, "PRAGMA recursive_triggers = 1")).getBaton();
    for (int round = 0; round < 200; round++) {
      var other = rig.send(rig.query(database, "UPDATE t SET v = v + 1"));
      baton = rig.run(rig.open(database, "UPDATE t SET v = v + 1").setBaton(baton)).getBaton();
      world.await(other);
    }

    assertThat(rig.number(database, "SELECT v FROM t")).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-- name: Count\n", "/* insert */ /**/"})
  void aLoneReadDoesNotWaitForAnothersCommit(String comment) {
    assertAnsweredBesideASlowCommit(comment + COUNT);
  }

  @Test
  void norDoesAPragmaThatOnlyReads() {
    assertAnsweredBesideASlowCommit("PRAGMA user_version");
  }

  @Test
  void norOneThatDescribesATable() {
    assertAnsweredBesideASlowCommit("PRAGMA main.table_info(t)");
  }

  @Test
  @ExpectedToFail("the other's commit")
  void norAReadTransactionThatStaysOpen() {
    assertOpensBesideASlowCommit("BEGIN");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN TRANSACTION READONLY",
        "PRAGMA integrity_check",
        "PRAGMA quick_check",
        "PRAGMA foreign_key_check"
      })
  void norOneThatCannotWriteNorACheck(String first) {
    assertOpensBesideASlowCommit(first);
  }

  /** This is why it waits: on the stored version, its write would fail as stale. */
  @Test
  void aTransactionThatReadsBesideASlowCommitCanStillWrite() {
    var _ = startSlowCommit();
    Answer read = rig.run(rig.open(database, "BEGIN", COUNT));

    rig.run(rig.query(database, INSERT, "COMMIT").setBaton(read.getBaton()));

    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  private CompletableFuture<Answer> startSlowCommit() {
    rig.run(database, COUNT);
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(20));
    return write;
  }

  private void assertOpensBesideASlowCommit(String first) {
    CompletableFuture<Answer> write = startSlowCommit();

    rig.run(rig.open(database, first, COUNT));

    assertThat(write).as("the other's commit").isNotDone();
  }

  private void assertAnsweredBesideASlowCommit(String read) {
    CompletableFuture<Answer> write = startSlowCommit();

    assertThat(rig.number(database, read)).isZero();
    assertThat(write).as("the other's commit").isNotDone();
    world.await(write);
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @Test
  void aPipelineThatRunsOutOfTimeAtTheLockStillWaitsForItsEarlierCommit() {
    world.machine("b").disk().setSyncTime(Duration.ofSeconds(35));
    world.machine("c").disk().setSyncTime(Duration.ofSeconds(35));
    // The first commit's backlog keeps the lock from the second.
    CompletableFuture<Answer> write = rig.send(rig.query(database, fill(5_000), INSERT));

    world.runFor(Duration.ofSeconds(33));

    assertThat(write).isNotDone();
  }

  @Test
  void aWriteThatLooksLikeAReadFollowsTheCommitBeforeIt() {
    rig.run(database, COUNT);
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
    rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(20));

    rig.run(database, "WITH w AS (SELECT * FROM t) INSERT INTO t SELECT * FROM w");

    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void writesBeforeAnOverrunAreAppliedOnce() {
    rig.run(database, COUNT);
    String slow =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000)"
            + " SELECT count(*) FROM n";

    rig.run(database, INSERT, INSERT, slow, INSERT);

    assertThat(world.context("a").metrics().counter("flotilla.objects.overruns").count())
        .isPositive();
    assertThat(rig.number(database, COUNT)).isEqualTo(3);
    assertThat(rig.describe(database).getUsage().getWrites()).isEqualTo(4);
  }

  @Test
  void aStreamWithNothingToLoseOutlivesItsLeaderAndTheIdleLimit() {
    String first = rig.run(rig.open(database, INSERT)).getBaton();
    String second = rig.run(rig.open(database, COUNT).setBaton(first)).getBaton();
    var replayed = rig.send(rig.open(database, INSERT).setBaton(first));
    assertThat(world.awaitFailure(replayed).code()).isEqualTo(Code.STREAM_EXPIRED);

    world.runFor(Duration.ofMinutes(6));
    String third = rig.run(rig.open(database, COUNT).setBaton(second)).getBaton();
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    Answer answer = rig.run(rig.query(database, "SELECT last_insert_rowid()").setBaton(third));
    assertThat(HostRig.number(answer)).isEqualTo(1);
  }

  @Test
  void writersQueueBehindATransactionWhileReadersGoOn() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    CompletableFuture<Answer> queued = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofSeconds(2));
    assertThat(queued).isNotDone();
    assertThat(rig.number(database, COUNT)).isZero();

    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    world.await(queued);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aQueuedWriteFailsAsSoonAsItsSnapshotIsStale() {
    String holder = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    String reader = rig.run(rig.open(database, "BEGIN", COUNT)).getBaton();
    CompletableFuture<Answer> next = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    CompletableFuture<Answer> doomed = rig.send(rig.open(database, INSERT).setBaton(reader));
    world.runFor(Duration.ofMillis(100));
    assertThat(doomed).isNotDone();

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    world.runFor(Duration.ofMillis(100));

    assertThat(next).isCompleted();
    assertThat(doomed).isCompleted();
    assertThat(doomed.join().getResults(0).getError().getCode()).isEqualTo("SQLITE_BUSY_SNAPSHOT");
  }

  @Test
  void aWriteWaitsForOneTransactionHoweverManyAreQueued() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> next = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    CompletableFuture<Answer> last = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(100));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    world.runFor(Duration.ofMillis(100));

    assertThat(write).isCompleted();
    assertThat(next).isCompleted();
    assertThat(last).isNotDone();
  }

  @Test
  void queuedTransactionsWhoseClientsHaveGoneDoNotTakeTurnsWithTheLock() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    var ghosts =
        Stream.generate(() -> rig.send(rig.open(database, "BEGIN IMMEDIATE"))).limit(5).toList();
    rig.clientsWait = false;
    ghosts.forEach(
        ghost -> assertThat(world.awaitFailure(ghost).code()).isEqualTo(Code.UNAVAILABLE));

    rig.clientsWait = true;
    rig.run(database, INSERT);
  }

  @Test
  void readersAreLetInWhileTheQueueOfWritersIsFull() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> last = new CompletableFuture<>();
    for (int i = 0; i < 3400; i++) {
      last = rig.send(rig.query(database, INSERT));
      world.runFor(Duration.ofMillis(2));
    }

    assertThat(world.awaitFailure(last).code()).isEqualTo(Code.OVERLOADED);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void anIdleTransactionIsRolledBackAndItsBatonIsDead() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    rig.run(database, INSERT);

    var late = rig.send(rig.query(database, "COMMIT").setBaton(baton));
    assertThat(world.awaitFailure(late).code()).isEqualTo(Code.STREAM_EXPIRED);
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @Test
  void aDeleteEndsOpenTransactionsAndQueuedWrites() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    CompletableFuture<Answer> queued = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(100));
    rig.delete(database);

    assertThat(world.awaitFailure(queued).code()).isEqualTo(Code.NOT_FOUND);
    var commit = rig.send(rig.query(database, "COMMIT").setBaton(baton));
    assertThat(world.awaitFailure(commit).code()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void objectsSleepPastTheBudgetAndWakeWithTheirData() {
    List<Database> many = Stream.generate(rig::create).limit(200).toList();
    many.forEach(
        each -> rig.run(each, "CREATE TABLE t AS SELECT " + each.getRoute().getSequence()));

    assertThat(world.context("a").metrics().get("flotilla.objects.awake").gauge().value())
        .isLessThan(100);
    for (Database each : many) {
      assertThat(rig.number(each, "SELECT * FROM t")).isEqualTo(each.getRoute().getSequence());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE u(v)", "VIRTUAL TABLE u USING fts5(v)"})
  void databasesThatPassConnectionsOnSeeOnlyTheirOwnDataAndSchema(String table) {
    List<Database> many = Stream.generate(rig::create).limit(120).toList();
    for (Database each : many) {
      long number = each.getRoute().getSequence();
      List<String> setUp = new ArrayList<>(List.of("CREATE " + table));
      // Enough for a schema of several pages, whose last one differs between thirds of them.
      for (int i = 0; i < 12; i++) {
        setUp.add("CREATE VIEW w%d AS SELECT '%s'".formatted(i, "x".repeat(600)));
      }
      setUp.add("CREATE VIEW third AS SELECT " + number % 3);
      setUp.add("INSERT INTO u VALUES (" + number + ")");
      rig.run(each, setUp.toArray(String[]::new));
    }
    for (int round = 1; round <= 3; round++) {
      for (Database each : many) {
        long number = each.getRoute().getSequence();
        assertThat(rig.number(each, "SELECT sum(v) FROM u")).isEqualTo(round * number);
        assertThat(rig.number(each, "SELECT * FROM third")).isEqualTo(number % 3);
        rig.run(each, "INSERT INTO u SELECT max(v) FROM u");
      }
    }
  }

  @Test
  void aQueuedWriteEndsBeforeItsEdgeGivesUp() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    long start = world.nanos();
    Answer answer = world.await(rig.send(rig.query(database, INSERT).setPatienceMillis(600)));

    assertThat(answer.getResults(0).getError().getCode()).isEqualTo("SQLITE_BUSY");
    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofMillis(600));
  }

  @Test
  void aLargeCommitThatLosesItsLeaderHalfWayLeavesNoTrace() {
    rig.send(rig.query(database, fill(5000)));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 100);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(1));
    assertThat(rig.pageRecords("b", SHARD)).isLessThan(10);
    rig.run(database, fill(5000));
    assertThat(rig.number(database, COUNT)).isEqualTo(5001);
    assertThat(rig.describe(database).getUsage().getWrites()).isEqualTo(3);
  }

  @Test
  void aDamagedPageIsAnsweredFromAnotherReplicaAndMended() {
    rig.run(database, INSERT);
    world.machine("a").crash();
    world.machine("a").restart();
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 0);
    world.runFor(Duration.ofSeconds(30));
    assertThat(rig.describe(database).getLeader()).isEqualTo("a");
    var store = world.context("a").store();
    int records = rig.pageRecords("a", SHARD);
    try (View.Scan scan = store.scanPrefix(Space.STATE, new Key().int32(SHARD).tag('p').bytes())) {
      while (scan.next()) {
        store.write(new Batch().delete(Space.STATE, scan.key()));
      }
    }

    assertThat(rig.number(database, COUNT)).isEqualTo(1);
    world.runUntil(() -> rig.pageRecords("a", SHARD) == records);
  }

  @Test
  void largeAnswersThatWaitAtTheGateShareOneBudget() {
    world.machine("b").disk().setSyncTime(Duration.ofMillis(200));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(200));
    String large = "SELECT zeroblob(7000000) FROM (VALUES (1), (2), (3), (4))";
    var answers =
        Stream.generate(() -> rig.send(rig.query(database, INSERT, large))).limit(12).toList();

    assertThat(
            answers.stream()
                .map(answer -> world.await(answer).getResults(1).getError().getMessage()))
        .contains("")
        .anyMatch(message -> message.contains("shared limit on answers"));
    rig.run(database, large);
  }

  @Test
  void commitsThatChangeNoPageWaitForTheLogToo() {
    rig.run(database, INSERT);
    world.machine("b").disk().setSyncTime(Duration.ofMillis(200));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(200));
    String[] script = Collections.nCopies(5000, "UPDATE t SET v = v").toArray(String[]::new);
    script[script.length - 1] = INSERT;
    CompletableFuture<Answer> writes = rig.send(rig.query(database, script));
    world.runFor(Duration.ofMillis(50));

    assertThat(rig.number(database, COUNT)).as("rows before the script's end").isEqualTo(1);
    world.await(writes);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void rotationEndsTheOldTokensAtOnce() {
    var old = GRANT.toBuilder().setTokenGeneration(0);
    rig.run(rig.query(database, COUNT).setGrant(old));
    rig.feed(
        SHARD, Entry.newBuilder().setDatabaseChanged(database.toBuilder().setTokenGeneration(1)));

    var refused = rig.send(rig.query(database, COUNT).setGrant(old));
    assertThat(world.awaitFailure(refused).code()).isEqualTo(Code.UNAUTHORIZED);
  }
}
