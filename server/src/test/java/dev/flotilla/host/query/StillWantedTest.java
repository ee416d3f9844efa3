package dev.flotilla.host.query;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that has waited commits, or shows rows, only if its edge still wants it. */
class StillWantedTest extends OneDatabase {
  private static final Duration LONG = Duration.ofSeconds(3);

  /** What becomes of a question. */
  enum Silence {
    FAILS,
    NEVER_ENDS
  }

  private final AtomicInteger questions = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {150, 3_000})
  void aWriteThatWaitedOnItsWayIsDroppedIfItsClientHasGone(int waitMillis) {
    Query.Builder write = late(rig.query(database, INSERT), Duration.ofMillis(waitMillis));
    rig.unawaited = write.getAttempt();

    assertThat(world.awaitFailure(rig.send(write)).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void soIsACommit() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    Query.Builder commit = late(rig.query(database, "COMMIT").setBaton(baton), LONG);
    rig.unawaited = commit.getAttempt();

    assertThat(world.awaitFailure(rig.send(commit)).code()).isEqualTo(Code.UNAVAILABLE);
    rig.run(database, INSERT);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void soIsOneWhoseClientLeftWithNoSign() {
    rig.isEdgeUnsure = true;
    Query.Builder write = late(rig.query(database, INSERT), LONG);
    rig.silentlyGone = write.getAttempt();

    assertThat(world.awaitFailure(rig.send(write)).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  @ExpectedToFail("rows written after the hang-up")
  void soIsOneWhoseClientHasOnlyJustGone() {
    Query.Builder write = rig.query(database, INSERT).setSentAt(rig.edgeTime());
    rig.unawaited = write.getAttempt();
    world.runFor(Duration.ofMillis(50));

    world.runUntil(rig.send(write)::isDone);

    assertThat(rig.number(database, COUNT)).as("rows written after the hang-up").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, COUNT, "BEGIN IMMEDIATE"})
  void nothingIsDoneOrShownForATokenThatDiedMeanwhile(String sql) {
    Query.Builder query = late(rig.open(database, sql), LONG);
    rig.areTokensDead = true;

    assertThat(world.awaitFailure(rig.send(query)).code()).isEqualTo(Code.UNAVAILABLE);
    rig.areTokensDead = false;
    assertThat(HostRig.number(rig.run(rig.query(database, COUNT, INSERT)))).isZero();
  }

  @Test
  void lateWritesThatAreWantedShareTheirQuestions() {
    countQuestions(Duration.ofMillis(5));
    var writes =
        Stream.generate(() -> rig.query(database, INSERT).setSentAt(rig.edgeTime()))
            .limit(200)
            .toList();
    world.runFor(LONG);

    writes.stream().map(rig::send).toList().forEach(world::await);

    assertThat(rig.number(database, COUNT)).isEqualTo(200);
    assertThat(questions).hasValueBetween(1, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 0, 60})
  void promptWritesAreNotAskedAboutWhateverTheEdgesClockSays(int aheadSeconds) {
    long aheadNanos = Duration.ofSeconds(aheadSeconds).toNanos();
    rig.onQuestion =
        answer -> {
          questions.incrementAndGet();
          return answer.thenApply(
              it -> it.toBuilder().setClock(it.getClock() + aheadNanos).build());
        };

    for (int i = 0; i < 20; i++) {
      rig.run(rig.query(database, INSERT).setSentAt(rig.edgeTime() + aheadNanos));
      world.runFor(Duration.ofMillis(200));
    }

    assertThat(questions).hasValue(aheadSeconds < 0 ? 1 : 0);
    Query.Builder ghost = rig.query(database, INSERT).setSentAt(rig.edgeTime() + aheadNanos);
    rig.unawaited = ghost.getAttempt();
    world.runFor(Duration.ofMillis(200));
    assertThat(world.awaitFailure(rig.send(ghost)).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aSlowEdgeGetsItsWriteDone() {
    countQuestions(Duration.ofMillis(1_500));

    rig.run(late(rig.query(database, INSERT), LONG));

    assertThat(questions).hasValueLessThan(4);
  }

  @Test
  void anAnswerThatWaitedOnItsWayBackIsNotBelieved() {
    rig.run(late(rig.query(database, INSERT), LONG));
    Query.Builder write = late(rig.query(database, INSERT), LONG);
    countQuestions(Duration.ofSeconds(1));
    var outcome = rig.send(write);
    world.runFor(Duration.ofMillis(500));

    rig.unawaited = write.getAttempt();

    assertThat(world.awaitFailure(outcome).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @ParameterizedTest
  @EnumSource(Silence.class)
  void aSilentEdgesWriteWaitsAndCommitsOnlyOnceItAnswers(Silence silence) {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(200));
    fallSilent(silence);
    world.runFor(LONG);
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofSeconds(2));

    assertThat(write).isNotDone();
    assertThat(rig.number(database, COUNT)).isZero();
    rig.onQuestion = answer -> answer;
    world.await(write);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @ParameterizedTest
  @EnumSource(Silence.class)
  void itIsDroppedOnlyAfterEightSeconds(Silence silence) {
    fallSilent(silence);
    var write = rig.send(late(rig.query(database, INSERT), LONG));

    world.runFor(Duration.ofMillis(7_500));
    assertThat(write).isNotDone();
    world.runFor(Duration.ofSeconds(1));
    assertThat(write).isCompletedExceptionally();
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, "BEGIN IMMEDIATE"})
  void butItKeepsNoOtherWriterWaiting(String sql) {
    fallSilent(Silence.FAILS);
    Query.Builder first = late(rig.open(database, sql), LONG);
    CompletableFuture<Answer> silent = rig.send(first);
    world.runFor(Duration.ofMillis(500));

    var other = rig.send(rig.query(database, INSERT).setEdgeNode(""));
    world.runFor(Duration.ofMillis(200));

    assertThat(other).isCompleted();
    // Its edge sends such a request again.
    assertThat(world.awaitFailure(silent).code()).isEqualTo(Code.FENCED);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  private void fallSilent(Silence silence) {
    rig.onQuestion =
        _ ->
            silence == Silence.FAILS
                ? failedFuture(Code.INTERNAL.because("the edge has a bug"))
                : new CompletableFuture<Attempts>();
  }

  private void countQuestions(Duration wayBack) {
    rig.onQuestion =
        answer -> {
          questions.incrementAndGet();
          return Futures.delay(world.context("test").loop(), wayBack).thenCompose(_ -> answer);
        };
  }

  /** Dates a query, and lets time pass as if it were on a link or in a scheduler. */
  private Query.Builder late(Query.Builder query, Duration wait) {
    query.setSentAt(rig.edgeTime());
    world.runFor(wait);
    return query;
  }
}
