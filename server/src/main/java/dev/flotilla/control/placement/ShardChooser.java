package dev.flotilla.control.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.ShardFeeder;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.CreateDatabase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Picks the shard for a new database or account. */
public final class ShardChooser {
  private final Epoch epoch;
  private final ShardFeeder shardFeeder;
  private final HostReports hostReports;
  private final Policy policy;
  private final Pins pins;
  private final Map<String, List<Integer>> shardsByPin = new HashMap<>();
  private final Map<String, List<String>> sitesNearestFirst = new HashMap<>();
  private final ListMultimap<String, Integer> dataShardsBySite = ArrayListMultimap.create();
  private final List<Integer> ledgerShards = new ArrayList<>();
  private long version;

  public ShardChooser(
      Epoch epoch, ShardFeeder shardFeeder, HostReports hostReports, Policy policy, Pins pins) {
    this.pins = pins;
    this.hostReports = hostReports;
    this.policy = policy;
    this.epoch = epoch;
    this.shardFeeder = shardFeeder;
  }

  /**
   * A database goes to its group's site, or else to the nearest site that has a shard that answers
   * and has room. A branch is born beside its seed. If its group forbids that, the failure is
   * {@code MOVED}, and its hint names a shard to copy the seed to.
   */
  public int forDatabase(CreateDatabase create, Group group) {
    refresh();
    String pinned = group.getLocation();
    if (create.hasSeed()) {
      int shard = create.getSeed().getShard();
      if (Shards.isLedger(shard) || !epoch.log.map().placementEntries().containsKey(shard)) {
        throw Code.BAD_REQUEST.because("the seed names no data shard");
      }
      if (!pinned.isEmpty() && !shardsFor(pinned).contains(shard)) {
        throw Code.MOVED.because(
            "the source has not been copied to " + pinned + " yet",
            new Redirect.ToShard(at(pinned)));
      }
      if (hostReports.load(shard).getOutOfDisk()) {
        throw Code.UNAVAILABLE.because("a disk of the source's shard is nearly full");
      }
      return shard;
    }
    return pinned.isEmpty()
        ? choose(tiersNear(create.getNearSite()), "no shard has a leader")
        : at(pinned);
  }

  /**
   * For a move that can wait: the nearest of the {@code wanted} shards that answers and has room.
   */
  OptionalInt wellAndNear(String site, IntPredicate wanted) {
    refresh();
    return first(tiersNear(site), wanted.and(this::isWell));
  }

  private List<List<Integer>> tiersNear(String site) {
    return Lists.transform(
        sitesNearestFirst.computeIfAbsent(site, this::sitesNearestTo), dataShardsBySite::get);
  }

  private int at(String pinned) {
    return choose(
        List.of(shardsFor(pinned)),
        "no shard of " + pinned + " has a leader, and all of its replicas in that region");
  }

  private List<Integer> shardsFor(String pinned) {
    return shardsByPin.computeIfAbsent(pinned, pins::shardsFor);
  }

  /** A ledger shard that lies wholly in {@code region}, unless that is empty. */
  public int ledger(String region) {
    refresh();
    List<Integer> allowed =
        region.isEmpty()
            ? ledgerShards
            : pins.shardsWithin(region).map(Placement::getShard).filter(Shards::isLedger).toList();
    if (allowed.isEmpty() && !ledgerShards.isEmpty()) {
      throw Code.BAD_REQUEST.because(
          "the region " + region + " has no shard of the usage ledger, which needs three hosts");
    }
    return choose(List.of(allowed), "no shard of the usage ledger has a leader");
  }

  private int choose(List<List<Integer>> tiers, String otherwise) {
    OptionalInt chosen = first(tiers, this::isWell);
    if (chosen.isEmpty()) {
      chosen =
          first(
              tiers,
              shard -> !shardFeeder.isStuck(shard) && !hostReports.load(shard).getOutOfDisk());
    }
    if (chosen.isPresent()) {
      return chosen.getAsInt();
    }
    boolean full =
        tiers.stream().flatMap(List::stream).anyMatch(it -> hostReports.load(it).getOutOfDisk());
    throw Code.UNAVAILABLE.because(full ? "the hosts' disks are nearly full" : otherwise);
  }

  private boolean isWell(int shard) {
    return !shardFeeder.isSlow(shard)
        && hostReports.bytes(shard) < policy.fullBytes()
        && !hostReports.load(shard).getShortOfDisk();
  }

  private OptionalInt first(List<List<Integer>> tiers, IntPredicate usable) {
    for (List<Integer> tier : tiers) {
      OptionalInt one = any(tier, usable);
      if (one.isPresent()) {
        return OptionalInt.of(lighter(one.getAsInt(), any(tier, usable).orElse(one.getAsInt())));
      }
    }
    return OptionalInt.empty();
  }

  /** The lighter of two at random, since the lightest of all would get every create of a burst. */
  private int lighter(int one, int other) {
    return load(one) <= load(other) ? one : other;
  }

  private long load(int shard) {
    return epoch.log.tallies().databases(shard);
  }

  private OptionalInt any(List<Integer> shards, IntPredicate usable) {
    RandomGenerator random = epoch.context.random();
    int start = shards.isEmpty() ? 0 : random.nextInt(shards.size());
    for (int i = 0; i < shards.size(); i++) {
      int shard = shards.get((start + i) % shards.size());
      if (usable.test(shard)) {
        return OptionalInt.of(shard);
      }
    }
    return OptionalInt.empty();
  }

  private List<String> sitesNearestTo(String site) {
    Topology topology = epoch.context.topology();
    Node from =
        topology.records().stream()
            .filter(node -> node.getSite().equals(site))
            .findFirst()
            .map(Node::of)
            .orElse(epoch.context.self());
    return Stream.concat(
            topology.nearest(Role.HOST, from).stream().map(Node::site),
            dataShardsBySite.keySet().stream().sorted())
        .distinct()
        .toList();
  }

  private void refresh() {
    if (version == epoch.log.map().placementsVersion()) {
      return;
    }
    version = epoch.log.map().placementsVersion();
    List<Placement> placements = epoch.log.map().placements();
    sitesNearestFirst.clear();
    shardsByPin.clear();
    ledgerShards.clear();
    dataShardsBySite.clear();
    for (Placement placement : placements) {
      if (Shards.isLedger(placement.getShard())) {
        ledgerShards.add(placement.getShard());
      } else {
        dataShardsBySite.put(placement.getHomeSite(), placement.getShard());
      }
    }
  }
}
