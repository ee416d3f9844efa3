package dev.flotilla.host.history;

import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.wire.raft.ChangeMembers;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A commit that slow clocks have dated comes to hosts whose clocks were never slow. */
class SlowSpellsTest extends OneDatabase {
  private static final Duration ERROR = HISTORY.multipliedBy(3);

  private long writtenNanos;
  private long floorMillis;

  @Override
  protected List<String> hostsOfOtherShard() {
    return List.of("d", "e", "f");
  }

  @BeforeEach
  void writeWithSlowClocks() {
    world.runFor(ERROR.plusSeconds(30));
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(ERROR.negated()));
    world.runFor(Duration.ofSeconds(10));
    floorMillis = rig.describe(database).getHistoryFromMillis();
    rig.run(database, INSERT);
    writtenNanos = world.nanos();
  }

  @Test
  void byAMoveAfterTheClocksArePutRight() {
    HOSTS.forEach(this::putRight);
    world.runFor(Duration.ofSeconds(5));
    move();
    checkHistoryLastsItsPeriod();
  }

  @ParameterizedTest
  @MethodSource("leaps")
  void byAMoveJustAfterTheLeap(List<String> hosts, int beforeMillis, int afterMillis) {
    putRightBetween(hosts, beforeMillis, afterMillis);
    move();
    checkHistoryLastsItsPeriod();
  }

  @ParameterizedTest
  @MethodSource("leaps")
  void byTheShardsMoveJustAfterTheLeap(List<String> hosts, int beforeMillis, int afterMillis) {
    putRightBetween(hosts, beforeMillis, afterMillis);
    moveShard();
    checkHistoryLastsItsPeriod();
  }

  @ParameterizedTest
  @MethodSource("leaps")
  void byANewLeadersMoveJustAfterTheLeap(List<String> hosts, int beforeMillis, int afterMillis) {
    putRightBetween(hosts, beforeMillis, afterMillis);
    world.await(rig.handOver("a"));
    move();
    checkHistoryLastsItsPeriod();
  }

  @Test
  void byNewDisksWithinSecondsOfTheLeap() {
    putRightBetween(HOSTS, 1_300, 0);
    for (String host : List.of("b", "a", "c")) {
      wipe(host);
      world.runUntil(() -> rig.pageRecords(host, HostRig.SHARD) > 0);
      world.runFor(Duration.ofMillis(500));
    }
    checkHistoryLastsItsPeriod();
  }

  /** The waits put the leap and the move at several points between the leader's sweeps. */
  static Stream<Arguments> leaps() {
    return Stream.of(HOSTS, List.of("b", "c"), List.of("a", "b"))
        .flatMap(hosts ->
            Stream.of(
                arguments(hosts, 1_300, 0),
                arguments(hosts, 3_500, 1_000),
                arguments(hosts, 1_300, 3_000)));
  }

  @Test
  void byAMoveWhileTheyAreStillSlow() {
    move();
    checkHistoryLastsItsPeriod();
  }

  @Test
  void byNewDisksAfterTheClocksArePutRight() {
    HOSTS.forEach(this::putRight);
    HOSTS.forEach(this::replaceDisk);
    checkHistoryLastsItsPeriod();
  }

  @Test
  void byNewMachinesInPlaceOfTheSlowOnes() {
    for (String host : HOSTS) {
      world.machine(host).crash();
      putRight(host);
      replaceDisk(host);
    }
    checkHistoryLastsItsPeriod();
  }

  @Test
  void aLeapToAWrongTimeHoldsNothingOnceItIsTakenBack() {
    HOSTS.forEach(this::putRight);
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofHours(6)));
    world.runFor(Duration.ofSeconds(5));
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofHours(-6)));
    world.runFor(Duration.ofSeconds(15));
    move();
    checkHistoryLastsItsPeriod();
  }

  private void move() {
    database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);
  }

  private void moveShard() {
    ChangeMembers change =
        ChangeMembers.newBuilder()
            .setShard(HostRig.SHARD)
            .addAllMembers(hostsOfOtherShard())
            .setVersion(1)
            .build();
    while (!world
        .await(rig.call(HostRig.SHARD, ReplicaCalls.CHANGE_MEMBERS, change))
        .getSettled()) {
      world.runFor(Duration.ofMillis(100));
    }
  }

  private void putRightBetween(List<String> hosts, int beforeMillis, int afterMillis) {
    world.runFor(Duration.ofMillis(beforeMillis));
    hosts.forEach(this::putRight);
    world.runFor(Duration.ofMillis(afterMillis));
  }

  private void putRight(String host) {
    world.machine(host).jumpWallClock(ERROR);
  }

  private void replaceDisk(String host) {
    wipe(host);
    world.runFor(Duration.ofSeconds(20));
  }

  private void wipe(String host) {
    world.machine(host).crash();
    world.machine(host).disk().wipe();
    world.machine(host).restart();
  }

  private void checkHistoryLastsItsPeriod() {
    world.runFor(HISTORY.minusSeconds(2).minusNanos(world.nanos() - writtenNanos));
    assertThat(rig.describe(database).getHistoryFromMillis())
        .as("just within the period")
        .isEqualTo(floorMillis);
    world.runFor(HISTORY.dividedBy(2));
    assertThat(rig.describe(database).getHistoryFromMillis())
        .as("well after it")
        .isGreaterThan(floorMillis);
  }
}
