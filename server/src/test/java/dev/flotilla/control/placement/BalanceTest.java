package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.raft.ChangeMembers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The placer on two regions of five sites, as the fleet changes. {@code -Dbalance.regions=8
 * -Dbalance.hosts=25} makes that 1,000 hosts.
 */
class BalanceTest {
  private static final int REGIONS = Integer.getInteger("balance.regions", 2);
  private static final int HOSTS_PER_SITE = Integer.getInteger("balance.hosts", 4);
  private static final long GIB = 1L << 30;

  private final List<Node> newSite = site("site-new", "region-1");
  private final Node newHost = new Node("site-1-new", "site-1", "region-1", Set.of(Role.HOST));
  private final Map<Integer, Long> bytes = new HashMap<>();
  private final ElasticRig fleet;
  private final CatalogRig rig;
  private final List<Placement> founded;

  /** The shards that were told to change, once for each change. */
  private final Map<Long, Integer> changes = new TreeMap<>();

  BalanceTest() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(0, 0, 1).nodes());
    for (int i = 0; i < 5 * REGIONS; i++) {
      nodes.addAll(site("site-" + (i + 1), "region-" + (1 + i / 5)));
    }
    List<Node> spares = Stream.concat(newSite.stream(), Stream.of(newHost)).toList();
    fleet = new ElasticRig(new Topology(nodes), spares);
    rig = fleet.rig;
    rig.shards.load =
        shard ->
            ShardLoad.newBuilder().setShard(shard).setBytes(bytes.getOrDefault(shard, 0L)).build();
    fleet
        .world
        .network()
        .observe(message -> {
          if (message.body() instanceof ChangeMembers change) {
            changes.put(change.getVersion(), change.getShard());
          }
        });
    founded = rig.placements();
  }

  @Test
  void aNewFleetIsEvenAndStaysAsItIs() {
    fleet.awaitRest();
    assertThat(changes).isEmpty();
    assertThat(settle("founded")).isEqualTo(founded);

    SetMultimap<String, String> partners = HashMultimap.create();
    Multiset<List<String>> successors = HashMultiset.create();
    for (Placement placement : founded) {
      for (String follower : placement.getMembersList().subList(1, 3)) {
        partners.put(placement.getMembers(0), follower);
        partners.put(follower, placement.getMembers(0));
        successors.add(List.of(follower, placement.getHomeSite()));
      }
    }
    int mostPartners =
        partners.keys().entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow();
    int mostFromASite =
        successors.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow();
    System.out.printf(
        "no changes: at most %d partners, and %d followers of one site's shards%n",
        mostPartners, mostFromASite);
    assertThat(mostFromASite)
        .as("each may become a leader when that site is lost")
        .isLessThanOrEqualTo(5);
  }

  @Test
  void aNewHostAndANewSiteGetTheirShare() {
    fleet.add(newSite);
    fleet.add(List.of(newHost));

    fleet.awaitRest();
    assertThat(changes.size()).isLessThanOrEqualTo(12 * (HOSTS_PER_SITE + 1));
    List<Placement> after = settle("grown");

    assertThat(after.size() - founded.size()).isEqualTo(4 * (HOSTS_PER_SITE + 1));
  }

  @Test
  void theRegionTakesOverTheShardsOfADrainedSite() {
    List<String> leavers = names("site-2");
    fleet.drain(leavers);

    List<Placement> after = settle("drained");

    assertThat(after).hasSameSizeAs(founded).noneMatch(it -> it.getHomeSite().equals("site-2"));
    assertThat(replicas(after).elementSet()).doesNotContainAnyElementsOf(leavers);
    assertThat(rig.shards.of(rig.create("app")).members).doesNotContainAnyElementsOf(leavers);
  }

  @Test
  void aLostSiteIsReplacedEvenlyAndGetsItsShardsBackWhenItReturns() {
    List<String> lost = names("site-2");
    lost.forEach(node -> fleet.world.machine(node).powerLoss());
    fleet.world.runFor(CatalogRig.LOST_AFTER);

    List<Placement> without = settle("lost");
    assertThat(replicas(without).elementSet()).doesNotContainAnyElementsOf(lost);
    assertThat(leaders(without).entrySet()).allMatch(host -> host.getCount() <= 6);

    lost.forEach(node -> fleet.world.machine(node).restart());
    assertThat(settle("returned"))
        .allMatch(it -> node(it.getMembers(0)).site().equals(it.getHomeSite()));
  }

  @Test
  void aHostThatKeepsRestartingMovesNothing() {
    for (int i = 0; i < 10; i++) {
      fleet.world.machine("site-2-1").powerLoss();
      fleet.world.runFor(CatalogRig.LOST_AFTER.dividedBy(2));
      fleet.world.machine("site-2-1").restart();
      rig.runSeconds(5);
    }
    assertThat(changes).isEmpty();
  }

  @Test
  void unevenShardsAreSpreadByBytesAndNoiseMovesNothingMore() {
    RandomGenerator random = fleet.world.random();
    Map<Integer, Long> usual = new TreeMap<>();
    for (Placement placement : founded) {
      boolean large = placement.getMembersList().stream().anyMatch(it -> it.endsWith("-1"));
      if (!Shards.isLedger(placement.getShard())) {
        usual.put(placement.getShard(), large ? 7 * GIB : GIB);
      }
    }
    bytes.putAll(usual);
    LongSummaryStatistics before = disks(founded);
    fleet.awaitRest();
    LongSummaryStatistics after = disks(rig.placements());
    System.out.printf(
        "bytes: %d changes; GiB on a host %s, then %s%n", changes.size(), before, after);
    assertThat(after.getMax() - after.getMin())
        .isLessThan((before.getMax() - before.getMin()) * 2 / 3);

    List<Integer> perMinute = new ArrayList<>();
    for (int minute = 0; minute < 6; minute++) {
      changes.clear();
      for (int i = 0; i < 20; i++) {
        usual.forEach(
            (shard, size) -> bytes.put(shard, (long) (size * random.nextDouble(0.95, 1.05))));
        rig.runSeconds(3);
      }
      perMinute.add(changes.size());
    }
    System.out.println("noise: changes a minute " + perMinute);
    assertThat(perMinute.subList(3, 6)).containsOnly(0);
  }

  @Test
  void aSiteWhoseShardsFillUpGetsMoreAndNewDatabasesGoThere() {
    founded.stream()
        .filter(it -> it.getHomeSite().equals("site-1"))
        .forEach(it -> bytes.put(it.getShard(), 13 * GIB));
    rig.runSeconds(10);

    assertThat(rig.placements()).hasSize(founded.size() + HOSTS_PER_SITE);
    for (int i = 0; i < 10; i++) {
      assertThat(bytes).doesNotContainKey(rig.create("db-" + i).getRoute().getShard());
    }
  }

  /** Waits for the placer to rest, and requires an even fleet that it reached without detours. */
  private List<Placement> settle(String what) {
    fleet.awaitRest();
    List<Placement> placements = rig.placements();
    Multiset<String> replicas = replicas(placements);
    Multiset<String> leaders = leaders(placements);
    for (Placement placement : placements) {
      List<Node> members = placement.getMembersList().stream().map(this::node).toList();
      assertThat(members.stream().map(Node::site).distinct()).hasSize(3);
      assertThat(members.stream().map(Node::region).distinct()).hasSize(1);
    }
    IntSummaryStatistics held =
        replicas.elementSet().stream()
            .filter(host -> node(host).region().equals("region-1"))
            .mapToInt(replicas::count)
            .summaryStatistics();
    System.out.printf(
        "%s: %d changes to %d shards; in the region %d to %d replicas a host, and at most %d"
            + " leaders%n",
        what,
        changes.size(),
        Set.copyOf(changes.values()).size(),
        held.getMin(),
        held.getMax(),
        leaders.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow());
    assertThat(held.getMax() - held.getMin()).isLessThanOrEqualTo(3);
    assertThat(HashMultiset.create(changes.values()).entrySet()).allMatch(it -> it.getCount() <= 3);
    changes.clear();
    return placements;
  }

  private LongSummaryStatistics disks(List<Placement> placements) {
    Map<String, Long> disks = new TreeMap<>();
    for (Placement placement : placements) {
      long size = bytes.getOrDefault(placement.getShard(), 0L) / GIB;
      placement.getMembersList().forEach(host -> disks.merge(host, size, Long::sum));
    }
    return disks.values().stream().mapToLong(Long::longValue).summaryStatistics();
  }

  private static Multiset<String> replicas(List<Placement> placements) {
    return HashMultiset.create(
        placements.stream().flatMap(it -> it.getMembersList().stream()).toList());
  }

  private static Multiset<String> leaders(List<Placement> placements) {
    return HashMultiset.create(placements.stream().map(it -> it.getMembers(0)).toList());
  }

  private Node node(String name) {
    return fleet.world.topology().node(name);
  }

  private static List<String> names(String site) {
    return site(site, "").stream().map(Node::name).toList();
  }

  private static List<Node> site(String site, String region) {
    return IntStream.rangeClosed(1, HOSTS_PER_SITE)
        .mapToObj(i ->
            new Node(
                site + "-" + i,
                site,
                region,
                i == 1 ? Set.of(Role.HOST, Role.ROUTING) : Set.of(Role.HOST)))
        .toList();
  }
}
