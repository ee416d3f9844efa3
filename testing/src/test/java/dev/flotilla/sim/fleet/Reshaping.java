package dev.flotilla.sim.fleet;

import dev.flotilla.control.placement.Policy;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * How one seed's fleet is to change. It never ends up with fewer hosts or sites than the fault
 * model needs.
 *
 * @param lost the leavers of one site, which are destroyed before they are drained
 */
record Reshaping(
    Topology founders, List<Node> joiners, List<Node> leavers, List<Node> lost, Policy policy) {
  /** One seed in three changes its fleet. */
  static Reshaping draw(RandomGenerator random, Scenario scenario) {
    Topology founders = scenario.topology();
    if (random.nextInt(3) > 0) {
      return none(scenario);
    }
    List<Node> joiners = drawJoiners(random, founders);
    List<Node> staying = new ArrayList<>(founders.nodes());
    staying.addAll(joiners);
    List<Node> leavers = new ArrayList<>();
    for (int tries = random.nextInt(7); tries > 0; tries--) {
      Node node = founders.nodes().get(random.nextInt(founders.nodes().size()));
      int reach = random.nextBoolean() ? 0 : 1;
      List<Node> group = staying.stream().filter(it -> it.distanceTo(node) <= reach).toList();
      if (isViable(staying.stream().filter(it -> !group.contains(it)).toList(), founders)) {
        staying.removeAll(group);
        leavers.addAll(group);
      }
    }
    // The small figures make shards fill up, and hosts run hot, within one storm.
    boolean cramped = random.nextInt(3) == 0;
    Policy policy =
        new Policy(
            scenario.hostLostAfter(),
            cramped ? 1L << random.nextInt(17, 21) : Policy.DEFAULT.shardBytes(),
            cramped ? 2 : Policy.DEFAULT.hotRequestsPerSecond(),
            Duration.ofSeconds(random.nextInt(1, 4)));
    return new Reshaping(founders, joiners, leavers, lost(scenario, leavers), policy);
  }

  static Reshaping none(Scenario scenario) {
    Policy policy = Policy.DEFAULT.withLostAfter(scenario.hostLostAfter());
    return new Reshaping(scenario.topology(), List.of(), List.of(), List.of(), policy);
  }

  boolean isEmpty() {
    return joiners.isEmpty();
  }

  Topology everyNode() {
    return new Topology(Stream.concat(founders.nodes().stream(), joiners.stream()).toList());
  }

  @Override
  public String toString() {
    return "adding %s, draining %s and losing %s, by %s"
        .formatted(joiners, names(leavers), names(lost), policy);
  }

  private static List<String> names(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }

  /**
   * A lost site is the run's one victim. No other disk may be in doubt, and no shard may have been
   * given two members there while another site was silent.
   */
  private static List<Node> lost(Scenario scenario, List<Node> leavers) {
    Topology founders = scenario.topology();
    boolean oneHostASite = founders.with(Role.HOST).size() == founders.sitesWith(Role.HOST).size();
    if (leavers.isEmpty()
        || founders.sitesWith(Role.ROUTING).size() < 3
        || !Collections.disjoint(scenario.faults(), Fault.NEED_THREE_SITES)
        || !Collections.disjoint(scenario.faults(), Set.of(Fault.POWER_LOSS, Fault.BLACKOUT))
        || (!oneHostASite && scenario.hostLostAfter().toMinutes() == 0)) {
      return List.of();
    }
    Node first = leavers.getFirst();
    List<Node> site =
        leavers.stream()
            .filter(it ->
                it.distanceTo(first) <= 1 && founders.nodes().contains(it) && !it.has(Role.CONTROL))
            .toList();
    return shareShards(site, founders) ? List.of() : site;
  }

  /** A region of three hosts keeps its shards to itself, even if it has only two sites. */
  private static boolean shareShards(List<Node> site, Topology founders) {
    List<Node> hosts = site.stream().filter(it -> it.has(Role.HOST)).toList();
    return hosts.size() > 1
        && founders.with(Role.HOST).stream()
                .filter(it -> !it.isFarFrom(hosts.getFirst()))
                .map(Node::site)
                .distinct()
                .count()
            < 3;
  }

  private static List<Node> drawJoiners(RandomGenerator random, Topology founders) {
    List<Node> joiners = new ArrayList<>();
    List<Node> hosts = founders.with(Role.HOST);
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      Node neighbour = hosts.get(random.nextInt(hosts.size()));
      Set<Role> roles =
          switch (random.nextInt(6)) {
            case 0 -> EnumSet.of(Role.HOST);
            case 1 -> EnumSet.of(Role.EDGE, Role.ROUTING);
            default -> EnumSet.of(Role.EDGE, Role.ROUTING, Role.HOST);
          };
      String name = "new-" + i;
      joiners.add(
          switch (random.nextInt(6)) {
            case 0, 1 -> new Node(name, neighbour.site(), neighbour.region(), roles);
            case 2 -> new Node(name, "site-" + name, "region-new", roles);
            default -> new Node(name, "site-" + name, neighbour.region(), roles);
          });
    }
    if (random.nextInt(3) == 0) {
      joiners.add(new Node("new-control", "central", "central", EnumSet.of(Role.CONTROL)));
    }
    return joiners;
  }

  private static boolean isViable(List<Node> nodes, Topology founders) {
    Topology rest = new Topology(nodes);
    return rest.with(Role.HOST).size() >= 3
        && !rest.with(Role.EDGE).isEmpty()
        && !rest.with(Role.CONTROL).isEmpty()
        && rest.sitesWith(Role.ROUTING).size()
            >= Math.min(3, founders.sitesWith(Role.ROUTING).size());
  }
}
