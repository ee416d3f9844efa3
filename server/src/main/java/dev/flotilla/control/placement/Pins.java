package dev.flotilla.control.placement;

import com.google.common.collect.Lists;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for pinned data: no shard may leave a region to which a group or an account is
 * pinned, since shards are shared. Every drain, repair and move asks here.
 *
 * <p>A pinned group's databases are on shards whose home is its site, or another site of its region
 * once that has been drained, and whose members are all in that region. So are the members of a
 * pinned account's ledger shard.
 */
public final class Pins {
  private record Pinned(Set<String> sites, Set<String> regions) {}

  private final Epoch epoch;

  /** What is pinned is read on first use, which most epochs never come to. */
  private @Nullable Pinned pinned;

  public Pins(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Throws unless the region can hold whole shards. */
  public void check(String region) {
    int needed = Math.min(Shards.MEMBERS, epoch.context.topology().active(Role.HOST).size());
    long hosts =
        epoch.context.topology().active(Role.HOST).stream()
            .filter(host -> host.region().equals(region))
            .count();
    if (hosts < needed) {
      throw Code.BAD_REQUEST.because(
          "nothing can be pinned there: its replicas need %s hosts in the region %s, which has %s"
              .formatted(needed, region, hosts));
    }
  }

  public void add(Group group) {
    if (pinned != null && !group.getLocation().isEmpty()) {
      pinned.sites().add(group.getLocation());
    }
  }

  public void add(Account account) {
    if (pinned != null && !account.getRegion().isEmpty()) {
      pinned.regions().add(account.getRegion());
    }
  }

  /** Call it once the map shows that a pin has gone, or has moved. */
  public void onLifted() {
    pinned = null;
  }

  boolean confine(String region) {
    return pinned().regions().contains(region)
        || pinned().sites().stream().anyMatch(site -> regionOf(site).equals(region));
  }

  /** A group names only its site, so the nodes' records must go on giving that site's region. */
  Optional<String> siteDisplacedBy(Topology next) {
    return pinned().sites().stream()
        .filter(site -> !regionOf(site).isEmpty() && !regionOf(site).equals(next.regionOf(site)))
        .findFirst();
  }

  /** The hosts on which a pin forbids a replica of the shard. */
  List<String> forbidden(Placement shard, List<String> hosts) {
    String region = regionOf(shard);
    List<String> outside = hosts.stream().filter(host -> !isIn(region, host)).toList();
    return outside.isEmpty() || confine(region) ? outside : List.of();
  }

  /** A shard that has come to lie wholly in a region takes that one's pinned data. */
  private String regionOf(Placement shard) {
    String home = regionOf(shard.getHomeSite());
    String present = epoch.context.topology().node(shard.getMembers(0)).region();
    return !present.equals(home)
            && shard.getMembersList().stream().allMatch(host -> isIn(present, host))
            && confine(present)
        ? present
        : home;
  }

  private String regionOf(String site) {
    return epoch.context.topology().regionOf(site);
  }

  private Pinned pinned() {
    if (pinned == null) {
      AccountMap accounts = epoch.log.map().accounts();
      pinned =
          new Pinned(
              new TreeSet<>(Lists.transform(accounts.pinnedGroups(), Group::getLocation)),
              new TreeSet<>(Lists.transform(accounts.pinnedAccounts(), Account::getRegion)));
    }
    return pinned;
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
}
