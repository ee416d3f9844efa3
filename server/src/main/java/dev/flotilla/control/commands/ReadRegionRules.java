package dev.flotilla.control.commands;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.ReadRegions;

/** Which read regions a database may be given. */
final class ReadRegionRules {
  private ReadRegionRules() {}

  /** {@code pinnedSite} is that of the database's group, or empty. */
  static void check(Topology topology, String pinnedSite, ReadRegions wanted) {
    String home = topology.regionOf(pinnedSite);
    if (!pinnedSite.isEmpty()
        && (wanted.getChoice() != ReadRegions.Choice.NAMED
            || !wanted.getNamesList().stream().allMatch(home::equals))) {
      throw Code.BAD_REQUEST.because(
          "read_regions may name only %s, since the database's group is pinned to %s"
              .formatted(home, pinnedSite));
    }
    Multiset<String> hosts = TreeMultiset.create();
    topology.active(Role.HOST).forEach(host -> hosts.add(host.region()));
    for (String region : wanted.getNamesList()) {
      if (hosts.count(region) < 2) {
        throw Code.BAD_REQUEST.because(
            "read_regions names %s, which is no region with two hosts or more; those are %s"
                .formatted(region, Sets.filter(hosts.elementSet(), it -> hosts.count(it) >= 2)));
      }
    }
  }
}
