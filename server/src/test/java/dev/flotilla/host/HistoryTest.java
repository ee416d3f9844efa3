package dev.flotilla.host;

import static dev.flotilla.host.HostRig.HISTORY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.TakeSnapshot;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History that is within its period stays. */
class HistoryTest extends OneDatabase {
  private static final int MIB = 1 << 20;

  @Override
  Limits limits() {
    return new Limits(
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
        /* historyBytes= */ MIB);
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
  void theBoundFallsWithTheAccountsStorage() {
    Database large = rig.create();
    rig.run(large, "CREATE TABLE t(v)", fill(1_000));
    rig.run(database, "INSERT INTO t VALUES (randomblob(100000))");
    rig.history = Duration.ofDays(1);
    for (int i = 0; i < 30; i++) {
      rig.run(database, "UPDATE t SET v = randomblob(100000)");
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isGreaterThan(2_900_000);

    rig.delete(large);
    world.runFor(Duration.ofSeconds(5));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isLessThan(2 * MIB);
  }

  private long countAt(long millis) {
    var take = TakeSnapshot.newBuilder().setAtMillis(millis);
    return rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT);
  }
}
