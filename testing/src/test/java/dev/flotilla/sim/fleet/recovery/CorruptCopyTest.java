package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import java.util.List;
import org.junit.jupiter.api.Test;

class CorruptCopyTest {
  @Test
  void oneThatTakesNeededRoomGoesButOnlyOncePeersHoldItsShards() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      Machine damaged = world.machine("site-1-a");
      List<Machine> peers = List.of(world.machine("site-2-a"), world.machine("site-3-a"));
      peers.forEach(Machine::crash);
      damaged.crash();
      damaged.disk().wipe();
      damaged.disk().isCrowdedByCorruptCopy = true;
      damaged.restart();
      world.runFor(ofSeconds(20));
      assertThat(damaged.disk().isCrowdedByCorruptCopy).isTrue();

      peers.forEach(Machine::restart);
      fleet.awaitHealth();
      assertThat(damaged.disk().isCrowdedByCorruptCopy).isFalse();
    }
  }
}
