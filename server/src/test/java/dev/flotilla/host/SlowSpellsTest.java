package dev.flotilla.host;

import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit that slow clocks have dated comes to hosts whose clocks were never slow. */
class SlowSpellsTest extends OneDatabase {
  private static final Duration ERROR = HISTORY.multipliedBy(3);

  private long writtenNanos;
  private long floorMillis;

  @Override
  List<String> hostsOfOtherShard() {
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

  private void putRight(String host) {
    world.machine(host).jumpWallClock(ERROR);
  }

  private void replaceDisk(String host) {
    world.machine(host).crash();
    world.machine(host).disk().wipe();
    world.machine(host).restart();
    world.runFor(Duration.ofSeconds(20));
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
