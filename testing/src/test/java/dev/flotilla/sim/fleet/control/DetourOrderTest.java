package dev.flotilla.sim.fleet.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetourOrderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEdgeGoesThroughWhicheverFollowerItReaches(boolean reachesB) {
    try (OneShard shard = new OneShard()) {
      shard.write(1);
      for (Machine member : List.of(shard.a, reachesB ? shard.c : shard.b)) {
        shard.world.network().cut(shard.client.name(), member.name());
        shard.world.network().cut(member.name(), shard.client.name());
      }
      shard.runSeconds(10);

      assertThat(shard.count()).isOne();
    }
  }
}
