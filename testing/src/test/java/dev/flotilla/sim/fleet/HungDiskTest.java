package dev.flotilla.sim.fleet;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.sim.World;
import org.junit.jupiter.api.Test;

class HungDiskTest {
  @Test
  void theStatusNamesItWhileNothingIsWritten() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      world.machine("site-2-a").disk().setSyncTime(ofHours(1));
      world.runFor(ofSeconds(11));

      FleetStatus status =
          world.await(fleet.edge(world.machine("site-1-a")).management().fleet().status());
      assertThat(status.stuck()).anyMatch(line -> line.matches("site-2-a.*finished a sync.*"));
    }
  }
}
