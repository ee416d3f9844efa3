package dev.flotilla.host.region;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Chooses the hosts of one database's outposts. */
final class OutpostHosts {
  /** A read needs the clocks of two. */
  private static final int LEAST = 2;

  private static final int MOST = 3;

  private final String databaseId;

  /** The hosts that have been found silent, the latest last. */
  private final List<String> benched = new ArrayList<>();

  OutpostHosts(String databaseId) {
    this.databaseId = databaseId;
  }

  void bench(List<String> hosts) {
    benched.removeAll(hosts);
    benched.addAll(hosts);
  }

  /** In order of name, and at different sites if it can. None if the region has too few. */
  List<String> choose(Topology topology, String region) {
    List<Topology.Node> drawn =
        topology.active(Role.HOST).stream()
            .filter(host -> host.region().equals(region))
            .sorted(Comparator.comparingInt(this::lot))
            .toList();
    Multiset<String> sites = HashMultiset.create();
    Map<Topology.Node, Integer> placeAtSite = Maps.toMap(drawn, host -> sites.add(host.site(), 1));
    return drawn.size() < LEAST
        ? List.of()
        : drawn.stream()
            .sorted(
                Comparator.comparingInt((Topology.Node host) -> benched.indexOf(host.name()))
                    .thenComparingInt(host -> placeAtSite.getOrDefault(host, 0)))
            .limit(MOST)
            .map(Topology.Node::name)
            .sorted()
            .toList();
  }

  /** Each database draws other hosts. */
  private int lot(Topology.Node host) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(databaseId + host.name()).asInt();
  }
}
