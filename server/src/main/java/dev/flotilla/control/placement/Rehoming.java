package dev.flotilla.control.placement;

import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.RehomeRegion;
import java.util.ArrayList;
import java.util.List;

/** Chooses the sites and the hosts that take the place of a lost region's. */
final class Rehoming {
  private final Topology topology;
  private final RehomeRegion order;
  private final List<String> lostSites;
  private final List<String> newSites;
  private final Spread spread = new Spread();

  Rehoming(Topology topology, RehomeRegion order, List<Node> heirs) {
    this.topology = topology;
    this.order = order;
    this.lostSites =
        topology.records().stream()
            .filter(node -> node.getRegion().equals(order.getRegion()))
            .map(NodeRecord::getSite)
            .distinct()
            .sorted()
            .toList();
    this.newSites = heirs.stream().map(Node::site).distinct().sorted().toList();
    heirs.forEach(spread::offer);
  }

  /** Call it for every shard before the first choice. */
  void count(Placement shard, long weight) {
    spread.add(Spread.target(shard).stream().map(topology::node).toList(), weight);
  }

  /** A site outside the lost region stays as it is. */
  String siteFor(String site) {
    int rank = lostSites.indexOf(site);
    return rank < 0 ? site : newSites.get(rank % newSites.size());
  }

  /** The nodes that still have a copy stay members, so that the shard can go on from the best. */
  Placement.Builder place(Copies copies, long weight, long wallMillis) {
    String home = siteFor(copies.placement().getHomeSite());
    List<Node> members = new ArrayList<>();
    copies
        .byNode()
        .forEach((node, copy) -> {
          if (!copy.getEmpty()) {
            members.add(topology.node(node));
          }
        });
    if (members.stream().noneMatch(node -> node.site().equals(home))) {
      spread.leader(home).ifPresent(members::addFirst);
    }
    while (members.size() < Shards.MEMBERS) {
      members.add(spread.follower(order.getTo(), members).orElseThrow());
    }
    spread.add(members, weight);
    PendingOverride accepted =
        copies.areAllEmpty()
            ? copies.consentToFounding().setLostRegion(order.getRegion()).build()
            : copies.consent();
    return copies
        .inNextEra(accepted, wallMillis)
        .setLostRegion(order.getRegion())
        .clearMembers()
        .addAllMembers(members.stream().map(Node::name).toList())
        .clearWantedMembers()
        .setHomeSite(home);
  }
}
