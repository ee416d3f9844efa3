package dev.flotilla.control;

import static java.util.Objects.requireNonNull;

import dev.flotilla.control.Shortage.Wanted;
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
final class Placer {

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(3);

  /** So that their entry fits in one write to the store. */
  private static final int MAX_FOUNDINGS = 100;

  private static final ShardNumbers UNUSED =
      ShardNumbers.newBuilder().setNextLedger(1).setNextData(Shards.FIRST_DATA_SHARD).build();

  private final Term term;
  private final Sequencer sequencer;
  private final Network network;
  private final Census census;
  private final Policy policy;
  private final Shortage shortage;
  private long plannedNanos;

  Placer(Term term, Sequencer sequencer, Census census, Policy policy) {
    this.term = term;
    this.sequencer = sequencer;
    this.plannedNanos = term.nanoTime();
    this.network = term.context.network();
    this.census = census;
    this.policy = policy;
    this.shortage = new Shortage(census, policy);
  }

  /** Whether it has work, and so needs frequent roll calls. */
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

  /** Call it after a roll call. It completes once it has done what it can for now. */
  CompletableFuture<Void> step() {
    ShardNumbers numbers = numbers();
    List<Founding> underWay = underWay(numbers);
    List<Wanted> wanted = underWay.isEmpty() ? wanted() : List.of();
    ShardNumbers next = wanted.isEmpty() ? giveUpHopeless(numbers) : plan(numbers, wanted);
    if (next.equals(numbers)) {
      return found(underWay);
    }
    plannedNanos = term.nanoTime();
    Entry entry =
        sequencer.append(Sequencer.replacing(term.log.map().shardNumbers()).setShardNumbers(next));
    return sequencer.settling(entry).thenCompose(_ -> found(underWay(next)));
  }

  private List<Wanted> wanted() {
    return shortage.wanted(hosts(), term.log.map().placements());
  }

  private List<Node> hosts() {
    List<Node> active = term.context.topology().active(Role.HOST);
    return census.tooManyAreSilent()
        ? active
        : active.stream().filter(host -> !census.isLost(host.name())).toList();
  }

  private ShardNumbers numbers() {
    Entry entry = term.log.map().shardNumbers();
    return entry == null ? UNUSED : entry.getShardNumbers();
  }

  private List<Founding> underWay(ShardNumbers numbers) {
    return numbers.getFoundingsList().stream()
        .filter(founding -> !term.log.map().placementEntries().containsKey(founding.getShard()))
        .toList();
  }

  private ShardNumbers plan(ShardNumbers numbers, List<Wanted> wanted) {
    List<Node> hosts = hosts();
    Spread ideal = new Spread();
    hosts.forEach(ideal::offer);
    Spread spread = new Spread();
    for (Placement placement : term.log.map().placements()) {
      List<String> members = Spread.target(placement);
      spread.add(
          members.stream().map(term.context.topology()::node).toList(),
          census.weight(placement.getShard()));
    }
    wanted.forEach(each -> spread.addLeader(each.leader(), policy.replicaBytes()));
    hosts.stream().filter(host -> census.isPresent(host.name())).forEach(spread::offer);

    ShardNumbers.Builder next = numbers.toBuilder().clearFoundings();
    for (Wanted each : wanted) {
      if (next.getFoundingsCount() < MAX_FOUNDINGS
          && census.isPresent(each.leader().name())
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
      if (best == null && members.size() == term.context.topology().active(Role.HOST).size()) {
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
    long incarnation = requireNonNull(census.summary(host.name())).getIncarnation();
    return Founder.newBuilder().setNode(host.name()).setIncarnation(incarnation).build();
  }

  private static int takeNumber(ShardNumbers.Builder numbers, boolean ledger) {
    return ledger
        ? numbers.setNextLedger(numbers.getNextLedger() + 1).getNextLedger() - 1
        : numbers.setNextData(numbers.getNextData() + 1).getNextData() - 1;
  }

  /** A founder must still have the disk that it had, and must not stay away for long. */
  private ShardNumbers giveUpHopeless(ShardNumbers numbers) {
    boolean overdue = term.nanoTime() - plannedNanos > PATIENCE.toNanos();
    Predicate<Founder> gone =
        founder -> {
          HostSummary now = census.summary(founder.getNode());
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
    term.after(
        Futures.all(
            members.stream()
                .map(member -> network.call(member, ShardCalls.FOUND, found, FOUNDING_TIMEOUT))
                .toList()),
        _ -> placed.complete(place(founding.getShard(), members)),
        placed::completeExceptionally);
    return placed.thenCompose(sequencer::settling);
  }

  private Entry place(int shard, List<String> members) {
    String home = term.context.topology().node(members.getFirst()).site();
    Placement.Builder placement =
        Placement.newBuilder().setShard(shard).addAllMembers(members).setHomeSite(home);
    return sequencer.append(Entry.newBuilder().setPlacement(placement));
  }
}
