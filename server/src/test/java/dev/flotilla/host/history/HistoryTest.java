package dev.flotilla.host.history;

import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.move.Pulled;
import dev.flotilla.wire.raft.ChangeMembers;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History that is within its period stays. */
class HistoryTest extends OneDatabase {
  private static final int MIB = 1 << 20;

  static final Limits SHORT_HISTORY =
      new Limits(
          MIB,
          MIB,
          MIB,
          MIB,
          100,
          100,
          30_000,
          10_000,
          300_000,
          99 * MIB,
          99 * MIB,
          99 * MIB,
          /* historyBytes= */ MIB,
          Limits.DEFAULT.deletedDatabases());

  @Override
  protected Limits limits() {
    return SHORT_HISTORY;
  }

  /** History gets a quarter of a disk. These have room for all else. */
  static void allowHistory(World world, long bytes) {
    HOSTS.forEach(host -> world.machine(host).disk().setRoom(1L << 40, 4 * bytes));
    world.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeadersSlowClockExpiresNothingEarly(boolean isLasting) {
    rig.run(database, INSERT);
    Duration error = HISTORY.multipliedBy(2);
    world.runFor(error.plus(HISTORY));
    long before = world.context("b").loop().wallMillis();
    world.machine("a").jumpWallClock(error.negated());
    world.runFor(Duration.ofSeconds(isLasting ? 60 : 1));
    rig.run(database, "DELETE FROM t");
    world.machine("a").jumpWallClock(error);
    world.runFor(Duration.ofSeconds(30));

    assertThat(countAt(before)).isOne();
  }

  @Test
  void aMoveWhoseTargetIsSilentIsCalledOffBeforeItBlocksWrites() {
    allowHistory(world, MIB);
    rig.run(database, fill(50));
    MoveRig moves = new MoveRig(rig);
    world.network().dropIf(it -> it.body() instanceof Pulled);
    Database moving = moves.start(database, HostRig.OTHER_SHARD);
    world.runFor(Duration.ofSeconds(1));

    for (int i = 0; i < 40; i++) {
      rig.run(database, "UPDATE t SET v = randomblob(4000)");
      world.runFor(Duration.ofMillis(500));
    }

    assertThat(moves.awaitReport(moving).getObstacle()).contains("called off");
  }

  @Test
  void hostsThatStartWithFastClocksExpireNothingEarly() {
    rig.history = Duration.ofHours(1);
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(10));
    long before = world.context("c").loop().wallMillis();
    rig.run(database, "DELETE FROM t");
    for (String host : List.of("a", "b")) {
      world.machine(host).powerLoss();
      world.machine(host).jumpWallClock(Duration.ofHours(2));
      world.machine(host).restart();
      world.runFor(Duration.ofSeconds(5));
    }
    world.runFor(Duration.ofMinutes(2));

    assertThat(countAt(before)).isOne();
  }

  @Test
  void historyStillExpiresAfterTheFleetHasBeenOff() {
    rig.run(database, INSERT, INSERT);
    long after = world.context("c").loop().wallMillis();
    world.runFor(Duration.ofSeconds(1));
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(10));
    HOSTS.forEach(host -> world.machine(host).powerLoss());
    world.runFor(Duration.ofHours(1));
    HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(HISTORY.plusSeconds(30));

    assertThat(rig.describe(database).getHistoryFromMillis()).isGreaterThan(after);
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, 20})
  void aLeaderWhoseClockIsOffTimesCommitsByItsPeers(int seconds) {
    world.machine("a").jumpWallClock(Duration.ofSeconds(seconds));
    world.runFor(Duration.ofSeconds(10));
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(3));
    long between = world.context("b").loop().wallMillis();
    world.runFor(Duration.ofSeconds(3));
    rig.run(database, INSERT);

    assertThat(countAt(between)).isOne();
  }

  @Test
  void aTimeBetweenAnAnswerAndTheNextWriteTellsThemApartEvenWithinAMillisecond() {
    HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofNanos(10_000)));
    world.network().setLatency((_, _) -> 10_000);
    List<Long> times = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      times.add(world.context("a").loop().wallMillis());
      rig.run(database, INSERT);
    }

    for (int i = 0; i < times.size(); i++) {
      assertThat(countAt(times.get(i))).isEqualTo(i);
    }
  }

  @Test
  void aStaleRoutingReplicaExpiresOnlyWhatWasDueWhenItWasCurrent() {
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(1));
    long before = world.context("b").loop().wallMillis();
    world.runFor(Duration.ofSeconds(1));
    rig.run(database, "DELETE FROM t");
    rig.routingAge = HISTORY.multipliedBy(2);
    world.runFor(HISTORY.multipliedBy(2));
    assertThat(rig.describe(database).getHistoryFromMillis()).isLessThan(before);

    rig.routingAge = Duration.ZERO;
    world.runFor(Duration.ofSeconds(30));
    assertThat(rig.describe(database).getHistoryFromMillis()).isGreaterThan(before);
  }

  @Test
  void historyLastsForItsPeriodHoweverMuchIsRewritten() {
    rig.run(database, "INSERT INTO t VALUES (randomblob(100000))");
    world.runFor(Duration.ofSeconds(1));
    long before = world.context("a").loop().wallMillis();
    for (int i = 0; i < 30; i++) {
      rig.run(database, "UPDATE t SET v = randomblob(100000)");
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(rig.describe(database).getHistoryFromMillis()).isLessThanOrEqualTo(before);
    assertThat(countAt(before)).isOne();
  }

  @Test
  void whatALargeDropAndVacuumCutOffCanBeBroughtBack() {
    rig.run(database, fill(1_000));
    world.runFor(Duration.ofSeconds(1));
    long before = world.context("b").loop().wallMillis();
    world.runFor(Duration.ofSeconds(1));
    rig.run(database, "DROP TABLE t", "VACUUM");
    world.runFor(Duration.ofSeconds(10));

    assertThat(countAt(before)).isEqualTo(1_000);
  }

  @Test
  void historyIsCutOnceItsShareOfTheDiskFalls() {
    rig.run(database, "INSERT INTO t VALUES (randomblob(100000))");
    rig.history = Duration.ofDays(1);
    for (int i = 0; i < 30; i++) {
      rig.run(database, "UPDATE t SET v = randomblob(100000)");
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isGreaterThan(2_900_000);

    allowHistory(world, 2 * MIB);
    world.runFor(Duration.ofSeconds(5));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isLessThan(2 * MIB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeDatabaseEarnsItsAccountRoomForHistoryUntilItIsDeleted(boolean isDeleted) {
    rig.history = Duration.ofDays(1);
    allowHistory(world, 4 * MIB);
    var large = rig.createFor(2);
    var small = rig.createFor(2);
    rig.run(large, "CREATE TABLE t (v)", fill(800));
    rig.run(small, "CREATE TABLE t AS SELECT 0 AS v");
    rewrite(small, 50, 100_000);
    assertThat(rig.describe(small).getUsage().getHistoryBytes()).isLessThan(4 * MIB);
    if (isDeleted) {
      rig.delete(large);
    }

    rig.run(database, "INSERT INTO t VALUES (randomblob(400000))");
    rewrite(database, 6, 400_000);
    rewrite(small, 30, 100_000);

    boolean isNeighbourWhole = rig.describe(database).getUsage().getHistoryBytes() > 2_400_000;
    assertThat(isNeighbourWhole).isEqualTo(isDeleted);
  }

  private void rewrite(Database target, int times, int bytes) {
    for (int i = 0; i < times; i++) {
      rig.run(target, "UPDATE t SET v = randomblob(" + bytes + ")");
    }
    world.runFor(Duration.ofSeconds(5));
  }

  @Test
  void aReplicaThatHasBeenRemovedNoLongerCountsAgainstItsHostsHistory() {
    rig.run(database, fill(50), "UPDATE t SET v = randomblob(4000)");
    world.runFor(Duration.ofSeconds(2));
    Gauge history = world.context("c").metrics().get("flotilla.history.bytes").gauge();
    assertThat(history.value()).isPositive();

    var without = ChangeMembers.newBuilder().setShard(HostRig.SHARD).setVersion(1);
    without.addMembers("a").addMembers("b");
    for (int i = 0; i < 10; i++) {
      rig.call(HostRig.SHARD, ReplicaCalls.CHANGE_MEMBERS, without.build());
      world.runFor(Duration.ofSeconds(3));
    }

    assertThat(rig.pageRecords("c", HostRig.SHARD)).isZero();
    assertThat(history.value()).isZero();
  }

  private long countAt(long millis) {
    var take = TakeSnapshot.newBuilder().setAtMillis(millis);
    return rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT);
  }
}
