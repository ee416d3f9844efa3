package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of five routing replicas are forgotten, and the other three then lose their disks. */
class ShrunkFleetTest {
  private static final List<String> KEPT = List.of("site-1-a", "site-2-a", "site-3-a");
  private static final List<String> FORGOTTEN = List.of("site-4-a", "site-5-a");

  private final ElasticRig fleet = new ElasticRig(Topologies.fleet(5, 1, 1), List.of());
  private final CatalogRig rig = fleet.rig;
  private Database created;

  @BeforeEach
  void shrink() {
    created = rig.create("app");
    fleet.drain(FORGOTTEN);
    for (String node : FORGOTTEN) {
      rig.manage(FleetCalls.REMOVE_NODE, NodeRecord.newBuilder().setName(node).build());
    }
    rig.runSeconds(5);
  }

  @Test
  void theyAreRefilledThoughTheirFileNamesTheForgotten() {
    rig.reachNewestLevel();
    startEmptyWith(fleet.world.topology());
    assertRefilled();
  }

  @Test
  void theyAreRefilledWithANewFile() {
    startEmptyWith(
        new Topology(
            fleet.world.topology().nodes().stream()
                .filter(node -> !FORGOTTEN.contains(node.name()))
                .toList()));
    assertRefilled();
  }

  private void startEmptyWith(Topology file) {
    List<Machine> kept = KEPT.stream().map(fleet.world::machine).toList();
    for (Machine machine : kept) {
      machine.crash();
      machine.disk().wipe();
      machine.setFleetFile(file);
    }
    rig.runSeconds(10); // The sequencer gives up its term.
    kept.forEach(Machine::restart);
    rig.runSeconds(60);
  }

  private void assertRefilled() {
    assertThat(rig.findSequencer()).as(rig.stuck().toString()).isPresent();
    assertThat(rig.list("site-1-a")).containsExactly(created);
  }
}
