package dev.flotilla.host.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.sim.World;
import dev.flotilla.wire.copy.TakeSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTimeTest extends OneDatabase {
  @Test
  void aRestartAfterSlowClocksArePutRightLosesNoHistory() {
    rig.run(database, INSERT);
    Duration error = HostRig.HISTORY.multipliedBy(2);
    world.runFor(error.plusSeconds(10));
    long before = world.context("a").loop().wallMillis() - error.toMillis();
    for (String host : HostRig.HOSTS) {
      world.machine(host).jumpWallClock(error.negated());
      world.machine(host).restart();
    }
    world.runFor(Duration.ofSeconds(15));
    rig.run(database, "DELETE FROM t");
    HostRig.HOSTS.forEach(host -> world.machine(host).jumpWallClock(error));
    world.runFor(Duration.ofSeconds(6));
    HostRig.HOSTS.forEach(host -> world.await(world.context(host).store().sync()));
    HostRig.HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(30));

    var take = TakeSnapshot.newBuilder().setAtMillis(before);
    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT)).isOne();
  }

  @Test
  void clocksThatAllGoBackAndReturnLoseNoHistory() {
    rig.run(database, INSERT);
    Duration error = HostRig.HISTORY.multipliedBy(2);
    world.runFor(error.plusSeconds(30));
    HostRig.HOSTS.forEach(host -> world.machine(host).jumpWallClock(error.negated()));
    long before = world.context("a").loop().wallMillis();
    world.runFor(Duration.ofSeconds(10));
    rig.run(database, "DELETE FROM t");
    HostRig.HOSTS.forEach(host -> world.machine(host).jumpWallClock(error));
    world.runFor(Duration.ofSeconds(30));

    var take = TakeSnapshot.newBuilder().setAtMillis(before);
    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT)).isOne();
  }

  @Test
  void aLeadersJumpAheadWhileAMemberIsDownGivesNoWrongPast() {
    world.machine("c").crash();
    world.machine("a").jumpWallClock(Duration.ofHours(6));
    world.runFor(Duration.ofSeconds(5));
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(1));
    var take = TakeSnapshot.newBuilder().setAtMillis(world.context("b").loop().wallMillis());

    var snapshot = rig.snapshot(database, take);
    world.runUntil(snapshot::isDone);

    if (!snapshot.isCompletedExceptionally()) {
      assertThat(rig.number(rig.branch(snapshot.join()), COUNT)).as("rows at that time").isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeadersShortJumpAheadDatesNoCommit(boolean oneIsSilent) {
    world.runFor(Duration.ofSeconds(5));
    if (oneIsSilent) {
      world.machine("c").powerLoss();
    }
    world.machine("a").jumpWallClock(Duration.ofHours(11));
    rig.run(database, INSERT, fill(300), INSERT);
    world.machine("a").jumpWallClock(Duration.ofHours(-11));
    world.runFor(Duration.ofSeconds(5));
    var take = TakeSnapshot.newBuilder().setAtMillis(trueMillis());
    world.runFor(Duration.ofSeconds(1));
    rig.run(database, "DELETE FROM t");

    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT))
        .isEqualTo(302);
  }

  /** Its clocks read as if the wall clock had jumped ahead, but that one is right. */
  @Test
  void commitsAfterAllHostsHaveSleptAreNotBackdated() {
    world.runFor(Duration.ofSeconds(5));
    long version = rig.snapshot(database).getRevision().getVersion();
    HostRig.HOSTS.forEach(host -> world.machine(host).suspend());
    world.runFor(Duration.ofMinutes(2));
    HostRig.HOSTS.forEach(host -> world.machine(host).resume());
    long awake = trueMillis();
    rig.run(database, INSERT, INSERT);
    world.runFor(Duration.ofSeconds(5));

    assertThat(rig.snapshot(database).getRevision().getTimeMillis())
        .isBetween(awake, awake + 1_000);
    var asleep = TakeSnapshot.newBuilder().setAtMillis(awake - 5_000);
    assertThat(world.awaitFailure(rig.snapshot(database, asleep))).hasMessageContaining("jumped");
    var after = TakeSnapshot.newBuilder().setAtMillis(awake + 2_000);
    assertThat(world.await(rig.snapshot(database, after)).getRevision().getVersion())
        .isEqualTo(version + 2);
  }

  private long trueMillis() {
    return World.wallTime(world.nanos()).toEpochMilli();
  }

  @Test
  void whatCameBeforeADoubtfulCommitCanStillBeRestored() {
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(5));
    long before = world.context("b").loop().wallMillis();
    world.machine("c").crash();
    world.machine("a").jumpWallClock(Duration.ofHours(6));
    List.of("a", "b").forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(10));
    rig.run(database, "DELETE FROM t");
    world.machine("a").jumpWallClock(Duration.ofHours(-6));
    world.runFor(Duration.ofSeconds(5));
    rig.run(database, "CREATE TABLE other(v)");

    var after = TakeSnapshot.newBuilder().setAtMillis(world.context("b").loop().wallMillis());
    assertThat(world.awaitFailure(rig.snapshot(database, after))).hasMessageContaining("jumped");
    var take = TakeSnapshot.newBuilder().setAtMillis(before);
    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void hostsThatStartWithSlowClocksLoseNoHistoryWhenThoseArePutRight(int slowHosts) {
    rig.run(database, INSERT);
    Duration error = HostRig.HISTORY.multipliedBy(2);
    world.runFor(error.plusSeconds(10));
    long before = world.context("a").loop().wallMillis() - 15_000;
    List<String> slow = HostRig.HOSTS.subList(0, slowHosts);
    if (slowHosts == 1) {
      world.machine("c").crash();
    }
    for (String host : slow) {
      world.machine(host).jumpWallClock(error.negated());
      world.machine(host).restart();
    }
    world.runFor(Duration.ofSeconds(15));
    rig.run(database, "DELETE FROM t");
    slow.forEach(host -> world.machine(host).jumpWallClock(error));
    if (slowHosts == 1) {
      world.machine("c").restart();
    }
    world.runFor(Duration.ofSeconds(12));

    if (slowHosts == 2) {
      // The clocks would have read the same if all had been fast, and two had been put right.
      var doubtful = rig.snapshot(database, TakeSnapshot.newBuilder().setAtMillis(before));
      assertThat(world.awaitFailure(doubtful)).hasMessageContaining("jumped");
    }
    long earliest = slowHosts > 1 ? before - error.toMillis() + 15_000 : before;
    var take = TakeSnapshot.newBuilder().setAtMillis(earliest);
    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowLeaderKeepsItsPeersPaceBetweenPolls(boolean oneIsSilent) {
    world.machine("a").jumpWallClock(Duration.ofSeconds(-30));
    world.runFor(Duration.ofSeconds(40));
    if (oneIsSilent) {
      world.machine("c").crash();
    }
    List<Long> times = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      world.runFor(Duration.ofMillis(50));
      times.add(world.context("b").loop().wallMillis());
      world.runFor(Duration.ofMillis(50));
      rig.run(database, INSERT);
    }

    for (int i = 1; i < times.size(); i++) {
      var take = TakeSnapshot.newBuilder().setAtMillis(times.get(i));
      assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT))
          .isEqualTo(i);
    }
  }
}
