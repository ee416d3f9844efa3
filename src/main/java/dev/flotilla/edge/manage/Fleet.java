package dev.flotilla.edge.manage;

import com.google.protobuf.Empty;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What can be asked about the fleet as a whole. */
public final class Fleet {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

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
    Map<String, NodeStatus> reports = new HashMap<>();
    CompletableFuture<?>[] calls =
        context.topology().nodes().stream()
            .map(node ->
                context
                    .network()
                    .call(node.name(), NodeCalls.STATUS, Empty.getDefaultInstance(), STATUS_TIMEOUT)
                    .thenAccept(report -> reports.put(node.name(), report)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<List<Placement>> placements =
        reads
            .fromRouting(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance())
            .thenApply(Placements::getShardsList)
            .exceptionally(_ -> reads.knownShards());
    return CompletableFuture.allOf(calls)
        .exceptionally(_ -> null)
        .thenCombine(
            placements, (_, shards) -> FleetStatus.of(context.topology(), shards, reports));
  }
}
