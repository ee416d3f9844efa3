package dev.flotilla.host.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Settle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams, while their shard's leader moves from {@code a} to {@code b}. */
class StreamHandoffTest extends OneDatabase {
  /** As when a stop has used its time up, or the leader is starved. */
  private static final Duration LITTLE_GRACE = Duration.ofMillis(3_500);

  private static final String LONG_READ =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 12000000) SELECT"
          + " count(*) FROM n";

  @Test
  void anIdleStreamGoesOnUnderTheNewLeader() {
    String baton = rig.run(rig.open(database, fill(3))).getBaton();

    moveLeader();
    world.runFor(Duration.ofSeconds(1));

    assertThat(rig.describe(database).getLeader()).isEqualTo("b");
    Answer answer = rig.run(rig.query(database, "SELECT last_insert_rowid()").setBaton(baton));
    assertThat(HostRig.number(answer)).isEqualTo(3);
  }

  @Test
  void theLeaderWaitsForATransactionAndHoldsBackOnlyNewStreams() {
    world.runFor(Duration.ofSeconds(10));
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    moveLeader();
    world.runFor(Duration.ofMillis(500));

    CompletableFuture<Answer> held = rig.send(rig.open(database, "BEGIN", INSERT));
    assertThat(rig.number(database, COUNT)).isZero();
    assertThat(held).isNotDone();
    rig.run(rig.query(database, "COMMIT").setBaton(baton));

    rig.run(rig.query(database, "COMMIT").setBaton(world.await(held).getBaton()));
    assertThat(rig.describe(database).getLeader()).isEqualTo("b");
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aTransactionThatStaysOpenEndsWithItsStreamAndSparesTheOthers() {
    world.runFor(Duration.ofSeconds(10));
    String stubborn = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    String idle = rig.run(rig.open(database, COUNT)).getBaton();

    moveLeader();
    world.runFor(Duration.ofSeconds(2));

    assertThat(world.awaitFailure(rig.send(rig.query(database, INSERT).setBaton(stubborn))).code())
        .isEqualTo(Code.STREAM_EXPIRED);
    assertThat(HostRig.number(rig.run(rig.query(database, COUNT).setBaton(idle)))).isZero();
  }

  @Test
  void whatIsHeldBackCountsAgainstItsAccount() {
    world.runFor(Duration.ofSeconds(10));
    rig.run(rig.open(database, "BEGIN", INSERT));
    moveLeader();
    world.runFor(Duration.ofMillis(300));

    List<CompletableFuture<Answer>> held = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      held.add(rig.send(rig.open(database, "x".repeat(15 << 20))));
      world.runFor(Duration.ofMillis(20));
    }

    assertThat(held.getFirst()).isNotDone();
    assertThat(held.getLast()).isDone();
    assertThat(world.awaitFailure(held.getLast()).code()).isEqualTo(Code.OVERLOADED);
  }

  @Test
  void aWriteThatWaitsForTheLockIsSentBackAndKeepsItsStoredSql() {
    world.runFor(Duration.ofSeconds(10));
    Query.Builder store = rig.open(database);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(INSERT);
    Query.Builder write = rig.open(database).setBaton(rig.run(store).getBaton());
    write.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> waiting = rig.send(write);
    CompletableFuture<Answer> begin = rig.send(rig.open(database, "BEGIN IMMEDIATE"));

    moveLeader();

    assertThat(world.awaitFailure(begin).code()).isEqualTo(Code.FENCED);
    assertThat(world.awaitFailure(waiting).code()).isEqualTo(Code.FENCED);
    rig.run(write);
    assertThat(rig.describe(database).getLeader()).isEqualTo("b");
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRequestThatHasMadeSomeOfItsCommitsIsWaitedFor() {
    world.runFor(Duration.ofSeconds(10));
    String first = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> second = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    // It passes the second transaction once, and its large commit ends that turn.
    CompletableFuture<Answer> script = rig.send(rig.query(database, fill(5_000), INSERT));
    world.runFor(Duration.ofMillis(100));
    rig.run(rig.query(database, "COMMIT").setBaton(first));
    String between = world.await(second).getBaton();

    moveLeader();
    world.runFor(Duration.ofSeconds(5));
    assertThat(script).isNotDone();
    rig.run(rig.query(database, "COMMIT").setBaton(between));

    world.await(script);
    world.runUntil(() -> rig.leads("b"));
    assertThat(rig.number(database, COUNT)).isEqualTo(5_001);
  }

  @Test
  void soIsItsAnswerThoughItHasOnlyOneCommit() {
    world.runFor(Duration.ofSeconds(10));
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE", INSERT)).getBaton();
    var second = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    var chained =
        rig.send(rig.open(database, "COMMIT", "BEGIN IMMEDIATE", "ROLLBACK").setBaton(baton));

    endAfterTransactionsHaveHadTheirTime(world.await(second).getBaton());

    assertThat(world.await(chained).getResultsList()).allMatch(StreamResult::hasOk);
    world.runUntil(() -> rig.leads("b"));
  }

  @Test
  void theStreamOfARequestThatHasJustFinishedGoesAlong() {
    world.runFor(Duration.ofSeconds(10));
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    Query.Builder write = rig.open(database, LONG_READ, INSERT);
    write.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    CompletableFuture<Answer> written = rig.send(write);
    world.runFor(Duration.ofMillis(10));

    endAfterTransactionsHaveHadTheirTime(holder);

    Query.Builder next = rig.open(database).setBaton(world.await(written).getBaton());
    next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    world.runUntil(() -> rig.leads("b"));
    assertThat(HostRig.number(rig.run(next))).isOne();
  }

  /** The request that waits behind it then finishes, and waits a while for its quorum. */
  private void endAfterTransactionsHaveHadTheirTime(String holder) {
    world.network().setLatency((_, _) -> Duration.ofMillis(20).toNanos());
    moveLeader();
    world.runFor(Duration.ofMillis(1_100));
    var _ = rig.send(rig.query(database, "ROLLBACK").setBaton(holder));
  }

  @Test
  void writesThatBeginWithWithAreHeldBackLikeOthers() {
    String write = "WITH one AS (SELECT 1) INSERT INTO t SELECT * FROM one";
    world.runFor(Duration.ofSeconds(10));
    rig.run(rig.open(database, "BEGIN", COUNT));
    moveLeader();
    world.runFor(Duration.ofMillis(200));

    var twice = rig.send(rig.query(database, write, COUNT, write));
    var beforeARead = rig.send(rig.query(database, write, COUNT));
    var last = rig.send(rig.query(database, COUNT, write));
    world.runFor(Duration.ofMillis(300));

    assertThat(twice).isNotDone();
    assertThat(beforeARead).isNotDone();
    assertThat(last).isCompleted();
    world.await(twice);
    world.await(beforeARead);
    assertThat(rig.leads("b")).isTrue();
    assertThat(rig.number(database, COUNT)).isEqualTo(4);
  }

  @Test
  void otherDatabasesDoNotWaitWithARequestThatIsHalfDone() {
    Database neighbour = rig.create();
    rig.run(neighbour, "CREATE TABLE t(v)");
    world.runFor(Duration.ofSeconds(10));
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> script = sendScriptThatWaitsAfterLongWork();
    moveLeader();

    Duration waited = Duration.ZERO;
    for (int i = 0; i < 7; i++) {
      long start = world.nanos();
      rig.run(neighbour, "BEGIN", INSERT, "COMMIT");
      waited = waited.plusNanos(world.nanos() - start);
      world.runFor(Duration.ofMillis(900));
    }
    assertThat(waited).isLessThan(Duration.ofMillis(1_600));
    assertThat(script).isNotDone();
    assertThat(rig.leads("a")).isTrue();

    assertThat(world.await(script).getResultsList()).allMatch(StreamResult::hasOk);
    world.runUntil(() -> rig.leads("b"));
  }

  @Test
  void aScriptThatHasRunForLongIsNotSentBackToStartAgain() {
    world.runFor(Duration.ofSeconds(10));
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> script = sendScriptThatWaitsAfterLongWork();

    moveLeader();
    world.runFor(Duration.ofSeconds(4));
    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(world.await(script).getResultsList()).allMatch(StreamResult::hasOk);
    world.runUntil(() -> rig.leads("b"));
  }

  @Test
  void aLeaderThatIsStoppedWaitsForATransactionAndPassesStoredSqlOn() {
    Query.Builder store = rig.open(database);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    Query.Builder next = rig.open(database).setBaton(rig.run(store).getBaton());
    next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    String open = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();

    CompletableFuture<Void> handedOver = rig.handOver("a");
    world.runFor(Duration.ofMillis(800));
    rig.run(rig.query(database, "COMMIT").setBaton(open));
    world.await(handedOver);

    assertThat(rig.leads("a")).isFalse();
    assertThat(HostRig.number(rig.run(next))).isOne();
  }

  @Test
  void aLongRequestCostsNoNeighbourItsStreamsWhenTheLeaderIsStopped() {
    Database neighbour = rig.create();
    rig.run(neighbour, "CREATE TABLE t(v)");
    Query.Builder store = rig.open(neighbour);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    Query.Builder next = rig.open(neighbour).setBaton(rig.run(store).getBaton());
    next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> script = sendScriptThatWaitsAfterLongWork();

    CompletableFuture<Void> handedOver = rig.handOver("a", LITTLE_GRACE);
    world.runFor(Duration.ofMillis(1_800));
    String open = rig.run(rig.open(neighbour, "BEGIN", INSERT)).getBaton();
    world.runFor(Duration.ofMillis(900));
    rig.run(rig.query(neighbour, "COMMIT").setBaton(open));
    world.await(handedOver);

    assertThat(rig.leads("a")).isFalse();
    assertThat(HostRig.number(rig.run(next))).isOne();
    assertThat(world.awaitFailure(script).code()).isEqualTo(Code.FENCED);
  }

  @Test
  void aRequestThatHasCommittedAndWaitsBehindAnIdleTransactionFinishesAtAStop() {
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE", INSERT)).getBaton();
    var _ = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    var chained = rig.send(rig.open(database, "COMMIT", "BEGIN IMMEDIATE").setBaton(baton));
    world.runFor(Duration.ofMillis(100));

    world.await(rig.handOver("a", LITTLE_GRACE));

    assertThat(world.await(chained).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void andItsStoredSqlStillGoesAlong() {
    Query.Builder store = rig.open(database, "BEGIN IMMEDIATE", INSERT);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    String baton = rig.run(store).getBaton();
    var _ = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    var chained = rig.send(rig.open(database, "COMMIT", INSERT).setBaton(baton));
    world.runFor(Duration.ofMillis(100));
    assertThat(chained).isNotDone();

    world.await(rig.handOver("a", LITTLE_GRACE));

    assertThat(rig.leads("a")).isFalse();
    Query.Builder next = rig.open(database).setBaton(world.await(chained).getBaton());
    next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
    assertThat(HostRig.number(rig.run(next))).isEqualTo(2);
  }

  @Test
  void thoseThatHaveNoTimeToFinishStillTellOfTheirCommits() {
    List<Answer> answers = answersOfALongQueue(() -> rig.handOver("a", LITTLE_GRACE));

    assertThat(answers).allMatch(it -> it.getResults(0).hasOk());
    assertThat(answers)
        .anyMatch(it ->
            it.getResults(1).getError().getMessage().contains("stopped")
                && it.getResults(2).hasError());
    assertThat(rig.number(database, COUNT)).isEqualTo(answers.size());
  }

  @Test
  void aStopCutsNoRequestShort() {
    List<Answer> answers = answersOfALongQueue(() -> rig.handOver("a"));

    assertThat(rig.leads("a")).isFalse();
    assertThat(answers)
        .filteredOn(it -> it.getResults(1).hasError())
        .as("requests that were cut short")
        .allSatisfy(
            it -> assertThat(it.getResults(1).getError().getCode()).isEqualTo("SQLITE_BUSY"));
  }

  /** Each of them leaves a transaction open for 10 s, and the others wait for 30 s at most. */
  @Test
  void mostOfThoseAreBusyWithNoStopToo() {
    assertThat(answersOfALongQueue(() -> completedFuture(null)))
        .filteredOn(it -> it.getResults(1).getError().getCode().equals("SQLITE_BUSY"))
        .hasSizeGreaterThan(190);
  }

  @Test
  void aStopWaitsForAScriptThatHasHalfAMinuteToGo() {
    var holder = rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> script = sendScriptThatWaitsAfterLongWork();

    CompletableFuture<Void> handedOver = rig.handOver("a");
    for (int i = 0; i < 5; i++) {
      world.runFor(Duration.ofSeconds(5));
      holder = rig.run(rig.open(database, COUNT).setBaton(holder.getBaton()));
    }
    rig.run(rig.query(database, "COMMIT").setBaton(holder.getBaton()));
    world.await(handedOver);

    assertThat(world.await(script).getResultsList()).allMatch(StreamResult::hasOk);
    assertThat(rig.leads("a")).isFalse();
  }

  private List<Answer> answersOfALongQueue(Supplier<CompletableFuture<Void>> stop) {
    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> chained = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      chained.add(
          rig.send(rig.open(database, "BEGIN IMMEDIATE", INSERT))
              .thenCompose(it ->
                  rig.send(
                      rig.open(database, "COMMIT", "BEGIN IMMEDIATE", INSERT)
                          .setBaton(it.getBaton()))));
    }
    world.runFor(Duration.ofMillis(500));
    var _ = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    world.runUntil(() -> rig.number(database, COUNT) == chained.size());

    world.await(stop.get());

    return chained.stream().map(world::await).toList();
  }

  @Test
  void aDatabaseThatOnceHadALongRequestDoesNotWaitForAnothers() {
    Database early = rig.create();
    Database late = rig.create();
    rig.run(early, "CREATE TABLE t(v)");
    rig.run(late, "CREATE TABLE t(v)");
    world.runFor(Duration.ofSeconds(10));
    String holder = rig.run(rig.open(early, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> brief = sendScriptThatWaitsAfterLongWork(early);
    String stubborn = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var _ = sendScriptThatWaitsAfterLongWork();
    moveLeader();
    world.runFor(Duration.ofSeconds(3));
    rig.run(rig.query(early, "COMMIT").setBaton(holder));
    world.await(brief);

    // Long requests overlap, until the hand-over holds their databases.
    for (int second = 3; second <= 33; second++) {
      stubborn = rig.run(rig.open(database, COUNT).setBaton(stubborn)).getBaton();
      if (second == 20) {
        var _ = sendScriptThatWaitsAfterLongWork();
      }
      if (second == 30) {
        holder = rig.run(rig.open(late, "BEGIN IMMEDIATE")).getBaton();
        brief = sendScriptThatWaitsAfterLongWork(late);
      }
      assertServedWithinASecond(early);
    }
    CompletableFuture<Answer> held;
    do {
      held = rig.send(rig.open(late, COUNT));
      world.runFor(Duration.ofMillis(100));
    } while (held.isDone() && rig.leads("a"));
    rig.run(rig.query(late, "COMMIT").setBaton(holder));
    world.await(brief);

    assertServedWithinASecond(early, late);
    assertThat(held).isCompleted();
    for (int second = 0; second < 7; second++) {
      assertServedWithinASecond(early, late);
    }
    assertThat(rig.leads("a")).isTrue();
    world.runUntil(() -> rig.leads("b"));
  }

  private void assertServedWithinASecond(Database... databases) {
    List<CompletableFuture<Answer>> batches =
        Stream.of(databases).map(it -> rig.send(rig.query(it, "BEGIN", INSERT, "COMMIT"))).toList();
    world.runFor(Duration.ofSeconds(1));
    assertThat(batches).allSatisfy(it -> assertThat(it).isCompleted());
  }

  @Test
  void aTransactionThatIsNeverIdleDoesNotPutTheHandOverOffForEver() {
    world.runFor(Duration.ofSeconds(10));
    var next = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.await(next);
    moveLeader();

    for (int second = 0; second < 90 && !next.isCompletedExceptionally(); second++) {
      if (second % 20 == 0) {
        var _ = sendScriptThatWaitsAfterLongWork();
      }
      if (next.isDone()) {
        next = rig.send(rig.open(database, COUNT).setBaton(next.join().getBaton()));
      }
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(world.awaitFailure(next).code()).isEqualTo(Code.STREAM_EXPIRED);
    assertThat(rig.leads("b")).isTrue();
  }

  @Test
  void aSingleStatementThatHasRunForLongIsWaitedFor() {
    world.runFor(Duration.ofSeconds(10));
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> statement = sendStatementThatWaitsAfterLongWork();

    moveLeader();
    world.runFor(Duration.ofSeconds(5));
    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(world.await(statement).getResultsList()).allMatch(StreamResult::hasOk);
    world.runUntil(() -> rig.leads("b"));
  }

  @Test
  void butNotByAStarvedLeaderOnWhichAllAreSlow() {
    world.runFor(Duration.ofSeconds(10));
    rig.starve("a");
    world.runFor(Duration.ofSeconds(2));
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    var _ = sendStatementThatWaitsAfterLongWork();

    world.runFor(Duration.ofSeconds(8));

    assertThat(rig.leads("a")).isFalse();
  }

  /** The first goes by a gap between the scripts, and the second by holding their database. */
  @ParameterizedTest
  @ValueSource(ints = {4, 40})
  void soIsOneThatBeginsWhileScriptsAreWaitedFor(int beginsAt) {
    Database scripted = rig.create();
    rig.run(scripted, "CREATE TABLE t(v)");
    world.runFor(Duration.ofSeconds(10));
    String stubborn = rig.run(rig.open(scripted, "BEGIN IMMEDIATE")).getBaton();
    var _ = sendScriptThatWaitsAfterLongWork(scripted);
    moveLeader();
    for (int second = 0; second < beginsAt; second++) {
      if (second <= beginsAt - 8) {
        stubborn = rig.run(rig.open(scripted, COUNT).setBaton(stubborn)).getBaton();
      }
      if (second == 20) {
        var _ = sendScriptThatWaitsAfterLongWork(scripted);
      }
      world.runFor(Duration.ofSeconds(1));
    }

    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    CompletableFuture<Answer> statement = sendStatementThatWaitsAfterLongWork();
    assertThat(rig.leads("a")).isTrue();
    world.runFor(Duration.ofSeconds(9));
    rig.run(rig.query(database, "COMMIT").setBaton(holder));

    assertThat(world.await(statement).getResultsList()).allMatch(StreamResult::hasOk);
    world.runUntil(() -> rig.leads("b"));
  }

  @Test
  @ExpectedToFail("cut off")
  void soAreThoseThatLeaveNoGap() {
    world.runFor(Duration.ofSeconds(10));
    var holder = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.await(holder);
    List<CompletableFuture<Answer>> statements = new ArrayList<>();
    for (int second = 0; second < 40 && rig.leads("a"); second++) {
      if (second % 20 == 0) {
        statements.add(sendStatementThatWaitsAfterLongWork());
      }
      if (second == 0) {
        moveLeader();
      }
      if (holder.isDone() && !holder.isCompletedExceptionally()) {
        holder = rig.send(rig.open(database, COUNT).setBaton(holder.join().getBaton()));
      }
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(statements).as("cut off").noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** It looks like a read, and so is simple. */
  private CompletableFuture<Answer> sendStatementThatWaitsAfterLongWork() {
    CompletableFuture<Answer> sent =
        rig.send(
            rig.query(
                database,
                "SELECT * FROM (" + LONG_READ + ")",
                "SELECT * FROM (" + LONG_READ + ")",
                "WITH one AS (SELECT 1) INSERT INTO t SELECT * FROM one"));
    world.runFor(Duration.ofMillis(10));
    return sent;
  }

  @Test
  void aStatementThatIsSentAgainWithTooLittleTimeIsNotBlamed() {
    var read =
        rig.sendAndMeanwhile(
            rig.query(database, LONG_READ).setPatienceMillis(5_000),
            () -> world.runFor(Duration.ofMillis(3_100)));

    assertThat(world.awaitFailure(read).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aWriteThatWasHeldBackRunsOnlyIfItsEdgeStillAwaitsIt() {
    Database neighbour = rig.create();
    rig.run(neighbour, "CREATE TABLE t(v)");
    world.runFor(Duration.ofSeconds(10));
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    CompletableFuture<Answer> script = sendScriptThatWaitsAfterLongWork();
    moveLeader();
    world.runFor(Duration.ofMillis(500));
    Query.Builder write = rig.query(neighbour, "BEGIN", INSERT, "COMMIT");

    rig.unawaited = write.getAttempt();

    assertThat(world.awaitFailure(rig.send(write)).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(script).isNotDone();
    assertThat(rig.number(neighbour, COUNT)).isZero();
  }

  @Test
  void aLeaderThatStepsDownWithAWriteInDoubtSaysThatItLives() {
    cutLeaderFromFollowers();

    Failure unknown = world.awaitFailure(rig.sendTo("a", rig.query(database, INSERT)));

    assertThat(unknown.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(unknown.redirect()).isEqualTo(Advice.LEADER_LIVES);
  }

  @Test
  void butAWriteThatItHeldBackIsRefusedAsNotApplied() {
    world.runFor(Duration.ofSeconds(10));
    world.network().setLatency((_, _) -> Duration.ofMillis(20).toNanos());
    List<Query.Builder> writes =
        Stream.generate(() -> rig.query(database, INSERT)).limit(200).toList();
    List<CompletableFuture<Answer>> sent = new ArrayList<>();
    for (Query.Builder write : writes) {
      sent.add(
          Futures.delay(world.context("test").loop(), Duration.ofMillis(5L * sent.size()))
              .thenCompose(_ -> rig.sendTo("a", write)));
    }
    moveLeader();
    world.runFor(Duration.ofSeconds(2));

    int applied = 0;
    for (int i = 0; i < sent.size(); i++) {
      if (!sent.get(i).isCompletedExceptionally()) {
        applied++;
      } else if (world.awaitFailure(sent.get(i)).code() != Code.NOT_LEADER) {
        // A successor that has just been copied could vouch for no write that it has not applied.
        Settle settle =
            Settle.newBuilder()
                .setRoute(database.getRoute())
                .setAttempt(writes.get(i).getAttempt())
                .build();
        assertThat(world.await(rig.call(HostRig.SHARD, ShardCalls.SETTLE, settle)).hasApplied())
            .as("write %s, whose outcome was left unknown", i)
            .isTrue();
        applied++;
      }
    }
    assertThat(rig.number(database, COUNT)).isEqualTo(applied).isLessThan(sent.size());
  }

  @Test
  void soIsALargeOneWhoseEndItHadYetToLog() {
    cutLeaderFromFollowers();

    Failure refusal = world.awaitFailure(rig.sendTo("a", rig.query(database, fill(1_500))));

    assertThat(refusal.code()).isEqualTo(Code.NOT_LEADER);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void anOlderWishDoesNotUndoTheMove() {
    moveLeader();
    assertThat(preferLeader("c", 1).getSettled()).isFalse();

    world.runFor(Duration.ofSeconds(20));
    assertThat(rig.describe(database).getLeader()).isEqualTo("b");
  }

  private CompletableFuture<Answer> sendScriptThatWaitsAfterLongWork() {
    return sendScriptThatWaitsAfterLongWork(database);
  }

  private CompletableFuture<Answer> sendScriptThatWaitsAfterLongWork(Database to) {
    CompletableFuture<Answer> script = rig.send(rig.query(to, LONG_READ, INSERT));
    world.runFor(Duration.ofMillis(10));
    return script;
  }

  private void moveLeader() {
    preferLeader("b", 2);
  }
}
