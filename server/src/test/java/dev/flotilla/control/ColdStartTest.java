package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.sim.SimNetwork;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The start of a whole fleet, when no routing replica counts yet and all are busy. */
class ColdStartTest {
  @Test
  void replicasRecoverThoughNoneEverHearsAllOthersAtOnce() {
    CatalogRig rig = CatalogRig.started();
    World world = rig.world;
    rig.replicas.forEach(replica -> world.machine(replica).powerLoss());
    world.network().dropIf(message -> message.body() instanceof Inquiry && isLost(rig, message));
    rig.replicas.forEach(replica -> world.machine(replica).restart());

    rig.runSeconds(40);

    assertThat(rig.findSequencer()).isPresent();
  }

  @Test
  void aNodeWorksItsWayThroughTheReplicasSlowlyWhileNoneHasAMap() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(12, 1, 1), 3_000);
    rig.world.machine("central-a").crash();
    Set<String> asked = new HashSet<>();
    rig.world
        .network()
        .observe(message -> {
          if (message.body() instanceof PlacementsQuery) {
            asked.add(message.to());
          }
        });
    NodeContext edge = rig.world.context(CatalogRig.CLIENT);
    new ShardDirectory(edge, new RoutingClient(edge)).start();

    rig.runSeconds(9);
    assertThat(asked).hasSize(5);
    rig.runSeconds(70);
    assertThat(asked).hasSize(12);
  }

  /** A replica reaches one of its two peers for 2 s, then neither, then the other, then neither. */
  private static boolean isLost(CatalogRig rig, SimNetwork.Message message) {
    long phase = Duration.ofNanos(rig.world.nanos()).toSeconds() / 2 % 4;
    int from = rig.replicas.indexOf(message.from());
    int step = Math.floorMod(rig.replicas.indexOf(message.to()) - from, rig.replicas.size());
    return from >= 0 && phase != 2L * (step - 1);
  }
}
