package dev.flotilla.control.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.control.sequencer.ShardFeeder;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves replicas off the hosts that are lost, draining or too full to catch up, then out of the
 * sites that hold two of a shard, and then evens out the hosts. The {@link ShardBalancer} says
 * where to. This class says when, and how many at a time.
 */
final class ReplicaRebalancer {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRebalancer.class);

  /** A move spends half of its turn on scrubs and changes of members, so about two of them copy. */
  private static final int COPIES_INTO_A_HOST = 4;

  /** One shard for so many hosts may be moving for the sake of balance alone. */
  private static final int HOSTS_PER_IMPROVEMENT = 10;

  private static final Duration REVIEW_PAUSE = Duration.ofMillis(250);

  private final Epoch epoch;
  private final ShardFeeder shardFeeder;
  private final HostReports hostReports;
  private final Policy policy;
  private final Pins pins;
  private final Relocations relocations;
  private final SharedRun<Void> reviews;
  private final Set<Integer> unplaced = new HashSet<>();
  private long nextBalanceNanos;
  private boolean isRepairing;

  ReplicaRebalancer(
      Epoch epoch, Sequencer sequencer, HostReports hostReports, Policy policy, Pins pins) {
    this.pins = pins;
    this.epoch = epoch;
    this.shardFeeder = sequencer.shardFeeder();
    this.hostReports = hostReports;
    this.policy = policy;
    this.relocations = new Relocations(epoch, sequencer, this::onMoved);
    this.reviews = new SharedRun<>(epoch.context.loop(), REVIEW_PAUSE, this::reviewNow);
    this.nextBalanceNanos = epoch.nanoTime() + policy.patience().toNanos();
  }

  Relocations relocations() {
    return relocations;
  }

  void start() {
    relocations.start();
  }

  void describe(NodeStatus.Builder status) {
    List<Placement> placements = epoch.log.map().placements();
    placements.stream()
        .flatMap(placement -> Spread.target(placement).stream())
        .distinct()
        .filter(host -> epoch.context.topology().isActive(host) && hostReports.isLost(host))
        .forEach(host ->
            status.addStuck(
                hostReports.tooManyAreSilent()
                    ? host + " is lost, but so many hosts are silent that none is being replaced"
                    : host
                        + " is lost; each of its shards needs a leader and a spare host"
                        + whereFor(host)
                        + " to replace it, and in a third site while one may return"));
    // A silent host counts, since an edge may hear that it is back before the next host poll does.
    int crowded =
        crowded(placements, it -> hostReports.hasRoom(it) || !hostReports.isPresent(it)).size();
    if (crowded > 0) {
      status.addStuck(crowded + " shards have two members in one site, whose loss would stop them");
    }
    for (Placement placement : placements) {
      List<String> astray = pins.forbidden(placement, Spread.target(placement));
      if (!astray.isEmpty()) {
        status.addStuck(
            "shard %s has replicas on %s, though organizations or groups are pinned to the region of %s"
                .formatted(
                    placement.getShard(), String.join(" and ", astray), placement.getHomeSite()));
      }
      if (waitsForRoom(placement)) {
        status.addStuck(
            "shard %s is to leave a host, and no other near it has room for its %s MiB"
                .formatted(
                    placement.getShard(), hostReports.copyBytes(placement.getShard()) >> 20));
      }
      if (Relocations.isUnderWay(placement)) {
        status.addChanges(
            "shard %s is moving to %s"
                .formatted(placement.getShard(), String.join(", ", Spread.target(placement))));
      }
    }
  }

  /** Whether the last review found no host for a member's place, and one nearby lacks the room. */
  private boolean waitsForRoom(Placement placement) {
    if (!unplaced.contains(placement.getShard())) {
      return false;
    }
    Topology topology = epoch.context.topology();
    List<String> members = Spread.target(placement);
    List<String> regions = members.stream().map(it -> topology.node(it).region()).toList();
    long bytes = hostReports.copyBytes(placement.getShard());
    return topology.active(Role.HOST).stream()
        .filter(host -> regions.contains(host.region()) && !members.contains(host.name()))
        .anyMatch(
            host -> hostReports.isPresent(host.name()) && !hostReports.fits(host.name(), bytes));
  }

  /** The shards that have two members in one site, though the candidates offer a further site. */
  private List<Placement> crowded(List<Placement> placements, Predicate<String> isCandidate) {
    Topology topology = epoch.context.topology();
    SetMultimap<String, String> offered = HashMultimap.create();
    topology.active(Role.HOST).stream()
        .filter(host -> isCandidate.test(host.name()))
        .forEach(host -> offered.put(host.region(), host.site()));
    return placements.stream()
        .filter(placement -> {
          List<Node> members = placement.getMembersList().stream().map(topology::node).toList();
          List<String> sites = members.stream().map(Node::site).distinct().toList();
          return sites.size() < Math.min(members.size(), Shards.MEMBERS)
              && !sites.containsAll(offered.get(members.getFirst().region()));
        })
        .toList();
  }

  private String whereFor(String lostHost) {
    String region = epoch.context.topology().node(lostHost).region();
    return pins.confine(region)
        ? " in " + region + ", to which organizations or groups are pinned,"
        : "";
  }

  /** Call it after a host poll. It completes once the changes that it began are published. */
  CompletableFuture<Void> review() {
    return reviews.join();
  }

  /** A repair takes the turn that has come free, without waiting for the next host poll. */
  private void onMoved() {
    if (isRepairing) {
      reviews.join();
    }
  }

  private CompletableFuture<Void> reviewNow() {
    if (epoch.isOver()) {
      return completedFuture(null);
    }
    unplaced.clear();
    Review review = new Review();
    boolean hasLeavers = review.placements.stream().anyMatch(it -> !review.leavers(it).isEmpty());
    if (hasLeavers) {
      review.repair();
    }
    List<Placement> crowded = crowded(review.placements, hostReports::isSteady);
    if (review.begun.isEmpty() && !crowded.isEmpty()) {
      review.widen(crowded);
    }
    isRepairing = hasLeavers || !crowded.isEmpty();
    if (review.begun.isEmpty() && epoch.nanoTime() - nextBalanceNanos >= 0) {
      review.improve();
      if (review.begun.isEmpty() && review.underWay == 0) {
        nextBalanceNanos = epoch.nanoTime() + policy.patience().toNanos();
      }
    }
    return Futures.all(review.begun);
  }

  /** One look at all the shards. */
  private final class Review {
    final Topology topology = epoch.context.topology();
    final List<Placement> placements = epoch.log.map().placements();
    final Set<String> leaving = new HashSet<>();
    final Multiset<String> copies = HashMultiset.create();

    /** By host, the whole of each copy that is under way. */
    final Map<String, Long> comingBytes = new HashMap<>();

    final List<CompletableFuture<Void>> begun = new ArrayList<>();
    int underWay;

    Review() {
      boolean trustSilence = !hostReports.tooManyAreSilent();
      for (Placement placement : placements) {
        for (String member : Spread.target(placement)) {
          if (!topology.isActive(member) || (trustSilence && hostReports.isLost(member))) {
            leaving.add(member);
          }
        }
        if (Relocations.isUnderWay(placement) && !shardFeeder.isStuck(placement.getShard())) {
          underWay++;
          countCopies(placement, newcomers(placement.getMembersList(), Spread.target(placement)));
        }
      }
    }

    /** A member that lacks the room still has a copy, so it is the last to get a spare host. */
    List<String> leavers(Placement placement) {
      List<String> members = Spread.target(placement);
      List<String> gone = members.stream().filter(leaving::contains).toList();
      List<String> full = hostReports.load(placement.getShard()).getMembersWithoutRoomList();
      return gone.isEmpty() ? members.stream().filter(full::contains).toList() : gone;
    }

    void repair() {
      Spread spread = spread(hostReports::isPresent);
      ShardBalancer balancer = new ShardBalancer(spread, policy.replicaBytes());
      Set<String> homes = Set.copyOf(topology.sitesWith(Role.HOST));
      List<Node> expected =
          topology.active(Role.HOST).stream()
              .filter(host -> hostReports.isExpectedBack(host.name()))
              .toList();
      // A leaver that still holds its copy can also wait for a host that lacks the room.
      List<Node> expectedOrPresent =
          topology.active(Role.HOST).stream()
              .filter(
                  it -> hostReports.isExpectedBack(it.name()) || hostReports.isPresent(it.name()))
              .toList();
      for (Placement placement : placements) {
        String home = placement.getHomeSite();
        spread.require(host -> fits(placement, host.name()));
        List<String> leavers = leavers(placement);
        Optional<List<Node>> repaired =
            balancer.repair(
                members(placement),
                home,
                node -> leavers.contains(node.name()),
                leaver -> hostReports.isPresent(leaver.name()) ? expectedOrPresent : expected);
        if (!leavers.isEmpty() && repaired.filter(next -> isAllowed(placement, next)).isEmpty()) {
          unplaced.add(placement.getShard());
        }
        repaired.ifPresent(next ->
            begin(placement, next, homes.contains(home) ? home : next.getFirst().site(), spread));
      }
    }

    /** Like a repair, it waits for nothing but its turn at the host that receives the copy. */
    void widen(List<Placement> crowded) {
      Spread spread = spread(hostReports::isSteady);
      ShardBalancer balancer = new ShardBalancer(spread, policy.replicaBytes());
      for (Placement placement : crowded) {
        if (isCalm(placement)) {
          String home = placement.getHomeSite();
          spread.require(host -> fits(placement, host.name()));
          balancer
              .widen(members(placement), home, weight(placement))
              .ifPresent(next -> begin(placement, next, home, spread));
        }
      }
    }

    void improve() {
      Spread spread = spread(hostReports::isSteady);
      ShardBalancer balancer = new ShardBalancer(spread, policy.replicaBytes());
      Set<String> homes = Set.copyOf(topology.sitesWith(Role.HOST));
      int most = Math.max(2, topology.with(Role.HOST).size() / HOSTS_PER_IMPROVEMENT);
      for (Placement placement : placements) {
        if (underWay < most && isCalm(placement)) {
          List<Node> members = members(placement);
          String home = placement.getHomeSite();
          if (homes.contains(home)) {
            spread.require(host -> fits(placement, host.name()));
            balancer
                .improve(members, home, weight(placement))
                .ifPresent(next -> begin(placement, next, home, spread));
          } else {
            begin(placement, members, members.getFirst().site(), spread);
          }
        }
      }
    }

    private boolean isCalm(Placement placement) {
      return !Relocations.isUnderWay(placement)
          && leavers(placement).isEmpty()
          && placement.getMembersList().stream()
              .allMatch(member -> topology.isActive(member) && hostReports.isSteady(member));
    }

    private void begin(Placement placement, List<Node> next, String home, Spread spread) {
      int shard = placement.getShard();
      List<String> wanted = next.stream().map(Node::name).toList();
      List<String> newcomers = newcomers(Spread.target(placement), wanted);
      if (relocations.mayBegin(shard)
          && isAllowed(placement, next)
          && newcomers.stream().allMatch(host -> fits(placement, host))
          && !shardFeeder.isStuck(shard)
          && (waitsForAbsentee(placement)
              || newcomers.stream().allMatch(host -> copies.count(host) < COPIES_INTO_A_HOST))) {
        LOG.info("Moving shard {} from {} to {}", shard, Spread.target(placement), wanted);
        spread.remove(members(placement), weight(placement));
        spread.add(next, weight(placement));
        countCopies(placement, newcomers);
        underWay++;
        begun.add(relocations.begin(placement, wanted, home));
      }
    }

    private boolean isAllowed(Placement placement, List<Node> next) {
      List<String> wanted = next.stream().map(Node::name).toList();
      return pins.forbidden(placement, newcomers(Spread.target(placement), wanted)).isEmpty();
    }

    private void countCopies(Placement placement, List<String> hosts) {
      copies.addAll(hosts);
      long bytes = hostReports.copyBytes(placement.getShard());
      hosts.forEach(host -> comingBytes.merge(host, bytes, Long::sum));
    }

    private boolean fits(Placement placement, String host) {
      long bytes = hostReports.copyBytes(placement.getShard());
      return placement.getMembersList().contains(host)
          || hostReports.fits(host, bytes + comingBytes.getOrDefault(host, 0L));
    }

    /** Such moves hold their turns until they are redirected, so they must not wait for a turn. */
    private boolean waitsForAbsentee(Placement placement) {
      return Relocations.isUnderWay(placement)
          && !Spread.target(placement).stream().allMatch(hostReports::isPresent);
    }

    private Spread spread(Predicate<String> candidate) {
      Spread spread = new Spread();
      placements.forEach(placement -> spread.add(members(placement), weight(placement)));
      topology.active(Role.HOST).stream()
          .filter(host -> candidate.test(host.name()) && hostReports.hasRoom(host.name()))
          .forEach(spread::offer);
      return spread;
    }

    private List<Node> members(Placement placement) {
      return Spread.target(placement).stream().map(topology::node).toList();
    }

    private long weight(Placement placement) {
      return hostReports.weight(placement.getShard());
    }
  }

  private static List<String> newcomers(List<String> before, List<String> after) {
    return after.stream().filter(host -> !before.contains(host)).toList();
  }
}
