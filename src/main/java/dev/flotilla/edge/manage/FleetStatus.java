package dev.flotilla.edge.manage;

import com.google.common.base.Ascii;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' own reports, put together. The names of the components are the API's field names.
 *
 * @param ready there is an active sequencer, shards of both kinds, and a leader for every shard
 * @param feedLag how many feed entries the furthest routing replica in reach is behind
 * @param stuck one sentence for each thing that is stuck, with the reason, gravest first
 * @param changes one sentence for each change of nodes or shards that is under way
 * @param quarantined one sentence for each database whose SQL crashed a host
 */
public record FleetStatus(
    boolean ready,
    @Nullable String sequencer,
    long feedSequence,
    long feedLag,
    List<String> stuck,
    List<String> changes,
    List<String> quarantined,
    LoadSummary load,
    List<SiteState> sites,
    List<NodeState> nodes,
    List<ShardState> shards) {

  /** One site, with the load of those of its nodes that answered. */
  public record SiteState(String name, String region, LoadSummary load) {}

  /**
   * One node. Only routing replicas and the sequencer have a place in the feed.
   *
   * @param state "active", "draining", or "drained", when it is no longer asked and may be stopped
   */
  public record NodeState(
      String name,
      String site,
      String region,
      List<String> roles,
      String state,
      boolean reachable,
      @Nullable Long feedSequence,
      @Nullable Long feedLag,
      @Nullable LoadSummary load) {}

  /** One shard, and those of its replicas that answered. */
  public record ShardState(
      int shard,
      String kind,
      String homeSite,
      List<String> members,
      @Nullable String leader,
      long databases,
      long bytes,
      double requestsPerSecond,
      List<ReplicaState> replicas) {}

  /** One node's replica of a shard. */
  public record ReplicaState(
      String node,
      String role,
      long term,
      long appliedIndex,
      long logEntries,
      long feedCursor,
      long databases) {}

  static FleetStatus of(
      Topology topology, List<Placement> placements, Map<String, NodeStatus> reports) {
    long head = reports.values().stream().mapToLong(NodeStatus::getFeedSequence).max().orElse(0);
    List<NodeState> nodes = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    List<String> reported = new ArrayList<>();
    Map<Integer, Map<String, ReplicaStatus>> replicas = new HashMap<>();
    List<String> changes = List.of();
    String sequencer = null;
    long epoch = -1;
    for (Topology.Node node : topology.nodes()) {
      NodeStatus report = reports.get(node.name());
      nodes.add(nodeState(topology, node, report, head));
      if (report == null) {
        silent.add(node.name() + ": does not answer");
        continue;
      }
      Reasons.fold(report.getStuckList())
          .forEach(reason -> reported.add(node.name() + ": " + reason));
      for (ReplicaStatus replica : report.getReplicasList()) {
        replicas
            .computeIfAbsent(replica.getShard(), _ -> new LinkedHashMap<>())
            .put(node.name(), replica);
      }
      if (report.hasSequencerEpoch() && report.getSequencerEpoch() > epoch) {
        sequencer = node.name();
        changes = report.getChangesList();
        epoch = report.getSequencerEpoch();
      }
    }
    topology.records().stream()
        .filter(record -> record.getState() == NodeRecord.State.DRAINED)
        .forEach(record -> nodes.add(nodeState(topology, Topology.Node.of(record), null, head)));
    List<ShardState> shards =
        placements.stream()
            .map(shard -> shardState(shard, replicas.getOrDefault(shard.getShard(), Map.of())))
            .toList();
    List<String> obstacles = obstacles(sequencer != null, shards);
    List<String> stuck =
        Stream.of(Reasons.fold(obstacles), silent, reported).flatMap(List::stream).toList();
    long lag =
        nodes.stream()
            .mapToLong(node -> Objects.requireNonNullElse(node.feedLag(), 0L))
            .max()
            .orElse(0);
    return new FleetStatus(
        obstacles.isEmpty(),
        sequencer,
        head,
        lag,
        stuck,
        changes,
        quarantined(reports),
        LoadSummary.of(reports.values()),
        sites(topology, reports),
        nodes,
        shards);
  }

  private static List<String> quarantined(Map<String, NodeStatus> reports) {
    return reports.values().stream()
        .flatMap(report -> report.getQuarantinedList().stream())
        .map(it ->
            "%s (%s) crashed %s at %s"
                .formatted(
                    it.getId(),
                    it.getName(),
                    it.getCrashedNode(),
                    Instant.ofEpochMilli(it.getCrashedAtMillis())))
        .distinct()
        .toList();
  }

  private static List<SiteState> sites(Topology topology, Map<String, NodeStatus> reports) {
    return topology.nodes().stream()
        .collect(
            Collectors.groupingBy(Topology.Node::site, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(nodes ->
            new SiteState(
                nodes.getFirst().site(),
                nodes.getFirst().region(),
                LoadSummary.of(
                    nodes.stream()
                        .map(node -> reports.get(node.name()))
                        .filter(Objects::nonNull)
                        .toList())))
        .toList();
  }

  /** What keeps the fleet from being ready. */
  private static List<String> obstacles(boolean hasSequencer, List<ShardState> shards) {
    List<String> obstacles = new ArrayList<>();
    if (!hasSequencer) {
      obstacles.add("no sequencer is active, so creates and deletes are refused");
    }
    for (String kind : List.of("ledger", "data")) {
      if (shards.stream().noneMatch(shard -> shard.kind().equals(kind))) {
        obstacles.add("no " + kind + " shard has been placed yet");
      }
    }
    shards.stream()
        .filter(shard -> shard.leader() == null)
        .forEach(shard -> obstacles.add("shard " + shard.shard() + " has no leader within reach"));
    return obstacles;
  }

  private static NodeState nodeState(
      Topology topology, Topology.Node node, @Nullable NodeStatus report, long head) {
    Long sequence = report != null && report.hasFeedSequence() ? report.getFeedSequence() : null;
    return new NodeState(
        node.name(),
        node.site(),
        node.region(),
        node.roles().stream().sorted().map(Role::label).toList(),
        Ascii.toLowerCase(topology.state(node.name()).name()),
        report != null,
        sequence,
        sequence == null ? null : head - sequence,
        report == null ? null : LoadSummary.of(List.of(report)));
  }

  /** A deposed leader may not know it yet, so the one of the highest term counts. */
  private static ShardState shardState(Placement placement, Map<String, ReplicaStatus> replicas) {
    Optional<Map.Entry<String, ReplicaStatus>> leader =
        replicas.entrySet().stream()
            .filter(replica -> replica.getValue().getRole().equals("leader"))
            .max(Comparator.comparingLong(replica -> replica.getValue().getTerm()));
    ReplicaStatus lead = leader.map(Map.Entry::getValue).orElse(ReplicaStatus.getDefaultInstance());
    return new ShardState(
        placement.getShard(),
        Shards.isLedger(placement.getShard()) ? "ledger" : "data",
        placement.getHomeSite(),
        placement.getMembersList(),
        leader.map(Map.Entry::getKey).orElse(null),
        lead.getDatabases(),
        lead.getBytes(),
        Math.rint(lead.getRequestsPerSecond()),
        replicas.entrySet().stream().map(it -> replicaState(it.getKey(), it.getValue())).toList());
  }

  private static ReplicaState replicaState(String node, ReplicaStatus replica) {
    return new ReplicaState(
        node,
        replica.getRole(),
        replica.getTerm(),
        replica.getAppliedIndex(),
        replica.getLogEntries(),
        replica.getFeedCursor(),
        replica.getDatabases());
  }
}
