package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that wait for the lock, from an edge that would not see their clients hang up. */
class UnsureClientsTest extends OneDatabase {
  @BeforeEach
  void beUnsureOfAll() {
    rig.isEdgeUnsure = true;
  }

  @Test
  void aWriteWhoseClientLeftUnnoticedIsDroppedAsItGetsTheLock() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    Query.Builder ghost = rig.query(database, INSERT);
    rig.silentlyGone = ghost.getAttempt();
    var dropped = rig.send(ghost);
    var awaited = Stream.generate(() -> rig.send(rig.query(database, INSERT))).limit(3).toList();
    world.runFor(Duration.ofSeconds(8));

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofMillis(500));

    assertThat(awaited).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(rig.number(database, COUNT)).isEqualTo(3);
    assertThat(world.awaitFailure(dropped).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aWriteThatHasToWaitAgainAfterItsOneCheckIsRefused() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var checked = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofSeconds(1));
    var second = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(10));
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofSeconds(5));

    rig.run(rig.query(database, "ROLLBACK").setBaton(world.await(second).getBaton()));
    world.runFor(Duration.ofSeconds(1));

    assertThat(rig.number(database, COUNT)).isZero();
    assertThat(world.awaitFailure(checked).code()).isEqualTo(Code.UNAVAILABLE);
    rig.run(database, INSERT);
  }

  @Test
  void nobodyWaitsWhileItsEdgeLooksAndItThenGoesFirst() {
    assertGoesFirstAfter(Duration.ofMillis(50));
  }

  @Test
  @ExpectedToFail("the checked write")
  void alsoAfterALongerTransaction() {
    assertGoesFirstAfter(Duration.ofMillis(200));
  }

  private void assertGoesFirstAfter(Duration transaction) {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var checked = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofSeconds(1));
    var second = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(10));
    var third = rig.send(rig.open(database, "BEGIN IMMEDIATE"));
    world.runFor(Duration.ofMillis(10));

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(transaction);
    assertThat(second).isCompleted();
    rig.run(rig.query(database, "ROLLBACK").setBaton(second.join().getBaton()));
    world.runFor(Duration.ofMillis(200));

    assertThat(checked).as("the checked write").isCompleted();
    assertThat(third).isNotDone();
  }
}
