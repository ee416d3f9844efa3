package dev.flotilla.routing;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ClockReading;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of where the shards are, which also brings news of the fleet's nodes. It is
 * refreshed in the background, and the last answer stands for as long as no routing replica gives a
 * newer one. Use it on the loop only.
 */
public final class ShardDirectory implements ShardClient.Directory {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SEARCH_PAUSE = Duration.ofMillis(50);

  private final NodeContext context;
  private final RoutingClient routing;
  private final SharedRun<Void> glance;
  private final SharedRun<Void> search;
  private final Map<Integer, Placement> byShard = new TreeMap<>();
  private List<Placement> inOrder = List.of();
  private final Map<Integer, Placement> hints = new HashMap<>();

  /** Every query looks here, on any loop. Hints are left out, since they may never be published. */
  private volatile IntObjectMap<Integer> eras = new IntObjectHashMap<>();

  /** The shards that callers wait to hear of. */
  private final Set<Integer> wanted = new HashSet<>();

  private long version;
  private Optional<ClockReading> sequencer = Optional.empty();

  public ShardDirectory(NodeContext context, RoutingClient routing) {
    this.context = context;
    this.routing = routing;
    this.glance = new SharedRun<>(context.loop(), SEARCH_PAUSE, this::glance);
    this.search = new SharedRun<>(context.loop(), SEARCH_PAUSE, this::search);
  }

  public void start() {
    refresh();
    Duration phase = Duration.ofNanos(context.random().nextLong(PERIOD.toNanos()));
    context.loop().repeat(phase, PERIOD, this::refresh);
  }

  @Override
  public CompletableFuture<Placement> placement(int shard) {
    Placement known = find(shard);
    if (known != null) {
      return completedFuture(known);
    }
    wanted.add(shard);
    // A search waits for distant sites, and the nearest replica mostly knows a new shard already.
    CompletableFuture<Void> searched = search.join();
    return glance
        .join()
        .thenCompose(_ -> find(shard) == null ? searched : completedFuture(null))
        .applyToEither(
            searched,
            _ -> {
              Placement found = find(shard);
              if (found == null) {
                throw Code.UNAVAILABLE.because("no site within reach knows shard " + shard);
              }
              return found;
            });
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return search.join();
  }

  @Override
  public List<Placement> known() {
    return inOrder;
  }

  @Override
  public int era(int shard) {
    return requireNonNullElse(eras.get(shard), 0);
  }

  @Override
  public Optional<ClockReading> sequencer() {
    return sequencer;
  }

  /**
   * Adds the replicas that the catalog expects of this host and that its status lacks. A host with
   * an empty disk knows of them in no other way, and would seem to be well.
   */
  public void describeMissingReplicas(NodeStatus.Builder status) {
    if (version == 0) {
      status.addStuck("the host has not heard from a routing replica which shards it holds");
    }
    Set<Integer> held =
        status.getReplicasList().stream().map(ReplicaStatus::getShard).collect(toSet());
    for (Placement placement : inOrder) {
      if (!held.contains(placement.getShard()) && isStayingMember(placement)) {
        status.addReplicasBuilder().setShard(placement.getShard()).setRole("recovering");
        status.addStuck("shard " + placement.getShard() + " has no copy on this node yet");
      }
    }
  }

  private boolean isStayingMember(Placement placement) {
    return placement.getMembersList().contains(context.name())
        && (placement.getWantedMembersCount() == 0
            || placement.getWantedMembersList().contains(context.name()));
  }

  private void refresh() {
    PlacementsQuery query = PlacementsQuery.newBuilder().setKnownVersion(version).build();
    routing.watch(
        RoutingCalls.PLACEMENTS,
        query,
        TIMEOUT,
        answer -> {
          adopt(answer);
          return RoutingClient.isCurrent(answer.getAgeMillis());
        });
  }

  private CompletableFuture<Void> glance() {
    PlacementsQuery query = PlacementsQuery.newBuilder().setKnownVersion(version).build();
    return routing
        .call(RoutingCalls.PLACEMENTS, query, TIMEOUT)
        .thenAccept(this::adopt)
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Void> search() {
    PlacementsQuery query =
        PlacementsQuery.newBuilder().setKnownVersion(version).setAfterRound(true).build();
    Set<Integer> shards = Set.copyOf(wanted);
    wanted.clear();
    return routing
        .callUntil(
            RoutingCalls.PLACEMENTS,
            query,
            TIMEOUT,
            answer -> {
              adopt(answer);
              return answer.getComplete() || shards.stream().allMatch(shard -> find(shard) != null);
            })
        .thenAccept(_ -> {});
  }

  private @Nullable Placement find(int shard) {
    return hints.getOrDefault(shard, byShard.get(shard));
  }

  private void adopt(Placements answer) {
    if (answer.hasSequencerClock()) {
      long now = context.loop().nanoTime();
      sequencer =
          Optional.of(new ClockReading(answer.getSequencer(), answer.getSequencerClock(), now));
    }
    if (RoutingClient.isCurrent(answer.getAgeMillis())) {
      hints.clear();
    }
    answer.getHintsList().forEach(hint -> hints.put(hint.getShard(), hint));
    if (answer.getVersion() > version) {
      version = answer.getVersion();
      answer.getNodesList().forEach(context.roster()::adopt);
      IntObjectMap<Integer> next = new IntObjectHashMap<>();
      answer.getShardsList().forEach(placement -> byShard.put(placement.getShard(), placement));
      byShard.values().forEach(it -> next.put(it.getShard(), Integer.valueOf(it.getEra())));
      eras = next;
      inOrder = List.copyOf(byShard.values());
    }
  }
}
