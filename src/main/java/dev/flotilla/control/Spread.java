package dev.flotilla.control;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Placement;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How shards lie on the hosts, and which of some candidates is best for one more replica. A shard's
 * first member is its leader. Its members belong in three sites of one region where there are
 * three, and otherwise on three nodes. A choice takes time in proportion to the sites, not the
 * hosts.
 */
final class Spread {
  static final int MEMBERS = 3;

  private static final class Host {
    final Node node;
    final Set<Node> partners = new LinkedHashSet<>();
    long weight;
    int leaders;

    Host(Node node) {
      this.node = node;
    }
  }

  /** A site's candidates, in two orders. */
  private record Site(TreeSet<Host> byWeight, TreeSet<Host> byLeaders) {
    Site() {
      this(
          new TreeSet<>(comparingLong((Host it) -> it.weight).thenComparing(it -> it.node.name())),
          new TreeSet<>(comparingInt((Host it) -> it.leaders).thenComparing(it -> it.node.name())));
    }
  }

  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<String, Site> sites = new LinkedHashMap<>();
  private final ListMultimap<String, Site> regions = ArrayListMultimap.create();

  /** The members that a shard has, or is about to have. */
  static List<String> target(Placement placement) {
    return placement.getWantedMembersCount() == 0
        ? placement.getMembersList()
        : placement.getWantedMembersList();
  }

  /** Leaving the region slows every write, and sharing a site only risks availability. */
  static int cost(String region, List<Node> others, Node node) {
    int cost = node.region().equals(region) ? 0 : MEMBERS;
    for (Node other : others) {
      cost += other.site().equals(node.site()) ? 1 : 0;
    }
    return cost;
  }

  /** Lets a host be chosen. It is quickest after the shards have been counted. */
  void offer(Node candidate) {
    Site site = sites.get(candidate.site());
    if (site == null) {
      site = new Site();
      sites.put(candidate.site(), site);
      regions.put(candidate.region(), site);
    }
    site.byWeight.add(host(candidate));
    site.byLeaders.add(host(candidate));
  }

  void add(List<Node> members, long weight) {
    addLeader(members.getFirst(), weight);
    members.stream().skip(1).forEach(it -> addFollower(members.getFirst(), it, weight));
  }

  void addLeader(Node leader, long weight) {
    change(leader, weight, 1);
  }

  void addFollower(Node leader, Node follower, long weight) {
    change(follower, weight, 0);
    host(leader).partners.add(follower);
    host(follower).partners.add(leader);
  }

  void remove(List<Node> members, long weight) {
    members.forEach(it -> change(it, -weight, it.equals(members.getFirst()) ? -1 : 0));
  }

  long weight(Node host) {
    return host(host).weight;
  }

  int leaders(Node host) {
    return host(host).leaders;
  }

  /** The candidate of a site that leads the fewest shards. */
  Optional<Node> leader(String site) {
    return Optional.ofNullable(sites.get(site)).map(it -> it.byLeaders.first().node);
  }

  /**
   * The candidate that is best placed to join {@code others}, and the lightest of those. Among
   * equals it takes one that the first of them already talks to, which saves heartbeats.
   */
  Optional<Node> follower(String region, List<Node> others) {
    Comparator<Node> order =
        comparingInt((Node node) -> cost(region, others, node)).thenComparingLong(this::weight);
    Stream<Node> partners =
        others.stream()
            .limit(1)
            .flatMap(first -> host(first).partners.stream())
            .filter(node -> node.region().equals(region))
            .filter(node -> siteOffering(host(node)) != null && !others.contains(node));
    return Stream.concat(partners, lightest(regions.get(region), others))
        .min(order)
        .or(() -> lightest(sites.values(), others).min(order));
  }

  private static Stream<Node> lightest(Collection<Site> sites, List<Node> except) {
    return sites.stream()
        .flatMap(site ->
            site.byWeight.stream().map(it -> it.node).filter(it -> !except.contains(it)).limit(1));
  }

  private void change(Node node, long weight, int leaders) {
    Host host = host(node);
    Site site = siteOffering(host);
    if (site != null) {
      site.byWeight.remove(host);
      site.byLeaders.remove(host);
    }
    host.weight += weight;
    host.leaders += leaders;
    if (site != null) {
      offer(node);
    }
  }

  private @Nullable Site siteOffering(Host host) {
    Site site = sites.get(host.node.site());
    return site != null && site.byWeight.contains(host) ? site : null;
  }

  private Host host(Node node) {
    return hosts.computeIfAbsent(node.name(), _ -> new Host(node));
  }
}
