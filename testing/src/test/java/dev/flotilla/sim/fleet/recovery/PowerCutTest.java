package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import java.util.List;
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

  @Test
  void oldDisksWaitForAWitnessThatBootsMoreSlowly() {
    List<Machine> members = List.of(shard.a, shard.b, shard.c);
    List<Image> old = members.stream().map(it -> it.disk().copy()).toList();
    cutPower();
    members.forEach(it -> it.disk().restore(old.get(members.indexOf(it))));
    shard.world.checkAlways(() ->
        assertThat(members.stream().filter(Machine::isUp))
            .flatMap(it -> shard.fleet.replicas(it).observedCommits())
            .as("the shards that serve")
            .noneMatch(it -> it.getShard() == shard.number));

    members.forEach(Machine::restart);
    shard.runSeconds(7);
    shard.fleet.edges().stream().filter(it -> !it.isUp()).forEach(Machine::restart);
    shard.runSeconds(10);

    assertThat(shard.world.awaitFailure(shard.countAt(shard.client)))
        .hasMessageContaining("has lost confirmed writes");
  }

  @Test
  void butNotForEver() {
    cutPower();

    List.of(shard.a, shard.b, shard.c).forEach(Machine::restart);
    shard.runSeconds(13);

    assertThat(shard.world.await(shard.countAt(shard.a))).isEqualTo(3);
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
