package dev.flotilla.object.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long each writer keeps the others from a database's write lock. */
class WriteLockTest extends OneDatabase {
  private static final String LONG_READ =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000000)"
          + " SELECT count(*) FROM n";

  @Test
  void aRequestThatCommitsAndBeginsAgainLetsTheWaitingWritersIn() {
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE", INSERT)).getBaton();
    var waiting = queue(rig.query(database, INSERT));

    Answer next =
        rig.run(rig.open(database, INSERT, "COMMIT", "BEGIN IMMEDIATE", INSERT).setBaton(baton));

    assertThat(next.getResultsList()).allMatch(StreamResult::hasOk);
    world.runFor(Duration.ofSeconds(1));
    assertThat(waiting).isCompleted();
    rig.run(rig.query(database, "COMMIT").setBaton(next.getBaton()));
    assertThat(rig.number(database, COUNT)).isEqualTo(4);
  }

  @Test
  void aLongReadAfterAWriteLetsTheNextWriterIn() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var both = queue(rig.query(database, INSERT, LONG_READ, "INSERT INTO t VALUES (3)"));
    queue(rig.query(database, "INSERT INTO t VALUES (2)"));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(world.await(both).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(rig.number(database, "SELECT 0 + group_concat(v, '') FROM t")).isEqualTo(123);
  }

  @Test
  void aKeyedRequestThatGaveUpTheLockEarlyIsAnsweredAgainAndAppliedOnce() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var first = queue(rig.query(database, INSERT, LONG_READ).setIdempotencyKey("key"));
    queue(rig.query(database, INSERT));
    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    Answer answer = world.await(first);

    assertThat(rig.run(rig.query(database, INSERT, LONG_READ).setIdempotencyKey("key")))
        .isEqualTo(answer);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aLongReadBeforeAWriteIsNotRunAgainUnderTheLock() {
    String holder = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    var both = queue(rig.query(database, COUNT, LONG_READ, INSERT));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(HostRig.number(world.await(both))).as("the count from before the wait").isZero();
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aWholeTransactionThatHasReadForLongStillStartsAgainRatherThanFail() {
    String holder = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    var batch = queue(rig.query(database, "BEGIN", COUNT, LONG_READ, INSERT, "COMMIT"));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(world.await(batch).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void transactionsWaitInTheirThousandsAndNeverTakeTheRoomOfBriefWrites() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> transactions = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      transactions.add(rig.send(rig.open(database, "BEGIN IMMEDIATE")));
      world.runFor(Duration.ofNanos(300_000));
    }
    assertThat(transactions.subList(0, 2_700)).noneMatch(CompletableFuture::isDone);
    assertThat(world.awaitFailure(transactions.getLast()).code()).isEqualTo(Code.OVERLOADED);

    var write = queue(rig.query(database, INSERT));
    assertThat(rig.number(database, COUNT)).isZero();
    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    assertThat(world.await(write).getResults(0).hasOk()).isTrue();
  }

  @Test
  void aBusyDatabaseRefusesNothingWhileItsCommitsAreStoredLate() {
    List<CompletableFuture<Answer>> writes = new ArrayList<>(List.of(sendWriteThatIsStoredLate()));
    for (int i = 0; i < 2_000; i++) {
      writes.add(rig.send(rig.query(database, INSERT)));
      world.runFor(Duration.ofNanos(100_000));
    }

    writes.forEach(world::await);
    assertThat(rig.number(database, COUNT)).isEqualTo(writes.size());
  }

  @Test
  void aLoneBeginIsAnsweredBeforeTheLastCommitIsStoredButNothingThatShowsIt() {
    CompletableFuture<Answer> write = sendWriteThatIsStoredLate();

    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    assertThat(write).isNotDone();

    CompletableFuture<Answer> read = rig.send(rig.open(database, COUNT).setBaton(baton));
    world.runFor(Duration.ofMillis(100));
    assertThat(read).isNotDone();
    assertThat(HostRig.number(world.await(read))).isOne();
  }

  @Test
  void aBeginThatComesWithAReadWaitsForIt() {
    sendWriteThatIsStoredLate();

    CompletableFuture<Answer> read = rig.send(rig.open(database, "BEGIN IMMEDIATE", COUNT));
    world.runFor(Duration.ofMillis(100));
    assertThat(read).isNotDone();
  }

  @Test
  void aQueueOfManyTurnsDrainsWhole() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> writes =
        Stream.generate(() -> rig.send(rig.query(database, INSERT))).limit(200).toList();
    world.runFor(Duration.ofSeconds(1));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    world.runFor(Duration.ofMillis(100));
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(rig.number(database, COUNT)).isEqualTo(200);
  }

  @Test
  void aWriteThatGetsTheLockOnlyAsItsTimeRunsOutIsToldThatItWasLocked() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    var write = rig.send(rig.query(database, INSERT).setPatienceMillis(2_000));
    world.runFor(Duration.ofMillis(700));

    world.machine("a").pause();
    world.runFor(Duration.ofMillis(310));
    world.machine("a").resume();

    assertThat(world.await(write).getResults(0).getError().getCode()).isEqualTo("SQLITE_BUSY");
  }

  @Test
  void oneThatRunsOutOfTimeBehindManyTransactionsIsToldSo() {
    queueTransactions(20, Duration.ofMillis(80));
    var last = rig.send(rig.open(database, "BEGIN IMMEDIATE").setPatienceMillis(2_000));

    SqlError error = world.await(last).getResults(0).getError();

    assertThat(error.getCode()).isEqualTo("SQLITE_BUSY");
    assertThat(error.getMessage())
        .containsPattern("while \\d+ interactive transactions")
        .contains("one batch");
  }

  /**
   * Tasks take no time here, so this shows that a turn waits for no timer, and not for the last
   * commit.
   */
  @Test
  void aTurnTakesUnderAMillisecondMoreThanTwoReadsWould() {
    Duration think = Duration.ofMillis(80);
    Duration read =
        timeOf(() -> IntStream.range(0, 100).forEach(_ -> rig.run(database, "SELECT 1")))
            .dividedBy(100);

    Duration turn = timeOf(() -> world.await(queueTransactions(100, think))).dividedBy(100);

    assertThat(rig.number(database, COUNT)).isEqualTo(100);
    assertThat(turn.minus(think.plus(read).multipliedBy(2))).isLessThan(Duration.ofMillis(1));
  }

  private Duration timeOf(Runnable work) {
    long startNanos = world.nanos();
    work.run();
    return Duration.ofNanos(world.nanos() - startNanos);
  }

  private CompletableFuture<?> queueTransactions(int count, Duration roundTrip) {
    Loop loop = world.context("a").loop();
    Function<Query.Builder, CompletableFuture<Answer>> sendLater =
        query -> Futures.delay(loop, roundTrip).thenCompose(_ -> rig.send(query));
    return Futures.all(
        Stream.generate(() ->
                rig.send(rig.open(database, "BEGIN IMMEDIATE"))
                    .thenCompose(
                        it -> sendLater.apply(rig.open(database, INSERT).setBaton(it.getBaton())))
                    .thenCompose(it ->
                        sendLater.apply(rig.query(database, "COMMIT").setBaton(it.getBaton()))))
            .limit(count)
            .toList());
  }

  @Test
  void afterAFailoverFewOfTheWaitingWritersNeedAWorker() {
    rig.run(database, fill(60));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> writes = new ArrayList<>();
    for (int row = 1; row <= 60; row++) {
      writes.add(rig.send(rig.query(database, "UPDATE t SET v = upper(v) WHERE rowid = " + row)));
      world.runFor(Duration.ofMillis(2));
    }

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    writes.forEach(world::await);
    assertThat(overruns("b") + overruns("c")).isLessThan(10);
    assertThat(rig.number(database, COUNT + " WHERE v GLOB 'X*'")).isEqualTo(60);
  }

  private CompletableFuture<Answer> queue(Query.Builder query) {
    CompletableFuture<Answer> answer = rig.send(query);
    world.runFor(Duration.ofMillis(10));
    return answer;
  }

  private double overruns(String host) {
    return world.context(host).metrics().counter("flotilla.objects.overruns").count();
  }

  private CompletableFuture<Answer> sendWriteThatIsStoredLate() {
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(20));
    return write;
  }
}
