package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site is destroyed, and 50 s later the power is cut everywhere. No operator helps. */
class LostSiteTest {
  @ParameterizedTest
  @CsvSource({"1, 3, 1", "1, 3, 2", "1, 5, 1", "2, 4, 2"})
  void queriesAndChangesResume(int regions, int sites, int nodes) {
    try (Fleet fleet = new Globe(regions, sites, nodes).boot(1)) {
      World world = fleet.world();
      List<Machine> destroyed =
          world.machines().stream().filter(it -> it.node().site().equals("site-2")).toList();
      Demand demand = new Demand(fleet, 4, 40);
      demand.avoid(destroyed.stream().map(Machine::name).toList());

      destroyed.forEach(Machine::uninstall);
      world.runFor(ofSeconds(50));

      world.machines().forEach(Machine::powerLoss);
      world.machines().forEach(Machine::restart);
      world.runFor(ofSeconds(10));
      FleetStatus status =
          world.await(fleet.edge(world.machine("site-1-a")).management().fleet().status());
      assertThat(status.ready()).as("%s", status.stuck()).isTrue();

      demand.start(50, 200);
      world.runFor(ofSeconds(3));
      demand.stop();
      assertThat(demand.createMillis.getTotalCount()).isGreaterThan(100);
      assertThat(demand.failures).isEmpty();

      destroyed.forEach(machine -> machine.disk().wipe());
      destroyed.forEach(Machine::install);
      fleet.awaitHealth();
    }
  }
}
