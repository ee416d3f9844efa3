package dev.flotilla.edge.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostLinksTest {
  private final World world = new World(1, Topologies.fleet(20, 2, 0));
  private final List<String> hosts =
      world.topology().with(Role.HOST).stream().map(Node::name).toList();
  private final List<String> connected = new ArrayList<>();
  private final HostLinks links;

  HostLinksTest() {
    world.boot(_ -> {});
    world.network().observeConnects(connected::add);
    links = new HostLinks(world.context(hosts.getFirst()));
  }

  @Test
  void queriesToAnotherSiteOpenLinksToEveryHostByDegrees() {
    queryForASecond(hosts.getLast());
    assertThat(connected).hasSize(20);

    queryForASecond(hosts.getLast());
    assertThat(connected).containsExactlyInAnyOrderElementsOf(hosts);
  }

  @Test
  void queriesWithinTheSiteOpenNone() {
    queryForASecond(hosts.get(1));

    assertThat(connected).isEmpty();
  }

  private void queryForASecond(String host) {
    for (int i = 0; i < 1_000; i++) {
      links.onQueryTo(host, world.context(hosts.getFirst()).loop().nanoTime());
      world.runFor(Duration.ofMillis(1));
    }
  }
}
