package dev.flotilla.control.placement;

import static java.util.Objects.requireNonNull;

import dev.flotilla.control.placement.Shortage.Wanted;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.catalog.Founding;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.ShardNumbers;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Founds the shards that the fleet lacks.
 *
 * <p>A founding is published before any host hears of it, so every sequencer repeats the same one,
 * and no number is used twice whatever happens to the central store. The shard is placed, and gets
 * entries, only once every founder has it on disk.
 */
final class ShardFounder {

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(3);

  /** So that their entry fits in one write to the store. */
  private static final int MAX_FOUNDINGS = 100;

  private static final ShardNumbers UNUSED =
      ShardNumbers.newBuilder().setNextLedger(1).setNextData(Shards.FIRST_DATA_SHARD).build();

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final Network network;
  private final HostReports hostReports;
  private final Policy policy;
  private final Shortage shortage;
  private long plannedNanos;

  ShardFounder(Epoch epoch, Sequencer sequencer, HostReports hostReports, Policy policy) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.plannedNanos = epoch.nanoTime();
    this.network = epoch.context.network();
    this.hostReports = hostReports;
    this.policy = policy;
    this.shortage = new Shortage(hostReports, policy);
  }

  /** Whether it has work, and so needs frequent host polls. */
  boolean isBusy() {
    return !underWay(numbers()).isEmpty() || !wanted().isEmpty();
  }

  /** The founders of the shards that are not placed yet. */
  Stream<String> founders() {
    return underWay(numbers()).stream()
        .flatMap(founding -> founding.getFoundersList().stream())
        .map(Founder::getNode);
  }

  void describe(NodeStatus.Builder status) {
    int missing = wanted().size();
    if (missing > 0) {
      status.addStuck(missing + " shards are not founded yet, which needs all their hosts up");
    }
  }

  /** Call it after a host poll. It completes once it has done what it can for now. */
  CompletableFuture<Void> step() {
    ShardNumbers numbers = numbers();
    List<Founding> underWay = underWay(numbers);
    List<Wanted> wanted = underWay.isEmpty() ? wanted() : List.of();
    ShardNumbers next = wanted.isEmpty() ? giveUpHopeless(numbers) : plan(numbers, wanted);
    if (next.equals(numbers)) {
      return found(underWay);
    }
    plannedNanos = epoch.nanoTime();
    Entry entry =
        sequencer.append(Sequencer.replacing(epoch.log.map().shardNumbers()).setShardNumbers(next));
    return sequencer.settling(entry).thenCompose(_ -> found(underWay(next)));
  }

  private List<Wanted> wanted() {
    return shortage.wanted(hosts(), epoch.log.map().placements());
  }

  private List<Node> hosts() {
    List<Node> active = epoch.context.topology().active(Role.HOST);
    return hostReports.tooManyAreSilent()
        ? active
        : active.stream().filter(host -> !hostReports.isLost(host.name())).toList();
  }

  private ShardNumbers numbers() {
    Entry entry = epoch.log.map().shardNumbers();
    return entry == null ? UNUSED : entry.getShardNumbers();
  }

  private List<Founding> underWay(ShardNumbers numbers) {
    return numbers.getFoundingsList().stream()
        .filter(founding -> !epoch.log.map().placementEntries().containsKey(founding.getShard()))
        .toList();
  }

  private ShardNumbers plan(ShardNumbers numbers, List<Wanted> wanted) {
    List<Node> hosts = hosts();
    Spread ideal = new Spread();
    hosts.forEach(ideal::offer);
    Spread spread = new Spread();
    for (Placement placement : epoch.log.map().placements()) {
      List<String> members = Spread.target(placement);
      spread.add(
          members.stream().map(epoch.context.topology()::node).toList(),
          hostReports.weight(placement.getShard()));
    }
    wanted.forEach(each -> spread.addLeader(each.leader(), policy.replicaBytes()));
    hosts.stream().filter(host -> hostReports.isPresent(host.name())).forEach(spread::offer);

    ShardNumbers.Builder next = numbers.toBuilder().clearFoundings();
    for (Wanted each : wanted) {
      if (next.getFoundingsCount() < MAX_FOUNDINGS
          && hostReports.isPresent(each.leader().name())
          && (!each.ledger() || Shards.isLedger(next.getNextLedger()))) {
        members(each.leader(), spread, ideal)
            .ifPresent(members ->
                next.addFoundingsBuilder()
                    .setShard(takeNumber(next, each.ledger()))
                    .addAllFounders(members.stream().map(this::founder).toList()));
      }
    }
    return next.getFoundingsCount() == 0 ? numbers : next.build();
  }

  /** Empty if the hosts that answer allow only a worse spread than the {@code ideal}. */
  private Optional<List<Node>> members(Node leader, Spread spread, Spread ideal) {
    String region = leader.region();
    List<Node> members = new ArrayList<>(List.of(leader));
    while (members.size() < Shards.MEMBERS) {
      Node best = ideal.follower(region, members).orElse(null);
      Node next = spread.follower(region, members).orElse(null);
      if (best == null && members.size() == epoch.context.topology().active(Role.HOST).size()) {
        break;
      }
      if (best == null
          || next == null
          || Spread.cost(region, members, next) > Spread.cost(region, members, best)) {
        return Optional.empty();
      }
      members.add(next);
    }
    members.stream().skip(1).forEach(it -> spread.addFollower(leader, it, policy.replicaBytes()));
    return Optional.of(members);
  }

  private Founder founder(Node host) {
    long incarnation = requireNonNull(hostReports.summary(host.name())).getIncarnation();
    return Founder.newBuilder().setNode(host.name()).setIncarnation(incarnation).build();
  }

  private static int takeNumber(ShardNumbers.Builder numbers, boolean ledger) {
    return ledger
        ? numbers.setNextLedger(numbers.getNextLedger() + 1).getNextLedger() - 1
        : numbers.setNextData(numbers.getNextData() + 1).getNextData() - 1;
  }

  /** A founder must still have the disk that it had, and must not stay away for long. */
  private ShardNumbers giveUpHopeless(ShardNumbers numbers) {
    boolean overdue = epoch.nanoTime() - plannedNanos > PATIENCE.toNanos();
    Predicate<Founder> gone =
        founder -> {
          HostSummary now = hostReports.summary(founder.getNode());
          return now == null ? overdue : now.getIncarnation() != founder.getIncarnation();
        };
    List<Founding> hopeful = new ArrayList<>(underWay(numbers));
    List<Founding> givenUp =
        hopeful.stream().filter(it -> it.getFoundersList().stream().anyMatch(gone)).toList();
    hopeful.removeAll(givenUp);
    if (givenUp.isEmpty()) {
      return numbers;
    }
    return numbers.toBuilder()
        .clearFoundings()
        .addAllFoundings(hopeful)
        .addAllAbandoned(givenUp.stream().map(Founding::getShard).toList())
        .build();
  }

  private CompletableFuture<Void> found(List<Founding> foundings) {
    return Futures.all(foundings.stream().map(this::found).toList()).exceptionally(_ -> null);
  }

  private CompletableFuture<Void> found(Founding founding) {
    List<String> members = founding.getFoundersList().stream().map(Founder::getNode).toList();
    Found found =
        Found.newBuilder()
            .setShard(founding.getShard())
            .addAllFounders(founding.getFoundersList())
            .setPreferredLeader(members.getFirst())
            .build();
    CompletableFuture<Entry> placed = new CompletableFuture<>();
    epoch.after(
        Futures.all(
            members.stream()
                .map(member -> network.call(member, ShardCalls.FOUND, found, FOUNDING_TIMEOUT))
                .toList()),
        _ -> placed.complete(place(founding.getShard(), members)),
        placed::completeExceptionally);
    return placed.thenCompose(sequencer::settling);
  }

  private Entry place(int shard, List<String> members) {
    String home = epoch.context.topology().node(members.getFirst()).site();
    Placement.Builder placement =
        Placement.newBuilder().setShard(shard).addAllMembers(members).setHomeSite(home);
    return sequencer.append(Entry.newBuilder().setPlacement(placement));
  }
}
