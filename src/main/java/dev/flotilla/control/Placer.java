package dev.flotilla.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.catalog.Founding;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.ShardNumbers;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Founds the shards that the fleet lacks.
 *
 * <p>A founding is published before any host hears of it, so every sequencer repeats the same one,
 * and no number is used twice whatever happens to the central store. The shard is placed, and gets
 * entries, only once every founder has it on disk.
 */
final class Placer {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(3);
  private static final int DATA_SHARDS_PER_HOST = 4;
  private static final int MAX_LEDGER_SHARDS = 8;

  /** A checkpoint lists every shard, and must fit in one write to the store. */
  private static final int MAX_SHARDS = 6_000;

  /** So that their entry fits in one write too. */
  private static final int MAX_FOUNDINGS = 100;

  private static final ShardNumbers UNUSED =
      ShardNumbers.newBuilder().setNextLedger(1).setNextData(Shards.FIRST_DATA_SHARD).build();

  private record Wanted(Node home, boolean ledger) {}

  private final Term term;
  private final Sequencer sequencer;
  private final Network network;
  private final List<Node> hosts;
  private long plannedNanos;

  Placer(Term term, Sequencer sequencer) {
    this.term = term;
    this.sequencer = sequencer;
    this.plannedNanos = term.nanoTime();
    this.network = term.context.network();
    this.hosts = term.context.topology().with(Role.HOST);
  }

  void start() {
    term.after(PERIOD, this::inquire);
  }

  void describe(NodeStatus.Builder status) {
    int missing = wanted().size();
    if (missing > 0) {
      status.addStuck(missing + " shards are not founded yet, which needs all their hosts up");
    }
  }

  /** A ledger shard for each of the first sites, and a few data shards for each host. */
  private List<Wanted> wanted() {
    List<Placement> placements = term.log.map().placements();
    Multiset<String> ledgers = HashMultiset.create();
    Multiset<String> data = HashMultiset.create();
    for (Placement placement : placements) {
      (Shards.isLedger(placement.getShard()) ? ledgers : data).add(placement.getHomeSite());
    }
    List<Wanted> wanted = new ArrayList<>();
    for (Node host : hosts) {
      if (ledgers.size() < MAX_LEDGER_SHARDS && !ledgers.contains(host.site())) {
        ledgers.add(host.site());
        wanted.add(new Wanted(host, true));
      }
    }
    for (int turn = 0; turn < DATA_SHARDS_PER_HOST; turn++) {
      for (Node host : hosts) {
        if (!data.remove(host.site())) {
          wanted.add(new Wanted(host, false));
        }
      }
    }
    return wanted.stream().limit(Math.max(0, MAX_SHARDS - placements.size())).toList();
  }

  private void inquire() {
    if (!wanted().isEmpty()) {
      term.after(Roll.call(term.context), this::step);
    }
  }

  private void step(Roll roll) {
    Entry earlier = term.log.map().shardNumbers();
    ShardNumbers numbers = earlier == null ? UNUSED : earlier.getShardNumbers();
    List<Founding> underWay = underWay(numbers);
    ShardNumbers next = underWay.isEmpty() ? plan(numbers, roll) : giveUpHopeless(numbers, roll);
    if (next.equals(numbers)) {
      found(underWay);
    } else {
      plannedNanos = term.nanoTime();
      Entry entry = sequencer.append(Sequencer.replacing(earlier).setShardNumbers(next));
      term.after(sequencer.settling(entry), _ -> found(underWay(next)));
    }
  }

  private List<Founding> underWay(ShardNumbers numbers) {
    return numbers.getFoundingsList().stream()
        .filter(founding -> !term.log.map().placementEntries().containsKey(founding.getShard()))
        .toList();
  }

  private ShardNumbers plan(ShardNumbers numbers, Roll roll) {
    ShardNumbers.Builder next = numbers.toBuilder().clearFoundings();
    Spread spread = new Spread(hosts, term.log.map().placements());
    for (Wanted wanted : wanted()) {
      if (next.getFoundingsCount() < MAX_FOUNDINGS
          && roll.answered(wanted.home().name())
          && (!wanted.ledger() || Shards.isLedger(next.getNextLedger()))) {
        spread
            .found(wanted.home(), roll.answering())
            .map(members -> members.stream().map(roll::founder).toList())
            .ifPresent(founders ->
                next.addFoundings(
                    Founding.newBuilder()
                        .setShard(takeNumber(next, wanted.ledger()))
                        .addAllFounders(founders)));
      }
    }
    return next.build();
  }

  private static int takeNumber(ShardNumbers.Builder numbers, boolean ledger) {
    return ledger
        ? numbers.setNextLedger(numbers.getNextLedger() + 1).getNextLedger() - 1
        : numbers.setNextData(numbers.getNextData() + 1).getNextData() - 1;
  }

  /** A founder must still have the disk that it had, and must not stay away for long. */
  private ShardNumbers giveUpHopeless(ShardNumbers numbers, Roll roll) {
    boolean overdue = term.nanoTime() - plannedNanos > PATIENCE.toNanos();
    Predicate<Founder> gone = it -> roll.answered(it.getNode()) ? !roll.hasDiskOf(it) : overdue;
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

  private void found(List<Founding> foundings) {
    term.after(all(foundings.stream().map(this::found).toList()), _ -> start(), _ -> start());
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
        all(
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

  private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
