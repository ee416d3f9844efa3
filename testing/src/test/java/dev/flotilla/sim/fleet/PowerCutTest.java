package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every machine loses power, and the centre stays away. No routing replica is sure of its disk. */
class PowerCutTest {
  private final OneShard shard = new OneShard();

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void queriesWork() {
    cutPower();

    restartAndQuery();
  }

  @Test
  void alsoIfAMemberHasLostItsDiskAndMustAskTheCatalog() {
    cutPower();
    shard.b.disk().wipe();

    restartAndQuery();
  }

  private void cutPower() {
    shard.write(3);
    shard.runSeconds(2);
    shard.world.machines().forEach(Machine::powerLoss);
  }

  private void restartAndQuery() {
    shard.fleet.edges().forEach(Machine::restart);
    shard.runSeconds(5);

    shard.write(1);
    assertThat(shard.count()).isEqualTo(4);
  }
}
