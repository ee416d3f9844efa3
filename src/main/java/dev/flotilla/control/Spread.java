package dev.flotilla.control;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Chooses a shard's members: three sites of one region where there are three, otherwise three
 * nodes, otherwise every host. Among equals it takes the host that holds the fewest replicas.
 */
final class Spread {
  private static final int MEMBERS = 3;

  private final List<Node> hosts;
  private final Multiset<String> replicas = HashMultiset.create();

  Spread(List<Node> hosts, List<Placement> placements) {
    this.hosts = hosts;
    placements.forEach(placement -> replicas.addAll(placement.getMembersList()));
  }

  /**
   * The members of a new shard, {@code home} first. Empty if the hosts that answer allow only a
   * worse spread than the fleet does, because a shard's members outlast an outage.
   */
  Optional<List<Node>> found(Node home, List<Node> answering) {
    List<Node> members = new ArrayList<>(List.of(home));
    while (members.size() < Math.min(MEMBERS, hosts.size())) {
      Node next = best(members, answering).orElse(null);
      if (next == null || cost(members, next) > cost(members, best(members, hosts).orElse(next))) {
        return Optional.empty();
      }
      members.add(next);
    }
    members.forEach(member -> replicas.add(member.name()));
    return Optional.of(members);
  }

  /** The best of the hosts that answer to join {@code members}. Any is better than none. */
  Optional<Node> replacement(List<Node> members, List<Node> answering) {
    Optional<Node> best = best(members, answering);
    best.ifPresent(node -> replicas.add(node.name()));
    return best;
  }

  private Optional<Node> best(List<Node> members, List<Node> candidates) {
    return candidates.stream()
        .filter(node -> !members.contains(node))
        .min(
            comparingInt((Node node) -> cost(members, node))
                .thenComparingInt(node -> replicas.count(node.name())));
  }

  /** Leaving the region slows every write, and sharing a site only risks availability. */
  private static int cost(List<Node> members, Node node) {
    boolean leavesRegion = !node.region().equals(members.getFirst().region());
    long sharingSite = members.stream().filter(other -> other.site().equals(node.site())).count();
    return (leavesRegion ? MEMBERS : 0) + (int) sharingSite;
  }
}
