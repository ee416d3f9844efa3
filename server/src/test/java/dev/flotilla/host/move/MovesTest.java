package dev.flotilla.host.move;

import static dev.flotilla.host.HostRig.OTHER_SHARD;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.Progress.Part;
import dev.flotilla.wire.move.Pull;
import dev.flotilla.wire.move.Pulled;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Usage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovesTest extends OneDatabase {
  private MoveRig moves;

  @BeforeEach
  void playTheSequencer() {
    moves = new MoveRig(rig);
  }

  @Test
  void theSourceForwardsUntilTheCatalogKnowsAndThenKeepsNothing() {
    rig.run(database, fill(500));
    Usage before = rig.describe(database).getUsage();
    Database moving = moves.start(database, OTHER_SHARD);
    moves.awaitArrival(moving);

    Failure forwarded = world.awaitFailure(rig.send(rig.query(database, INSERT)));
    assertThat(Forwarding.follow(database.getRoute(), forwarded)).isEqualTo(moving.getMovingTo());
    assertThat(moves.bar(moving)).isEqualTo(Stage.FROZEN);

    Database moved = moves.conclude(moving);
    assertThat(rig.describe(moved).getUsage()).isEqualTo(before);
    assertThat(rig.number(moved, COUNT)).isEqualTo(500);
    Failure gone = world.awaitFailure(rig.send(rig.query(database, COUNT)));
    assertThat(gone.code()).isEqualTo(Code.NOT_FOUND);
    assertThat(Forwarding.mayBeElsewhere(gone)).isTrue();
    world.runUntil(() -> rig.pageRecords("b", SHARD) == 0);
  }

  @Test
  void aDeletedDatabaseIsNotLookedForElsewhere() {
    moves.move(rig.create(), OTHER_SHARD);
    rig.delete(database);
    assertThat(Forwarding.mayBeElsewhere(world.awaitFailure(rig.send(rig.query(database, COUNT)))))
        .isFalse();
  }

  @Test
  void aBranchTakesItsHistoryThereAndBackAndLeavesItsOwnBranchesWhole() {
    rig.run(database, fill(300));
    Database branch = rig.branch(rig.snapshot(database));
    rig.delete(database);
    List<Long> moments = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      world.runFor(Duration.ofMillis(10));
      rig.run(
          branch, "DELETE FROM t WHERE rowid > " + (299 - 7 * i), i % 9 == 0 ? "VACUUM" : COUNT);
      moments.add(rig.snapshot(branch).getRevision().getTimeMillis());
    }
    Database twig = rig.branch(rig.snapshot(branch));

    Database back = moves.move(moves.move(branch, OTHER_SHARD), SHARD);
    rig.run(back, "DELETE FROM t");
    world.runFor(Duration.ofSeconds(5));

    for (int i = 0; i < moments.size(); i++) {
      var then = TakeSnapshot.newBuilder().setAtMillis(moments.get(i));
      Database restored = rig.branch(world.await(rig.snapshot(back, then)));
      assertThat(rig.number(restored, COUNT)).isEqualTo(299 - 7 * i);
      assertIntact(restored);
    }
    assertThat(rig.number(twig, COUNT)).isEqualTo(26);
    assertIntact(twig);
    assertThat(rig.pageRecords("b", OTHER_SHARD)).isZero();
  }

  @Test
  void aCopyGoesOnThroughWritesExpiryAndTheLossOfItsLeaders() {
    rig.run(database, fill(1_000));
    AtomicInteger parcels = new AtomicInteger(2);
    world.network().dropIf(it -> it.body() instanceof Pulled && parcels.getAndDecrement() <= 0);
    Database moving = moves.start(database, OTHER_SHARD);
    world.runUntil(() -> parcels.get() < 0);

    rig.run(database, "UPDATE t SET v = 1 WHERE rowid % 2");
    world.machine("a").crash();
    world.runFor(HostRig.HISTORY.multipliedBy(2));
    rig.run(database, INSERT);
    assertThat(moves.awaitReport(moving).getObstacle()).contains("its shard answers");
    parcels.set(Integer.MAX_VALUE);
    world.runFor(Duration.ofSeconds(10));

    moves.awaitArrival(moving);
    Database moved = moves.conclude(moving);
    assertThat(rig.number(moved, "SELECT count(*) FROM t WHERE v = 1")).isEqualTo(501);
    assertIntact(moved);
  }

  @Test
  void idempotencyKeysGoAlong() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      answers.add(rig.run(keyed(database, i)));
    }
    Database moved = moves.move(database, OTHER_SHARD);
    for (int i = 0; i < answers.size(); i++) {
      assertThat(rig.run(keyed(moved, i))).isEqualTo(answers.get(i));
    }
    assertThat(rig.number(moved, COUNT)).isEqualTo(answers.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatIsLoggedAfterItsCommitWasCopiedGoesAlong(boolean losesLeader) {
    String[] statements = {fill(5_000), "DELETE FROM t WHERE rowid < 0"};
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var first = rig.send(rig.open(database, statements).setIdempotencyKey("key"));
    world.runFor(Duration.ofMillis(100));
    // It takes the lock between the two statements.
    var between = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(100));
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    String baton = world.await(between).getBaton();
    Database moving = moves.start(database, OTHER_SHARD);
    world.runFor(Duration.ofSeconds(3));
    assertThat(first).isNotDone();
    world.network().dropIf(it -> it.body() instanceof Pull && it.to().equals("a") && losesLeader);
    world.runFor(Duration.ofMillis(200));

    rig.run(rig.query(database, "ROLLBACK").setBaton(baton));
    Answer answer = world.await(first);
    if (losesLeader) {
      world.machine("a").crash();
    }
    moves.awaitArrival(moving);

    Database moved = moves.conclude(moving);
    assertThat(rig.run(rig.open(moved, statements).setIdempotencyKey("key")).getResultsList())
        .isEqualTo(answer.getResultsList());
  }

  @Test
  void soDoesAKeyInsideATransactionThatCommitsDuringTheCopy() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT).setIdempotencyKey("key")).getBaton();
    Database moving = moves.start(database, OTHER_SHARD);
    world.runFor(Duration.ofSeconds(3));
    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    moves.awaitArrival(moving);

    var repeat =
        rig.send(rig.open(moves.conclude(moving), "BEGIN", INSERT).setIdempotencyKey("key"));
    assertThat(world.awaitFailure(repeat).code()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void anIdleStreamGoesOnWhereItLeftOff() {
    Query.Builder first = rig.open(database, "PRAGMA foreign_keys = OFF", fill(2), fill(3));
    first.addRequests(
        StreamRequest.newBuilder().setStoreSql(StoreSql.newBuilder().setSqlId(7).setSql(COUNT)));
    String baton = rig.run(first).getBaton();
    Database moved = moves.move(moves.move(database, OTHER_SHARD), SHARD);

    Query.Builder next =
        rig.open(
            moved,
            "SELECT last_insert_rowid() = 5 AND changes() = 3 AND total_changes() = 5",
            "SELECT NOT foreign_keys FROM pragma_foreign_keys",
            "DELETE FROM t WHERE 0",
            "SELECT changes() = 0");
    next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(7);
    Answer answer = rig.run(next.setBaton(baton));

    assertThat(answer.getResultsList())
        .map(result -> result.getOk().getExecute().getResult())
        .map(it ->
            it.getRowsCount() > 0
                ? it.getRows(0).getValues(0).getInteger()
                : it.getAffectedRowCount())
        .containsExactly(1L, 1L, 0L, 1L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedSqlOutlivesAHandOverAtAnyMomentOfAMove(boolean atTarget) {
    HostRig.HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofMillis(10)));
    // The hand-over then spends a round trip on sending streams.
    world.network().setLatency((_, _) -> Duration.ofMillis(5).toNanos());
    Database bystander = rig.create();
    for (int round = 0; round < 60; round++) {
      if (database.getRoute().getShard() != (atTarget ? OTHER_SHARD : SHARD)) {
        database = moves.move(database, atTarget ? OTHER_SHARD : SHARD);
      }
      world.runFor(Duration.ofSeconds(10));
      storeSql(bystander);
      String baton = storeSql(database);
      String holder = rig.run(rig.open(bystander, "BEGIN IMMEDIATE")).getBaton();
      String successor = round % 2 == 0 ? "b" : "a";
      preferLeader(successor, round + 2);
      world.runFor(Duration.ofMillis(300));

      Database moving = moves.start(database, atTarget ? SHARD : OTHER_SHARD);
      world.runFor(Duration.ofMillis(5L * round));
      rig.send(rig.query(bystander, "ROLLBACK").setBaton(holder));
      moves.awaitArrival(moving);
      world.runFor(Duration.ofSeconds(2));
      database = moves.conclude(moving);

      assertThat(rig.describe(bystander).getLeader()).isEqualTo(successor);
      Query.Builder next = rig.query(database).setBaton(baton);
      next.clearRequests().addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(7);
      assertThat(HostRig.number(rig.run(next))).isZero();
    }
  }

  private String storeSql(Database at) {
    Query.Builder store = rig.open(at);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(7).setSql(COUNT);
    return rig.run(store).getBaton();
  }

  @Test
  void aMoveWaitsForATransactionWhileOtherQueriesGoOn() {
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    Database moving = moves.start(database, OTHER_SHARD);
    long slowestNanos = 0;
    for (int i = 0; i < 200; i++) {
      long startNanos = world.nanos();
      assertThat(rig.number(database, COUNT)).isZero();
      slowestNanos = Math.max(slowestNanos, world.nanos() - startNanos);
      world.runFor(Duration.ofMillis(20));
    }
    assertThat(Duration.ofNanos(slowestNanos)).isLessThan(Duration.ofMillis(200));

    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    moves.awaitArrival(moving);
    assertThat(rig.number(moves.conclude(moving), COUNT)).isEqualTo(1);
  }

  @Test
  void aStreamWithATemporaryTableHasTheMoveCalledOff() {
    String baton = rig.run(rig.open(database, "CREATE TEMP TABLE u AS SELECT 4")).getBaton();
    Database moving = moves.start(database, OTHER_SHARD);
    assertThat(moves.awaitReport(moving).getObstacle()).contains("temporary tables");
    assertThat(moves.bar(moving)).isEqualTo(Stage.BARRED);

    Answer answer = rig.run(rig.query(database, "SELECT * FROM u").setBaton(baton));
    assertThat(HostRig.number(answer)).isEqualTo(4);
    world.runFor(Duration.ofSeconds(5));
    rig.run(database, INSERT);

    moves.abandon(moving);
    world.runUntil(() -> rig.pageRecords("b", OTHER_SHARD) == 0);
    assertThat(rig.number(moves.move(database, OTHER_SHARD), COUNT)).isEqualTo(1);
  }

  @Test
  void movesThatCannotCutOverHoldUpNoOther(@TempDir Path temporary) {
    HostRig roomy = new HostRig(temporary, 256 << 20);
    MoveRig mover = new MoveRig(roomy);
    List<Database> stuck = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      Database tied = roomy.create();
      roomy.run(roomy.open(tied, "CREATE TEMP TABLE u AS SELECT 4"));
      stuck.add(mover.start(tied, OTHER_SHARD));
    }
    long startNanos = roomy.world.nanos();

    mover.move(roomy.create(), OTHER_SHARD);

    assertThat(roomy.world.nanos() - startNanos).isLessThan(Duration.ofSeconds(5).toNanos());
    assertThat(stuck).allMatch(it -> mover.awaitReport(it).getObstacle().contains("temporary"));
  }

  @Test
  void movesFromAShardThatIsOutOfReachHoldUpNoOther() {
    for (int i = 0; i < 100; i++) {
      Database.Builder far = rig.create().toBuilder();
      far.getRouteBuilder().setShard(OTHER_SHARD + 1);
      moves.start(far.build(), OTHER_SHARD);
    }
    long startNanos = world.nanos();

    moves.move(database, OTHER_SHARD);

    assertThat(world.nanos() - startNanos).isLessThan(Duration.ofSeconds(10).toNanos());
  }

  @Test
  void movesTakeTurnsAgainWhenTheirSourceReturns(@TempDir Path temporary) {
    HostRig roomy = new HostRig(temporary, 256 << 20);
    MoveRig mover = new MoveRig(roomy);
    List<Database> large = Stream.generate(roomy::create).limit(24).toList();
    large.forEach(it -> roomy.run(it, "CREATE TABLE t AS SELECT randomblob(1000000)"));
    large.forEach(it -> roomy.run(it, "INSERT INTO t VALUES (randomblob(1000000))"));
    roomy.world.network().dropIf(it -> it.body() instanceof Pull);
    List<Database> stuck = large.stream().map(it -> mover.start(it, OTHER_SHARD)).toList();
    roomy.world.runFor(Duration.ofSeconds(30));

    Set<Route> copying = new HashSet<>();
    AtomicInteger most = new AtomicInteger();
    roomy
        .world
        .network()
        .dropIf(message -> {
          if (message.body() instanceof Pull pull) {
            if (pull.getProgress().hasAfter()) {
              copying.remove(pull.getSource());
            } else if (pull.getProgress().getPart() != Part.BETWEEN_ROUNDS) {
              copying.add(pull.getSource());
            }
            most.accumulateAndGet(copying.size(), Math::max);
          }
          return false;
        });
    stuck.forEach(mover::awaitArrival);
    assertThat(most.get()).isBetween(1, 8);
  }

  @Test
  void aNewLeaderGoesOnWithAFrozenMoveBeforeOlderOnes(@TempDir Path temporary) {
    HostRig roomy = new HostRig(temporary, 256 << 20);
    MoveRig mover = new MoveRig(roomy);
    for (int i = 0; i < 16; i++) {
      Database tied = roomy.create();
      roomy.run(roomy.open(tied, "CREATE TEMP TABLE u AS SELECT 4"));
      mover.start(tied, OTHER_SHARD);
    }
    AtomicBoolean frozen = new AtomicBoolean();
    roomy
        .world
        .network()
        .dropIf(message -> {
          boolean last = message.body() instanceof Pulled it && it.getParcel().hasHandover();
          return last && frozen.compareAndSet(false, true);
        });
    Database young = mover.start(roomy.create(), OTHER_SHARD);
    roomy.world.runUntil(frozen::get);

    roomy
        .world
        .network()
        .dropIf(message ->
            message.body() instanceof Pull pull && !pull.getSource().equals(young.getRoute()));
    roomy.world.machine("a").crash();
    long startNanos = roomy.world.nanos();
    mover.awaitArrival(young);

    assertThat(roomy.world.nanos() - startNanos).isLessThan(Duration.ofSeconds(2).toNanos());
  }

  @Test
  void aRestoredSourceWaitsForTheTargetAndThenHasTheMoveCalledOff() {
    rig.run(database, INSERT);
    AtomicBoolean silent = new AtomicBoolean(true);
    world.network().dropIf(it -> it.body() instanceof Pull && silent.get());
    Database moving = moves.start(database, OTHER_SHARD);
    rig.restoreSource(moving);
    assertThat(world.awaitFailure(rig.send(rig.query(database, INSERT))))
        .hasMessageContaining("restored during its move");
    assertThat(world.awaitFailure(moves.tryToBar(moving))).hasMessageContaining("taken");

    silent.set(false);
    world.runFor(Duration.ofSeconds(10));
    assertThat(moves.awaitReport(moving).getObstacle()).contains("restored from a backup");
    assertThat(moves.bar(moving)).isEqualTo(Stage.BARRED);
    moves.abandon(moving);
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
    assertThat(rig.number(moves.move(database, OTHER_SHARD), COUNT)).isEqualTo(1);
  }

  @Test
  void theMoveOfALostDatabaseIsCalledOffOnceItsTargetShowsThatItHasNotTakenOver() {
    lose(database);
    AtomicBoolean silent = new AtomicBoolean(true);
    world.network().dropIf(it -> it.body() instanceof Pull && silent.get());
    Database moving = moves.start(database, OTHER_SHARD);
    assertThat(world.awaitFailure(moves.tryToBar(moving))).hasMessageContaining("taken");

    silent.set(false);
    assertThat(moves.awaitReport(moving).getObstacle()).contains("lost");
    assertThat(moves.bar(moving)).isEqualTo(Stage.BARRED);
  }

  @Test
  void aRestoredSourceServesAgainIfItsTargetHasLostTheDatabase() {
    rig.run(database, INSERT);
    world.network().dropIf(it -> it.body() instanceof Pull);
    Database moving = moves.start(database, OTHER_SHARD);
    rig.restoreSource(moving);
    lose(atTarget(moving));

    assertThat(moves.bar(moving)).isEqualTo(Stage.BARRED);
    moves.abandon(moving);
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @Test
  void soDoesAFrozenOne() {
    rig.run(database, INSERT);
    Database moving = moves.start(database, OTHER_SHARD);
    moves.awaitArrival(moving);
    lose(atTarget(moving));

    assertThat(moves.bar(moving)).isEqualTo(Stage.BARRED);
    moves.abandon(moving);
    rig.run(database, INSERT);
    assertThat(rig.number(moves.move(database, OTHER_SHARD), COUNT)).isEqualTo(2);
  }

  @Test
  void theStagedPartsOfACommitThatWasCutShortKeepNoDatabaseFromMoving() {
    rig.run(database, INSERT);
    HostRig.HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofMillis(100)));
    rig.send(rig.query(database, fill(8_000)));
    world.runUntil(() -> rig.pageRecords("b", SHARD) > 200);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(30));

    assertThat(rig.number(moves.move(database, OTHER_SHARD), COUNT)).isOne();
  }

  /** Leaves what a shard that has been founded anew has of a database. */
  private void lose(Database lost) {
    rig.feed(lost.getRoute().getShard(), Entry.newBuilder().setObjectRemoved(lost).setRepeat(true));
    rig.feed(lost.getRoute().getShard(), Entry.newBuilder().setObjectRestored(lost));
  }

  private static Database atTarget(Database moving) {
    return moving.toBuilder().setRoute(moving.getMovingTo()).clearMovingTo().build();
  }

  private Query.Builder keyed(Database at, int number) {
    return rig.query(at, "INSERT INTO t VALUES (1) RETURNING rowid, zeroblob(60000)")
        .setIdempotencyKey("key-" + number);
  }

  private void assertIntact(Database at) {
    assertThat(rig.number(at, "SELECT integrity_check = 'ok' FROM pragma_integrity_check")).isOne();
  }
}
