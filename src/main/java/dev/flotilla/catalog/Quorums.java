package dev.flotilla.catalog;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * How many routing replicas must take part in a step. The rule is about sites, but counting
 * replicas keeps it true when only one of a site's replicas has an entry.
 *
 * @param write so many replicas span W sites, whichever they are
 */
public record Quorums(int replicas, int write) {
  public static Quorums of(Topology topology) {
    List<Node> replicas = topology.with(Role.ROUTING);
    Map<String, Long> perSite = replicas.stream().collect(groupingBy(Node::site, counting()));
    long inFewerSites =
        perSite.values().stream()
            .sorted(Comparator.reverseOrder())
            .limit(sitesToPublish(replicas, perSite.size()) - 1)
            .mapToLong(Long::longValue)
            .sum();
    return new Quorums(replicas.size(), Math.toIntExact(inFewerSites + 1));
  }

  /** W: a majority of the sites, or enough to outlive the largest region if that is fewer. */
  private static long sitesToPublish(List<Node> replicas, int sites) {
    Map<String, Long> perRegion =
        replicas.stream()
            .map(node -> Map.entry(node.region(), node.site()))
            .distinct()
            .collect(groupingBy(Map.Entry::getKey, counting()));
    return Math.min(sites / 2 + 1, Collections.max(perRegion.values()) + 1);
  }

  /** Among so many replicas, one holds every published entry. */
  public int read() {
    return replicas - write + 1;
  }

  /** A read quorum that is also a majority, so that two sequencers never win the same epoch. */
  public int fence() {
    return Math.max(read(), write);
  }
}
