package dev.flotilla.control.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the groups that have a location demand. Their databases are on shards whose home is that
 * site, or another site of its region once it has been drained, and whose members are all in that
 * region. Shards are shared, so no shard of such a region may leave it.
 */
public final class Pins {
  private final Epoch epoch;

  /** Each group's location. It is read on first use, which most epochs never come to. */
  private @Nullable Multiset<String> sites;

  public Pins(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Throws unless the site's region can hold whole shards. */
  public void check(String site) {
    String region = regionOf(site);
    int needed = Math.min(Shards.MEMBERS, epoch.context.topology().active(Role.HOST).size());
    long hosts =
        epoch.context.topology().active(Role.HOST).stream()
            .filter(host -> host.region().equals(region))
            .count();
    if (hosts < needed) {
      throw Code.BAD_REQUEST.because(
          "a group cannot be pinned to %s: its replicas need %s hosts in the region %s, which has %s"
              .formatted(site, needed, region, hosts));
    }
  }

  public void add(String site) {
    if (sites != null && !site.isEmpty()) {
      sites.add(site);
    }
  }

  public void remove(String site) {
    if (sites != null) {
      sites.remove(site);
    }
  }

  /** Whether some group is pinned to a site of the region. */
  boolean confine(String region) {
    if (sites == null) {
      sites =
          HashMultiset.create(
              Lists.transform(epoch.log.map().accounts().pinnedGroups(), Group::getLocation));
    }
    return sites.elementSet().stream().anyMatch(site -> regionOf(site).equals(region));
  }

  /** The hosts on which a pinned group forbids a replica of the shard. */
  List<String> forbidden(Placement shard, List<String> hosts) {
    String region = regionOf(shard.getHomeSite());
    List<String> outside = hosts.stream().filter(host -> !isIn(region, host)).toList();
    return outside.isEmpty() || confine(region) ? outside : List.of();
  }

  /** The data shards that may take a database of a group that is pinned to {@code site}. */
  public List<Integer> shardsFor(String site) {
    List<Placement> within =
        shardsWithin(regionOf(site)).filter(shard -> !Shards.isLedger(shard.getShard())).toList();
    List<Placement> atHome = within.stream().filter(it -> it.getHomeSite().equals(site)).toList();
    return (atHome.isEmpty() ? within : atHome).stream().map(Placement::getShard).toList();
  }

  Stream<Placement> shardsWithin(String region) {
    return epoch.log.map().placements().stream()
        .filter(shard -> Shards.holders(shard).stream().allMatch(host -> isIn(region, host)));
  }

  private boolean isIn(String region, String host) {
    return epoch.context.topology().node(host).region().equals(region);
  }

  private String regionOf(String site) {
    return epoch.context.topology().regionOf(site);
  }
}
