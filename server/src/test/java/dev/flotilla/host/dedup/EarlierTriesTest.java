package dev.flotilla.host.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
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
  private static final int EDGE = 1;
  private static final int OTHER_EDGE = 2;

  /** What happens between the repeat's answer and the next try. */
  enum Event {
    NOTHING,
    FAILOVER,
    RESTART,
    MOVE
  }

  @BeforeEach
  void openTheBank() {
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
      case MOVE -> database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);
    }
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
