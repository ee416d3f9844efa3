package dev.flotilla.control.placement;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How shards lie on the hosts, and which of some candidates is best for one more replica. A shard's
 * first member is its leader. Its members belong in three sites of one region where there are
 * three, and otherwise on three nodes. A choice looks only at a region's lightest hosts.
 */
final class Spread {

  private static final class Host {
    final Node node;
    final Set<Host> follows = new HashSet<>();
    long weight;
    int leaders;

    Host(Node node) {
      this.node = node;
    }

    boolean isNeighbour(Host other) {
      return node.distanceTo(other.node) == 1;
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

  private Predicate<Node> fits = _ -> true;

  /** The members that a shard has, or is about to have. */
  static List<String> target(Placement placement) {
    return placement.getWantedMembersCount() == 0
        ? placement.getMembersList()
        : placement.getWantedMembersList();
  }

  /** Leaving the region slows every write, and sharing a site only risks availability. */
  static int cost(String region, List<Node> others, Node node) {
    int cost = node.region().equals(region) ? 0 : Shards.MEMBERS;
    for (Node other : others) {
      cost += other.site().equals(node.site()) ? 1 : 0;
    }
    return cost;
  }

  static long sites(List<Node> nodes) {
    return nodes.stream().map(Node::site).distinct().count();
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

  /** Members are chosen among the candidates that pass, until the next call. */
  void require(Predicate<Node> fits) {
    this.fits = fits;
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
    host(follower).follows.add(host(leader));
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
    return Optional.ofNullable(sites.get(site)).stream()
        .flatMap(it -> it.byLeaders.stream())
        .map(it -> it.node)
        .filter(fits)
        .findFirst();
  }

  /** The weight of a region's lightest candidate. */
  long leastWeight(String region) {
    return regions.get(region).stream()
        .mapToLong(site -> site.byWeight.first().weight)
        .min()
        .orElse(0);
  }

  /**
   * The candidate that is best placed to join {@code others}, and the lightest of those. Among
   * equals it takes one that follows no neighbour of their leader, so that a site's loss burdens no
   * host much, and then one that already talks to the leader, which saves heartbeats.
   */
  Optional<Node> follower(String region, List<Node> others) {
    Comparator<Host> order =
        comparingInt((Host it) -> cost(region, others, it.node)).thenComparingLong(it -> it.weight);
    if (!others.isEmpty()) {
      Host leader = host(others.getFirst());
      order =
          order
              .thenComparingLong(it -> it.follows.stream().filter(leader::isNeighbour).count())
              .thenComparing(it -> !it.follows.contains(leader) && !leader.follows.contains(it));
    }
    List<Host> near = lightest(regions.get(region), others);
    return (near.isEmpty() ? lightest(sites.values(), others) : near)
        .stream().min(order).map(it -> it.node);
  }

  /** In each site, those that share the least weight. */
  private List<Host> lightest(Collection<Site> sites, List<Node> except) {
    List<Host> all = new ArrayList<>();
    for (Site site : sites) {
      long least = Long.MAX_VALUE;
      for (Host host : site.byWeight) {
        if (host.weight > least) {
          break;
        }
        if (!except.contains(host.node) && fits.test(host.node)) {
          least = host.weight;
          all.add(host);
        }
      }
    }
    return all;
  }

  private void change(Node node, long weight, int leaders) {
    Host host = host(node);
    Site site = sites.get(node.site());
    boolean offered = site != null && site.byWeight.remove(host);
    if (site != null) {
      site.byLeaders.remove(host);
    }
    host.weight += weight;
    host.leaders += leaders;
    if (offered) {
      offer(node);
    }
  }

  private Host host(Node node) {
    return hosts.computeIfAbsent(node.name(), _ -> new Host(node));
  }
}
