package dev.flotilla.edge.manage;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.OverrideSafety;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What can be asked about the fleet as a whole. */
public final class Fleet {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Reads reads;

  Fleet(NodeContext context, Reads reads) {
    this.context = context;
    this.reads = reads;
  }

  /** The sites that can hold databases, each with its region. */
  public Map<String, String> locations() {
    Map<String, String> regions = new LinkedHashMap<>();
    context.topology().with(Role.HOST).forEach(host -> regions.put(host.site(), host.region()));
    return regions;
  }

  /** Asks every node. It does not fail: a node that does not answer is part of the report. */
  public CompletableFuture<FleetStatus> status() {
    List<String> nodes = context.topology().nodes().stream().map(Topology.Node::name).toList();
    return askAll(nodes, NodeCalls.STATUS, Empty.getDefaultInstance())
        .thenCombine(
            placements(), (reports, shards) -> FleetStatus.of(context.topology(), shards, reports));
  }

  /**
   * Lets a leaderless shard go on from the best copy in reach, at the risk of acknowledged writes.
   * Gives the members that took the order.
   */
  public CompletableFuture<List<String>> override(int shard) {
    return placements()
        .thenCompose(all ->
            override(
                all.stream()
                    .filter(placement -> placement.getShard() == shard)
                    .findFirst()
                    .orElseThrow(() -> Code.NOT_FOUND.because("there is no shard " + shard))));
  }

  private CompletableFuture<List<String>> override(Placement shard) {
    OverrideSafety order = OverrideSafety.newBuilder().setShard(shard.getShard()).build();
    return askAll(shard.getMembersList(), ReplicaCalls.OVERRIDE, order)
        .thenApply(answers -> {
          if (answers.isEmpty()) {
            throw Code.OUTCOME_UNKNOWN.because(
                "no member of shard " + shard.getShard() + " answered");
          }
          return List.copyOf(answers.keySet());
        });
  }

  private CompletableFuture<List<Placement>> placements() {
    return reads
        .fromRouting(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance())
        .thenApply(Placements::getShardsList)
        .exceptionally(_ -> reads.knownShards());
  }

  /** The answers of the nodes that gave one in time. */
  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<Map<String, A>> askAll(
      List<String> nodes, Method<Q, A> method, Q request) {
    Map<String, A> answers = new TreeMap<>();
    CompletableFuture<?>[] calls =
        nodes.stream()
            .map(node ->
                context
                    .network()
                    .call(node, method, request, TIMEOUT)
                    .thenAccept(answer -> answers.put(node, answer)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((_, _) -> answers);
  }
}
