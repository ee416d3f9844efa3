package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Hints;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Recall;
import dev.flotilla.wire.status.ReplicaStatus;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The catch-up of a replica that is cut off from the sequencer and from too many peers. It asks the
 * hosts which shards they lead, and reads from each what it lacks, once, into its {@link Hints}.
 * Rounds are shared and paced, so their cost does not depend on the number of misses.
 */
final class ShardRounds {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PAUSE_PER_HOST = Duration.ofMillis(5);

  /** A caller then makes do with what has come, and the round goes on. */
  private static final Duration PATIENCE = Duration.ofMillis(1_500);

  /** Most hosts must be dialled first, and every replica may be doing the same. */
  private static final int HOSTS_AT_ONCE = 16;

  private final NodeContext context;
  private final CatalogLog log;
  private final Voter voter;
  private final Hints hints;
  private final SharedRun<Void> runs;
  private final Counter started;

  /** By shard, how far it has been read. */
  private final Map<Integer, Long> cursors = new HashMap<>();

  private final Map<Integer, Placement> strays = new TreeMap<>();
  private Consumer<Entry> listener = _ -> {};

  ShardRounds(NodeContext context, CatalogLog log, Voter voter, Hints hints) {
    this.context = context;
    this.log = log;
    this.voter = voter;
    this.hints = hints;
    this.runs =
        new SharedRun<>(
            context.loop(),
            () -> PAUSE_PER_HOST.multipliedBy(context.topology().with(Role.HOST).size()),
            this::run);
    this.started = context.metrics().counter("flotilla.routing.shard.rounds");
  }

  /** {@code listener} is told of each entry that joins the hints. */
  void onEntry(Consumer<Entry> listener) {
    this.listener = listener;
  }

  /**
   * Follows a round among peers, and does nothing if that was complete. It gives {@code complete}.
   */
  CompletableFuture<Boolean> after(boolean complete) {
    if (complete || voter.isFed()) {
      return completedFuture(complete);
    }
    return CompletableFuture.anyOf(runs.join(), Futures.delay(context.loop(), PATIENCE))
        .thenApply(_ -> false);
  }

  /** Shards whose leaders are not where the log has them. */
  Collection<Placement> strays() {
    return strays.values();
  }

  void dropWhatIsPassed() {
    hints.dropIfPassed();
    if (voter.isFed()) {
      strays.clear();
    }
  }

  private CompletableFuture<Void> run() {
    started.increment();
    Queue<Node> hosts = new ArrayDeque<>(context.topology().nearest(Role.HOST, context.self()));
    return Futures.all(
        Stream.generate(() -> Futures.whileTrue(() -> !hosts.isEmpty(), () -> ask(hosts.remove())))
            .limit(HOSTS_AT_ONCE)
            .toList());
  }

  private CompletableFuture<?> ask(Node host) {
    return context
        .network()
        .call(host.name(), NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenCompose(status ->
            Futures.all(
                status.getReplicasList().stream()
                    .filter(replica -> replica.getRole().equals("leader"))
                    .map(replica -> catchUp(host, replica))
                    .toList()))
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Void> catchUp(Node leader, ReplicaStatus replica) {
    int shard = replica.getShard();
    Entry placed = log.map().placementEntries().get(shard);
    if (placed == null || !placed.getPlacement().getMembersList().contains(leader.name())) {
      strays.put(
          shard,
          Placement.newBuilder().setShard(shard).addAllMembers(replica.getMembersList()).build());
    }
    return Futures.whileTrue(
        () -> cursor(shard) < replica.getFeedCursor(), () -> readPage(leader, shard));
  }

  private CompletableFuture<Void> readPage(Node leader, int shard) {
    Recall recall = Recall.newBuilder().setShard(shard).setAfter(cursor(shard)).build();
    return context
        .network()
        .call(
            leader.name(),
            Shards.isLedger(shard) ? ShardCalls.RECALL_ACCOUNTS : ShardCalls.RECALL_DATABASES,
            recall,
            TIMEOUT)
        .thenAccept(page -> {
          if (page.getThrough() <= recall.getAfter()) {
            throw Code.UNAVAILABLE.because("shard " + shard + " has been set back");
          }
          hints.add(page.getEntriesList());
          cursors.put(shard, page.getThrough());
          page.getEntriesList().forEach(listener);
        });
  }

  private long cursor(int shard) {
    return Math.max(cursors.getOrDefault(shard, 0L), log.tallies().last(shard));
  }
}
