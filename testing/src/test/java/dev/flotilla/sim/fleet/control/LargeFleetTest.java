package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Census;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Traffic;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What only fleets of many sites and nodes show. {@link Census} runs them at full size. */
class LargeFleetTest {
  private static final Globe FOUR_REGIONS = new Globe(4, 3, 3);

  @Test
  void anIdleNodeDoesNoMoreInAFleetOfFourTimesTheNodes() {
    Map<String, Double> small = busiestPackets(new Globe(2, 3, 3), 0);
    Map<String, Double> large = busiestPackets(new Globe(8, 3, 3), 0);

    assertThat(large.get("host")).isLessThan(1.25 * small.get("host"));
    assertThat(large.get("routing")).isLessThan(1.25 * small.get("routing"));
  }

  @Test
  void theSequencerAndTheLedgerDoNoMoreWithFourTimesTheNodesInEachSite() {
    Map<String, Double> small = busiestPackets(new Globe(2, 4, 3), 2_000);
    Map<String, Double> large = busiestPackets(new Globe(2, 4, 12), 2_000);

    assertThat(large.get("sequencer")).isLessThan(1.1 * small.get("sequencer"));
    assertThat(large.get("ledger")).isLessThan(1.1 * small.get("ledger"));
    // Straight to each node, a create and its delete take 8 packets, before any for the feed.
    assertThat(large.get("sequencer")).isLessThan(3 * 2_000);
  }

  @Test
  void changesGoOnWithoutTheRegionThatPublishingWaitedFor() {
    try (Fleet fleet = FOUR_REGIONS.boot(1)) {
      World world = fleet.world();
      Demand demand = new Demand(fleet, 4, 0);
      List<String> lost = names(world, "region-1");
      demand.avoid(lost);
      demand.start(200, 0);
      world.runFor(ofSeconds(1));
      world.network().partition(lost);
      world.runFor(ofSeconds(2));
      demand.failures.clear();
      world.runFor(ofSeconds(3));
      demand.stop();
      assertThat(demand.failures).isEmpty();

      world.network().heal();
      fleet.awaitHealth();
    }
  }

  @Test
  void everyReplicaKeepsUpWhileTheOneThatFeedsItsRegionDies() {
    try (Fleet fleet = FOUR_REGIONS.boot(1)) {
      World world = fleet.world();
      Demand demand = new Demand(fleet, 4, 0);
      List<String> farthest = names(world, "region-3");
      demand.avoid(farthest);
      demand.start(200, 0);
      for (String victim : farthest) {
        world.machine(victim).crash();
        world.runFor(ofSeconds(1));
        Map<String, NodeStatus> reports = fleet.reports();
        long published = reports.get("control-1").getFeedSequence();
        world.runFor(ofSeconds(1));
        fleet
            .reports()
            .forEach((node, status) -> {
              if (world.topology().node(node).has(Role.ROUTING)) {
                assertThat(status.getFeedSequence()).as(node).isGreaterThanOrEqualTo(published);
              }
            });
        world.machine(victim).restart();
      }
      assertThat(demand.failures).isEmpty();
    }
  }

  @Test
  void aRegionWhoseReplicasHaveNoMapAsksTheOthers() {
    try (Fleet fleet = FOUR_REGIONS.boot(1)) {
      World world = fleet.world();
      List<String> region = names(world, "region-3");
      List<String> replicas =
          region.stream().filter(it -> world.topology().node(it).has(Role.ROUTING)).toList();
      for (String replica : replicas) {
        world.machine(replica).crash();
        world.machine(replica).disk().wipe();
      }
      String edge = region.getLast();
      world.machines().stream()
          .map(Machine::name)
          .filter(other -> !region.contains(other))
          .forEach(other -> replicas.forEach(replica -> world.network().cut(replica, other)));
      replicas.forEach(replica -> world.machine(replica).restart());
      world.runFor(ofSeconds(2));

      CompletableFuture<Placements> answer =
          new RoutingClient(world.machine(edge).context())
              .call(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance(), ofSeconds(1));
      world.runUntil(answer::isDone);

      assertThat(answer.join().getShardsList()).isNotEmpty();
    }
  }

  @Test
  void changesResumeAfterAPowerCutThatOneSiteDoesNotSurvive() {
    try (Fleet fleet = FOUR_REGIONS.boot(1)) {
      World world = fleet.world();
      Demand demand = new Demand(fleet, 4, 0);
      world.machines().forEach(Machine::powerLoss);
      world.machines().stream()
          .filter(machine -> !machine.node().site().equals("site-7"))
          .forEach(Machine::restart);
      world.runFor(ofSeconds(20));

      demand.avoid(names(world, "region-3"));
      demand.start(100, 0);
      world.runFor(ofSeconds(3));
      assertThat(demand.createMillis.getTotalCount()).isGreaterThan(200);
      assertThat(demand.failures).isEmpty();
    }
  }

  private static List<String> names(World world, String region) {
    return world.machines().stream()
        .filter(machine -> machine.node().region().equals(region))
        .map(Machine::name)
        .toList();
  }

  /** By kind of node, with so many creates a second, and as many deletes and writes. */
  private static Map<String, Double> busiestPackets(Globe globe, int rate) {
    try (Fleet fleet = globe.boot(1)) {
      World world = fleet.world();
      Demand demand = new Demand(fleet, 40, rate / 4);
      demand.start(rate, rate);
      world.runFor(ofSeconds(1));
      Traffic traffic = new Traffic(world, ofSeconds(rate == 0 ? 4 : 1));
      assertThat(demand.failures).isEmpty();
      assertThat(Census.longestUsageLagMillis(world)).isLessThan(2_000);
      Map<String, Double> packets = new TreeMap<>();
      Census.kinds(fleet)
          .forEach(
              (kind, nodes) -> packets.put(kind, traffic.busiest(nodes, it -> it.packets).packets));
      return packets;
    }
  }
}
