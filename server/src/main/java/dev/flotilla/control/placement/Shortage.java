package dev.flotilla.control.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.move.DatabaseLoad;
import dev.flotilla.wire.move.ShardLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Works out which shards the fleet lacks. */
final class Shortage {
  private static final int DATA_SHARDS_PER_HOST = 4;
  private static final int MIN_LEDGER_SHARDS = 8;

  record Wanted(Node leader, boolean ledger) {}

  private final HostReports hostReports;
  private final Policy policy;

  Shortage(HostReports hostReports, Policy policy) {
    this.hostReports = hostReports;
    this.policy = policy;
  }

  /** Ledger shards, spread over regions and sites, and then data shards, host by host in turn. */
  List<Wanted> wanted(List<Node> hosts, List<Placement> placements) {
    List<String> ledgerSites = new ArrayList<>();
    ListMultimap<String, ShardLoad> data = ArrayListMultimap.create();
    Multiset<String> led = HashMultiset.create();
    for (Placement placement : placements) {
      if (Shards.isLedger(placement.getShard())) {
        ledgerSites.add(placement.getHomeSite());
      } else {
        data.put(placement.getHomeSite(), hostReports.load(placement.getShard()));
        led.add(Spread.target(placement).getFirst());
      }
    }
    Map<String, Collection<Node>> sites = Multimaps.index(hosts, Node::site).asMap();
    List<Wanted> wanted = new ArrayList<>();
    Multiset<String> lacking = HashMultiset.create();
    ListMultimap<String, Node> regions = Multimaps.index(hosts, Node::region);
    for (Node host : regionsInTurn(hosts)) {
      if (!ledgerSites.contains(host.site())
          && (ledgerSites.size() < Math.min(MIN_LEDGER_SHARDS, sites.size())
              || lacksLedger(regions.get(host.region()), ledgerSites))) {
        ledgerSites.add(host.site());
        wanted.add(new Wanted(host, true));
      }
    }
    sites.forEach((site, own) -> lacking.add(site, lacking(own.size(), data.get(site))));
    for (int turn = 0; !lacking.isEmpty(); turn++) {
      for (Node host : hosts) {
        if (led.count(host.name()) <= turn && lacking.remove(host.site())) {
          wanted.add(new Wanted(host, false));
        }
      }
    }
    return wanted;
  }

  /** Each region that can hold a whole shard gets one, for the accounts that ask for it. */
  private static boolean lacksLedger(List<Node> region, List<String> ledgerSites) {
    return region.size() >= Shards.MEMBERS
        && region.stream().noneMatch(host -> ledgerSites.contains(host.site()));
  }

  /** The first host of each region, then the second of each, and so on. */
  private static List<Node> regionsInTurn(List<Node> hosts) {
    Multiset<String> seen = HashMultiset.create();
    ListMultimap<Integer, Node> byTurn = Multimaps.index(hosts, it -> seen.add(it.region(), 1));
    return List.copyOf(byTurn.values());
  }

  /**
   * A site has a few shards for each host, one of them with room. It also needs a place for the
   * largest database of a shard that is too large.
   */
  private int lacking(int hosts, List<ShardLoad> shards) {
    int roomy = (int) shards.stream().filter(it -> it.getBytes() < policy.roomyBytes()).count();
    long least = shards.stream().mapToLong(ShardLoad::getBytes).min().orElse(0);
    boolean cramped =
        shards.stream()
            .filter(shard -> shard.getBytes() > policy.shardBytes())
            .flatMap(shard -> shard.getLargestList().stream())
            .mapToLong(DatabaseLoad::getBytes)
            .anyMatch(bytes -> bytes <= policy.fullBytes() && least + bytes > policy.fullBytes());
    return Ints.max(DATA_SHARDS_PER_HOST * hosts - shards.size(), hosts - roomy, cramped ? 1 : 0);
  }
}
