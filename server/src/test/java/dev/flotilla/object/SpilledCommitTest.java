package dev.flotilla.object;

import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that go to the log from scratch files. */
class SpilledCommitTest extends OneDatabase {
  private static final long MIB = 1 << 20;
  private static final String IS_SOUND =
      "SELECT integrity_check = 'ok' FROM pragma_integrity_check";

  private static String fillRandomly(int rows) {
    return fill(rows).replace("printf('%.*c', 4000, 'x')", "randomblob(4000)");
  }

  @AfterEach
  void nothingIsLeftOnDisk() {
    world.runFor(Duration.ofSeconds(1));
    assertThat(rig.scratch.heldBytes()).isZero();
  }

  @Test
  void laterStatementsReadItBeforeItIsStored() {
    String rewrite = "UPDATE t SET v = replace(v, 'x', 'y') WHERE rowid % 2 = 0";
    String rewritten = "SELECT count(*) FROM t WHERE v = printf('%.*c', 4000, 'y')";
    Answer answer = rig.run(rig.query(database, fill(3_000), rewrite, rewritten, IS_SOUND));

    assertThat(answer.getResultsList()).noneMatch(result -> result.hasError());
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));
    assertThat(rig.number(database, rewritten)).isEqualTo(1_500);
    assertThat(rig.number(database, IS_SOUND)).isEqualTo(1);
  }

  @Test
  void leaderThatIsDeposedHalfwayLosesItWhole() {
    CompletableFuture<Answer> large = rig.sendTo("a", rig.query(database, fillRandomly(5_000)));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 500);
    assertThat(rig.pageRecords("a", SHARD)).isLessThan(2_500);
    cutLeaderFromFollowers();
    world.runFor(Duration.ofSeconds(5));

    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.NOT_LEADER);
    assertThat(rig.number(database, COUNT)).isZero();
    rig.run(database, fill(3_000));
    assertThat(rig.number(database, COUNT)).isEqualTo(3_000);
    assertThat(rig.number(database, IS_SOUND)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatALostLeaderLeftOfItGoesInSteps(boolean isWritten) {
    Database branch = rig.branch(rig.snapshot(database));
    rig.sendTo("a", rig.query(branch, fillRandomly(20_000)));
    world.runUntil(() -> rig.keys("a", SHARD, 'x') > 80);
    cutLeaderFromFollowers();
    world.runUntil(() -> rig.leads("b") || rig.leads("c"));
    String leader = rig.leads("b") ? "b" : "c";
    List<Integer> parts = new ArrayList<>(List.of(rig.keys(leader, SHARD, 'x')));
    var write = rig.sendTo(leader, rig.query(branch, isWritten ? fill(300) : COUNT));
    world.runUntil(() -> {
      parts.add(rig.keys(leader, SHARD, 'x'));
      return write.isDone() && parts.getLast() <= 1;
    });

    assertThat(parts.getFirst()).isGreaterThan(80);
    for (int i = 1; i < parts.size(); i++) {
      assertThat(parts.get(i - 1) - parts.get(i)).isLessThanOrEqualTo(32);
    }
    assertThat(rig.number(branch, COUNT)).isEqualTo(isWritten ? 300 : 0);
    assertThat(rig.number(branch, IS_SOUND)).isEqualTo(1);
    assertThat(rig.pageRecords(leader, SHARD)).isLessThan(350);
  }

  @Test
  void theSweepForAbandonedPartsSparesOneThatIsStillStaged() {
    world.network().setLatency((_, _) -> Duration.ofMillis(150).toNanos());
    CompletableFuture<Answer> large = rig.send(rig.query(database, fillRandomly(22_000)));
    world.runFor(Duration.ofSeconds(12)); // A sweep comes every 10 s.
    assertThat(large).isNotDone();

    assertThat(world.await(large).getResults(0).hasOk()).isTrue();
    assertThat(rig.number(database, COUNT)).isEqualTo(22_000);
  }

  @Test
  void itIsDroppedOnceItHasFilledAFollowersDisk() {
    world.network().setLatency((_, _) -> Duration.ofMillis(5).toNanos());
    assertDroppedForAFollowersDisk();
  }

  @Test
  void evenIfItEndsBeforeTheNextHeartbeat() {
    assertDroppedForAFollowersDisk();
  }

  private void assertDroppedForAFollowersDisk() {
    CompletableFuture<Answer> large = rig.send(rig.query(database, fillRandomly(12_000)));
    world.runUntil(() -> rig.pageRecords("a", SHARD) > 500);
    world.machine("c").disk().setRoom(150 * MIB, 1_000 * MIB);
    world.runUntil(large::isDone);

    assertThat(large).as("the large commit").isCompletedExceptionally();
    assertThat(world.awaitFailure(large).code()).isEqualTo(Code.UNAVAILABLE);
    world.runFor(Duration.ofSeconds(1));
    assertThat(rig.pageRecords("c", SHARD)).isLessThan(6_000);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void leaderWithNoRoomForItsLogEntriesKeepsNothingOfIt() {
    world.machine("a").disk().setRoom(235 * MIB, 1_000 * MIB);
    Answer answer = world.await(rig.send(rig.query(database, fillRandomly(12_000), COUNT)));

    assertThat(answer.getResults(0).getError().getCode()).isEqualTo("SQLITE_FULL");
    assertThat(answer.getResults(1).hasOk()).isTrue();
    assertThat(rig.number(database, COUNT)).isZero();
    rig.run(database, INSERT);
    assertThat(rig.number(database, IS_SOUND)).isEqualTo(1);
  }
}
