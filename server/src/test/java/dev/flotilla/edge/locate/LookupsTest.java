package dev.flotilla.edge.locate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LookupsTest {
  @Test
  void anAccountsBacklogOfNamesLeavesRoomForOthers() {
    World world = new World(1, Topologies.of("a"));
    world.boot(_ -> {});
    NodeContext edge = world.context("a");
    RoutingClient routing = new RoutingClient(edge);
    Reads reads = new Reads(routing, new ShardClient(edge, new ShardDirectory(edge, routing)));
    Lookups lookups = new Lookups(edge, reads, Lookups.Kind.MAP);
    for (int i = 0; i < 16_384; i++) {
      assertThat(lookups.find(new DatabaseName(1, "app-" + i), Set.of())).isNotDone();
    }

    assertThat(lookups.find(new DatabaseName(1, "more"), Set.of())).isCompletedExceptionally();
    assertThat(lookups.find(new DatabaseName(2, "app"), Set.of())).isNotDone();
  }
}
