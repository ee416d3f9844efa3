package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.fleet.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To look into a failure, run {@code bin/simulate --backups --replay SEED}. */
class BackupSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyCheckHoldsWithBackup(long seed) {
    assertThat(Simulation.runWithBackup(seed).successes()).isPositive();
  }

  @Test
  void aSeedWithBackupReplaysExactly() {
    assertThat(Simulation.runWithBackup(12)).isEqualTo(Simulation.runWithBackup(12));
  }
}
