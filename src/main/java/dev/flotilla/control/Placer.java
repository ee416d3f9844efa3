package dev.flotilla.control;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.ShardNumbers;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds the shards that the fleet lacks.
 *
 * <p>A number is published as taken before any host hears of it, and a shard is published only once
 * every founder has it on disk. So a founding that fails half-way leaves an unused shard behind,
 * and never two shards with one number, whatever happens to the central store.
 */
final class Placer {
  private static final Logger LOG = LoggerFactory.getLogger(Placer.class);
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(10);
  private static final int DATA_SHARDS_PER_HOST = 4;
  private static final int MAX_LEDGER_SHARDS = 8;

  /** A checkpoint lists every shard, and must fit in one write to the store. */
  private static final int MAX_SHARDS = 6_000;

  private record Wanted(Node home, boolean ledger) {}

  private final Term term;
  private final Sequencer sequencer;
  private final Network network;
  private final List<Node> hosts;
  private Duration backoff = PERIOD;

  Placer(Term term, Sequencer sequencer) {
    this.term = term;
    this.sequencer = sequencer;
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
    if (wanted().isEmpty()) {
      return;
    }
    term.after(Roll.call(term.context), this::plan);
  }

  private void plan(Roll roll) {
    Spread spread = new Spread(hosts, term.log.map().placements());
    Entry taken = term.log.map().shardNumbers();
    int nextLedger = taken == null ? 1 : taken.getShardNumbers().getNextLedger();
    int nextData = taken == null ? Shards.FIRST_DATA_SHARD : taken.getShardNumbers().getNextData();
    List<Found> foundings = new ArrayList<>();
    for (Wanted wanted : wanted()) {
      if (roll.answered(wanted.home().name())
          && (!wanted.ledger() || Shards.isLedger(nextLedger))) {
        List<Node> members = spread.found(wanted.home(), roll.answering()).orElse(List.of());
        if (!members.isEmpty()) {
          foundings.add(founding(wanted.ledger() ? nextLedger++ : nextData++, members, roll));
        }
      }
    }
    if (foundings.isEmpty()) {
      start();
      return;
    }
    Entry numbers =
        sequencer.append(
            Sequencer.replacing(taken)
                .setShardNumbers(
                    ShardNumbers.newBuilder().setNextLedger(nextLedger).setNextData(nextData)));
    term.after(sequencer.settling(numbers), _ -> found(foundings));
  }

  private static Found founding(int shard, List<Node> members, Roll roll) {
    Found.Builder found =
        Found.newBuilder().setShard(shard).setPreferredLeader(members.getFirst().name());
    for (Node member : members) {
      long incarnation = roll.incarnation(member);
      found.addFounders(Founder.newBuilder().setNode(member.name()).setIncarnation(incarnation));
    }
    return found.build();
  }

  private void found(List<Found> foundings) {
    List<CompletableFuture<Void>> published = foundings.stream().map(this::found).toList();
    term.after(
        all(published),
        _ -> start(),
        failure -> {
          // Each attempt uses up numbers, so a host that keeps failing must not be tried too often.
          LOG.warn("A shard could not be founded: {}", failure.getMessage());
          backoff = Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF);
          term.after(backoff, this::inquire);
        });
  }

  private CompletableFuture<Void> found(Found found) {
    List<String> members = found.getFoundersList().stream().map(Founder::getNode).toList();
    Placement.Builder placement =
        Placement.newBuilder()
            .setShard(found.getShard())
            .addAllMembers(members)
            .setHomeSite(term.context.topology().node(members.getFirst()).site());
    CompletableFuture<Entry> placed = new CompletableFuture<>();
    term.after(
        all(
            members.stream()
                .map(member -> network.call(member, ShardCalls.FOUND, found, FOUNDING_TIMEOUT))
                .toList()),
        _ -> placed.complete(sequencer.append(Entry.newBuilder().setPlacement(placement))),
        placed::completeExceptionally);
    return placed.thenCompose(sequencer::settling);
  }

  private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
