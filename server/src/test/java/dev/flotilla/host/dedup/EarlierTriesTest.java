package dev.flotilla.host.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A payment is repeated and refused, while its first try is held up. Both clients still wait. */
class EarlierTriesTest extends OneDatabase {
  private static final String PAY = "INSERT INTO payments SELECT v FROM t";
  private static final String PAYMENTS = "SELECT count(*) FROM payments";
  private static final String FIRST_TRY = "the first try's payments";
  private static final int EDGE = 1;
  private static final int OTHER_EDGE = 2;

  /** What happens between the repeat's answer and the next try. */
  enum Event {
    NOTHING,
    FAILOVER,
    RESTART,
    MOVE
  }

  private MoveRig moves;

  @BeforeEach
  void openTheBank() {
    moves = new MoveRig(rig);
    raiseLevel();
    rig.run(database, "CREATE TABLE payments(v)");
  }

  @ParameterizedTest
  @CsvSource({
    "1, NOTHING",
    "2, NOTHING",
    "1, FAILOVER",
    "2, FAILOVER",
    "2, RESTART",
    "1, MOVE",
    "2, MOVE"
  })
  void theFirstTryNeverPaysButALaterOneDoes(int edge, Event event) {
    long first = arrive();
    assertThat(paid(rig.run(pay(EDGE, arrive())))).isZero();
    rig.run(database, INSERT);
    pass(event);

    assertThat(world.awaitFailure(rig.send(pay(edge, first))).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, PAYMENTS)).isZero();

    assertThat(paid(rig.run(pay(edge, arrive())))).isOne();
    assertThat(paid(rig.run(pay(edge, first)))).isOne();
    assertThat(rig.number(database, PAYMENTS)).isOne();
  }

  @Test
  void norDoesItPayWhileAMoveIsEnding() {
    long first = arrive();
    rig.run(pay(EDGE, arrive()));
    rig.run(database, INSERT);
    moveWithoutEnding();

    assertThat(paymentsAfterFirstTry(first)).isZero();
    assertThat(paid(rig.run(pay(OTHER_EDGE, arrive())))).isOne();
  }

  @Test
  void evenIfTheRepeatsEdgeHasGone() {
    long first = arrive();
    // That node has no edge, as if it had restarted.
    rig.run(pay(EDGE, arrive()).setEdgeNode("b"));
    rig.run(database, INSERT);
    Database moving = moveWithoutEnding();

    assertThat(paymentsAfterFirstTry(first)).isZero();

    moves.conclude(moving);
    assertThat(paymentsAfterFirstTry(first)).isZero();
    assertThat(paid(rig.run(pay(OTHER_EDGE, arrive())))).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {EDGE, OTHER_EDGE})
  void aTryThatFollowsTheAnswerAtOncePays(int edge) {
    rig.run(pay(EDGE, arrive()));
    long next = rig.edgeTime();
    rig.run(database, INSERT);

    assertThat(paid(rig.run(pay(edge, next)))).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILOVER", "MOVE"})
  void aLaterTryThatWaitsForANewLeaderPays(Event event) {
    rig.run(pay(EDGE, arrive()));
    rig.run(database, INSERT);
    long later = arrive();
    pass(event);

    assertThat(paid(rig.run(pay(OTHER_EDGE, later)))).isOne();
  }

  @Test
  void soDoesARepeatThatItsFirstTryHasReachedTheLeaderBefore() {
    long first = arrive();
    long repeat = arrive();
    world.runFor(Duration.ofMillis(20));
    rig.run(pay(EDGE, first));
    rig.run(database, INSERT);

    assertThat(paid(rig.run(pay(OTHER_EDGE, repeat)))).isOne();
  }

  @Test
  void aFirstTryThatWouldWriteNothingIsAnsweredAndLiftsNoFence() {
    long first = arrive();
    rig.run(pay(EDGE, arrive()));

    assertThat(paid(rig.run(pay(OTHER_EDGE, first)))).isZero();

    rig.run(database, INSERT);
    assertThat(world.awaitFailure(rig.send(pay(OTHER_EDGE, first))).code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void oneThatComesWhileTheRepeatWaitsIsFencedToo() {
    long first = arrive();
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var repeat = rig.send(pay(EDGE, arrive()));
    world.runFor(Duration.ofMillis(10));
    var deposit = rig.send(rig.query(database, INSERT));
    var late = rig.send(pay(OTHER_EDGE, first));
    world.runFor(Duration.ofMillis(10));

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));

    assertThat(paid(world.await(repeat))).isZero();
    world.await(deposit);
    assertThat(world.awaitFailure(late).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aRefusalForBlockReadsFencesToo() {
    rig.run(database, INSERT);
    long first = arrive();
    Database.Builder blocked = database.toBuilder();
    blocked.getConfigurationBuilder().setBlockReads(true);
    rig.feed(HostRig.SHARD, Entry.newBuilder().setDatabaseChanged(blocked));
    assertThat(world.awaitFailure(rig.send(pay(EDGE, arrive()))).code()).isEqualTo(Code.BLOCKED);
    rig.feed(HostRig.SHARD, Entry.newBuilder().setDatabaseChanged(database));

    assertThat(world.awaitFailure(rig.send(pay(OTHER_EDGE, first))).code())
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(paid(rig.run(pay(OTHER_EDGE, arrive())))).isOne();
  }

  @Test
  @ExpectedToFail(FIRST_TRY)
  void soDoesARefusalOfTheRepeatsToken() {
    rig.run(database, INSERT);
    long first = arrive();
    Query.Builder repeat = pay(EDGE, arrive());
    repeat.getGrantBuilder().setTokenGeneration(database.getTokenGeneration() + 1);
    assertThat(world.awaitFailure(rig.send(repeat)).code()).isEqualTo(Code.UNAUTHORIZED);

    assertThat(paymentsAfterFirstTry(first)).as(FIRST_TRY).isZero();
  }

  @Test
  @ExpectedToFail(FIRST_TRY)
  void soDoesARefusalForASuspension() {
    rig.run(database, INSERT);
    long first = arrive();
    rig.isSuspended = true;
    assertThat(world.awaitFailure(rig.send(pay(EDGE, arrive()))).code()).isEqualTo(Code.FORBIDDEN);
    rig.isSuspended = false;

    assertThat(paymentsAfterFirstTry(first)).as(FIRST_TRY).isZero();
  }

  @Test
  @ExpectedToFail(FIRST_TRY)
  void soDoesAnAnswerOnANearlyFullDisk() {
    rig.run(database, INSERT);
    long first = arrive();
    leaveRoom(50);
    assertThat(world.await(rig.send(pay(EDGE, arrive()))).getResults(0).getError().getCode())
        .isEqualTo("BLOCKED");
    leaveRoom(900);

    assertThat(paymentsAfterFirstTry(first)).as(FIRST_TRY).isZero();
  }

  @Test
  void aTryOfUnknownOrderGetsNoFinalAnswer() {
    long first = arrive();
    long last = arrive();
    world.runFor(Duration.ofMillis(20));
    // That node has no edge, as if it had restarted.
    rig.run(pay(EDGE, first).setEdgeNode("b"));

    assertThat(world.awaitFailure(rig.send(pay(OTHER_EDGE, last))).code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void anEdgeMaySendTheSameTryAgain() {
    long only = arrive();
    rig.run(pay(EDGE, only));
    rig.run(database, INSERT);

    assertThat(paid(rig.run(pay(EDGE, only)))).isOne();
  }

  @Test
  void aTryThatWasHeldUpBeforeItsEdgeIsDroppedIfItsClientHasGone() {
    rig.run(pay(EDGE, arrive()));
    rig.run(database, INSERT);
    Query.Builder ghost = pay(OTHER_EDGE, arrive());
    rig.silentlyGone = ghost.getAttempt();

    assertThat(world.awaitFailure(rig.send(ghost)).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aTransactionMayStillWriteUnderTheKey() {
    rig.run(pay(EDGE, arrive()));
    rig.run(database, INSERT);
    String baton = rig.run(rig.open(database, "BEGIN")).getBaton();
    baton = rig.run(keyed(rig.open(database, PAY), EDGE, arrive()).setBaton(baton)).getBaton();

    rig.run(rig.query(database, "COMMIT").setBaton(baton));

    assertThat(rig.number(database, PAYMENTS)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, false",
    "BEGIN;DELETE FROM t, false",
    "BEGIN;DELETE FROM t WHERE 0;COMMIT, true",
    "BEGIN;DELETE FROM t WHERE 0;/* */:COMMIT, true"
  })
  void onlyARequestThatCouldCommitCostsAnEntry(String script, boolean isLogged) {
    String[] statements =
        Stream.of(script.split(";", -1)).map(it -> it.replace(':', ';')).toArray(String[]::new);
    rig.run(keyed(rig.open(database, statements), EDGE, arrive()));

    assertThat(
            rig.leader("a")
                .state()
                .receipts
                .find(database.getRoute().getSequence(), "key")
                .isPresent())
        .isEqualTo(isLogged);
  }

  private void pass(Event event) {
    switch (event) {
      case NOTHING -> {}
      case FAILOVER -> {
        world.machine("a").crash();
        world.runFor(Duration.ofSeconds(3));
      }
      case RESTART -> passHours(0);
      case MOVE -> database = moves.move(database, HostRig.OTHER_SHARD);
    }
  }

  /** The new shard serves the database, and the catalog has yet to end the move. */
  private Database moveWithoutEnding() {
    Database moving = moves.start(database, HostRig.OTHER_SHARD);
    moves.awaitArrival(moving);
    database = database.toBuilder().setRoute(moving.getMovingTo()).build();
    return moving;
  }

  private void leaveRoom(long freeMib) {
    world.machine("c").disk().setRoom(freeMib << 20, 1_000 << 20);
    world.runFor(Duration.ofSeconds(2));
  }

  /** Lets the held-up try go on, at the edge that the repeat did not take. */
  private long paymentsAfterFirstTry(long arrivedAt) {
    var answer = rig.send(pay(OTHER_EDGE, arrivedAt));
    world.runUntil(answer::isDone);
    return rig.number(database, PAYMENTS);
  }

  /** A request reaches its edge. */
  private long arrive() {
    world.runFor(Duration.ofMillis(5));
    return rig.edgeTime();
  }

  private Query.Builder pay(int edge, long arrivedAt) {
    return keyed(rig.query(database, PAY), edge, arrivedAt);
  }

  private static Query.Builder keyed(Query.Builder query, int edge, long arrivedAt) {
    query.getAttemptBuilder().setEdge(edge);
    return query.setIdempotencyKey("key").setArrivedAt(arrivedAt);
  }

  private static long paid(Answer answer) {
    return answer.getResults(0).getOk().getExecute().getResult().getAffectedRowCount();
  }
}
