package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Heartbeat;
import dev.flotilla.wire.routing.HeartbeatReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Founding shards, and replacing their lost members. */
class PlacementTest {
  private static final List<String> SITE_TWO = List.of("site-2-a", "site-2-b");

  @Test
  void everyHostLeadsFourDataShardsThatSpanThreeSitesOfItsRegion() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(0, 0, 1).nodes());
    for (int site = 1; site <= 8; site++) {
      Set<Role> roles = Set.of(Role.ROUTING, Role.HOST);
      nodes.add(new Node("host-" + site, "site-" + site, "region-" + site % 2, roles));
    }
    Topology topology = new Topology(nodes);
    List<Placement> placements = new CatalogRig(1, topology, 3_000).withAccount().placements();

    assertThat(placements).filteredOn(it -> Shards.isLedger(it.getShard())).hasSize(8);
    assertThat(placements).filteredOn(it -> it.getHomeSite().equals("site-5")).hasSize(1 + 4);
    for (Placement placement : placements) {
      List<Node> members = placement.getMembersList().stream().map(topology::node).toList();
      assertThat(members.stream().map(Node::site).distinct()).hasSize(3);
      assertThat(members.stream().map(Node::region).distinct()).hasSize(1);
    }
  }

  @Test
  void aSmallFleetUsesThreeNodesOrAsManyAsItHas() {
    assertThat(new CatalogRig(1, Topologies.fleet(1, 4, 1), 3_000).withAccount().placements())
        .allMatch(placement -> Set.copyOf(placement.getMembersList()).size() == 3);
    assertThat(new CatalogRig(1, Topologies.fleet(1, 1, 1), 3_000).withAccount().placements())
        .hasSize(5)
        .allMatch(placement -> placement.getMembersCount() == 1);
  }

  @Test
  void aFoundingThatWasCutShortIsFinishedEvenAfterTheCentreHasLostItsDisks() {
    CatalogRig rig = halfFounded();
    Set<Integer> begun = Set.copyOf(rig.shards.shards.keySet());

    Machine control = rig.world.machine("central-a");
    control.crash();
    control.disk().wipe();
    rig.store.empty();
    rig.shards.refusesToFound = _ -> false;
    control.restart();
    rig.awaitHealth();

    assertThat(rig.placements())
        .extracting(Placement::getShard)
        .containsExactlyInAnyOrderElementsOf(begun);
  }

  @Test
  void aFoundingIsAbandonedWhenAFoundersDiskChanges() {
    CatalogRig rig = halfFounded();
    Set<Integer> begun = Set.copyOf(rig.shards.shards.keySet());

    rig.world.machine("site-2-a").powerLoss();
    rig.world.machine("site-2-a").restart();
    rig.runSeconds(1);
    rig.shards.refusesToFound = _ -> false;
    rig.awaitHealth();

    assertThat(rig.placements()).hasSize(15).noneMatch(it -> begun.contains(it.getShard()));
    HeartbeatReply reply =
        rig.world.await(
            rig.call("site-1-a", RoutingCalls.HEARTBEAT, Heartbeat.getDefaultInstance()));
    assertThat(reply.getAbandonedList()).containsExactlyInAnyOrderElementsOf(begun);
  }

  @Test
  void aLostHostIsReplacedFourShardsAtATimeAndAcrossAFailover() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 2), 3_000).withAccount();
    List<Placement> before = rig.placements();
    rig.world.machine("site-2-a").powerLoss();
    rig.world.runFor(CatalogRig.LOST_AFTER.minusSeconds(2));
    assertThat(rig.placements()).isEqualTo(before);

    rig.await(() -> changing(rig) > 0);
    rig.world.machine(rig.sequencer()).crash();
    rig.await(() -> {
      assertThat(changing(rig)).isLessThanOrEqualTo(4);
      return rig.placements().stream().noneMatch(it -> it.getMembersList().contains("site-2-a"));
    });

    for (Placement placement : rig.placements()) {
      assertThat(placement.getMembersList())
          .isEqualTo(rig.shards.shards.get(placement.getShard()).members)
          .extracting(member -> rig.world.topology().node(member).site())
          .containsExactlyInAnyOrder("site-1", "site-2", "site-3");
    }
  }

  @Test
  void aShardWaitsForItsThirdSiteBeforeItPutsTwoMembersInOne() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 1), 3_000).withAccount();
    List<Placement> before = rig.placements();

    SITE_TWO.forEach(host -> rig.world.machine(host).crash());
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(11));

    assertThat(rig.placements()).isEqualTo(before);
  }

  @Test
  void shardsThatGaveUpOnASiteSpreadAgainAsFastAsARepairAndSaySo() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 1), 3_000).withAccount();
    SITE_TWO.forEach(host -> rig.world.machine(host).crash());
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(12));
    rig.await(() -> rig.placements().stream().allMatch(it -> sites(rig, it) == 2));

    SITE_TWO.forEach(host -> rig.world.machine(host).restart());
    rig.runSeconds(6);
    assertThat(rig.stuck()).anyMatch(line -> line.startsWith("27 shards have two members in one"));
    rig.shards.neverSettles = _ -> true;
    rig.runSeconds(30);
    assertThat(changing(rig)).as("four copies into each host").isEqualTo(8);
    rig.shards.neverSettles = _ -> false;
    rig.awaitHealth();

    assertThat(rig.placements()).allMatch(it -> sites(rig, it) == 3);
  }

  @Test
  void crowdedShardsBeginTheirNextCopiesAsSoonAsTheLastHaveEnded() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 1), 3_000).withAccount();
    SITE_TWO.forEach(host -> rig.world.machine(host).crash());
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(12));
    rig.await(() -> rig.placements().stream().allMatch(it -> sites(rig, it) == 2));
    Map<Integer, Long> begun = new HashMap<>();
    rig.shards.neverSettles =
        change -> {
          long now = rig.world.nanos();
          return now - begun.computeIfAbsent(change.getShard(), _ -> now) < 2_000_000_000;
        };

    SITE_TWO.forEach(host -> rig.world.machine(host).restart());
    rig.await(() -> rig.placements().stream().allMatch(it -> sites(rig, it) == 3));

    assertThat(Duration.ofNanos(rig.world.nanos() - Collections.min(begun.values())))
        .as("27 copies of 2 s, four at a time")
        .isLessThan(Duration.ofSeconds(20));
  }

  @Test
  void crowdedShardsAreNamedBeforeThePlacerHearsThatTheSiteIsBack() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 2, 1), 3_000).withAccount();
    SITE_TWO.forEach(host -> rig.world.machine(host).crash());
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(12));
    rig.await(() -> rig.placements().stream().allMatch(it -> sites(rig, it) == 2));

    SITE_TWO.forEach(host -> rig.world.machine(host).restart());

    assertThat(rig.stuck()).anyMatch(line -> line.startsWith("27 shards have two members in one"));
  }

  @Test
  void aMoveThatWaitsForALostHostIsRedirectedThoughAllTurnsToCopyAreTaken() {
    Node first = ElasticRig.site("new-1", "region-1");
    Node second = ElasticRig.site("new-2", "region-1");
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 1, 1), List.of(first, second));
    CatalogRig rig = fleet.rig;
    rig.shards.neverSettles = change -> change.getMembersList().contains("site-2-a");
    fleet.add(List.of(first, second));
    fleet.put("site-3-a", State.DRAINING);
    rig.await(() -> changing(rig) >= 4);

    rig.world.machine("site-2-a").uninstall();

    fleet.drain(List.of("site-2-a", "site-3-a"));
    assertThat(rig.shards.shards.values())
        .allMatch(it -> !it.members.contains("site-2-a") && !it.members.contains("site-3-a"));
  }

  @Test
  void aDrainBeginsItsNextCopiesAsSoonAsTheLastHaveEnded() {
    Node spare = ElasticRig.site("new-1", "region-1");
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 1, 1), List.of(spare));
    fleet.add(List.of(spare));
    long start = fleet.world.nanos();

    fleet.drain(List.of("site-3-a"));

    assertThat(Duration.ofNanos(fleet.world.nanos() - start))
        .as("15 shards, four at a time")
        .isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void aLostHostWithNoSpareIsReported() {
    CatalogRig rig = CatalogRig.started();
    rig.world.machine("site-2-a").powerLoss();
    rig.runSeconds(30);

    assertThat(changing(rig)).isZero();
    assertThat(rig.stuck())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("site-2-a has no vote"),
            line -> assertThat(line).startsWith("site-2-a is lost"));
  }

  private static CatalogRig halfFounded() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 1, 1), 3_000);
    rig.shards.refusesToFound = "site-2-a"::equals;
    rig.runSeconds(5);
    assertThat(rig.shards.shards).hasSize(15);
    assertThat(rig.placements()).isEmpty();
    assertThat(rig.stuck()).singleElement().asString().contains("not founded yet");
    return rig;
  }

  private static long sites(CatalogRig rig, Placement placement) {
    return placement.getMembersList().stream()
        .map(member -> rig.world.topology().node(member).site())
        .distinct()
        .count();
  }

  private static long changing(CatalogRig rig) {
    return rig.placements().stream().filter(it -> it.getWantedMembersCount() > 0).count();
  }
}
