package dev.flotilla.host.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.host.leader.DatabaseGate.Hold;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The test takes the holds itself, on host {@code a}. */
class DatabaseGateTest extends OneDatabase {
  private static final Duration MOMENT = Duration.ofMillis(200);

  @ParameterizedTest
  @EnumSource
  void aQueryWaitsUntilEveryHoldIsReleased(Reason other) {
    Hold move = hold(Reason.MOVE);
    Hold second = hold(other);
    CompletableFuture<Answer> held = rig.send(rig.open(database, INSERT));
    world.runFor(MOMENT);

    release(move);
    release(move);
    world.runFor(MOMENT);
    assertThat(held).isNotDone();

    release(second);
    world.await(held);
    assertThat(rig.number(database, COUNT)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void anOpenTransactionAndOtherDatabasesPass(Reason reason) {
    Database other = rig.create();
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    Hold hold = hold(reason);
    CompletableFuture<Boolean> drained = onLoop(() -> hold.drain(Duration.ofSeconds(2)));

    rig.run(rig.open(other, "CREATE TABLE t(v)"));
    world.runFor(MOMENT);
    assertThat(drained).isNotDone();

    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    assertThat(world.await(drained)).isTrue();
  }

  @Test
  void aDrainEndsWithItsPatience() {
    rig.run(rig.open(database, "BEGIN", INSERT));
    Hold hold = hold(Reason.MOVE);

    assertThat(world.await(onLoop(() -> hold.drain(MOMENT)))).isFalse();
  }

  @Test
  void aHandOverLetsSimpleRequestsPass() {
    onLoop(() -> rig.leader("a").gate().holdShard());

    rig.run(database, INSERT);
    assertThat(onLoop(() -> rig.leader("a").gate().isShut(sequence()))).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVE", "RESTORE"})
  void otherHoldsStopEvenALoneRead(Reason reason) {
    Hold hold = hold(reason);
    CompletableFuture<Answer> read = rig.send(rig.query(database, COUNT));
    world.runFor(MOMENT);

    assertThat(read).isNotDone();
    assertThat(onLoop(() -> rig.leader("a").gate().isShut(sequence()))).isTrue();
    release(hold);
    assertThat(HostRig.number(world.await(read))).isZero();
  }

  @Test
  void aQueryGivesUpOnASilentMoveAndChangesNothing() {
    Hold hold = hold(Reason.MOVE);

    assertThat(world.awaitFailure(rig.sendTo("a", rig.query(database, INSERT))).code())
        .isEqualTo(Code.UNAVAILABLE);
    release(hold);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void theEndOfTheTermSendsTheWaitersToTheNextLeader() {
    hold(Reason.RESTORE);
    CompletableFuture<Answer> held = rig.sendTo("a", rig.query(database, INSERT));
    world.runFor(MOMENT);

    world.await(rig.handOver("a"));

    assertThat(world.awaitFailure(held).code()).isEqualTo(Code.NOT_LEADER);
  }

  private long sequence() {
    return database.getRoute().getSequence();
  }

  private Hold hold(Reason reason) {
    return onLoop(() -> rig.leader("a").gate().hold(sequence(), reason));
  }

  private void release(Hold hold) {
    world.await(CompletableFuture.runAsync(hold::release, world.context("a").loop()));
  }

  private <T> T onLoop(Supplier<T> step) {
    return world.await(CompletableFuture.supplyAsync(step, world.context("a").loop()));
  }
}
