package dev.flotilla.edge.manage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.flotilla.edge.manage.FleetStatus.NodeState;
import dev.flotilla.edge.manage.FleetStatus.ReplicaState;
import dev.flotilla.edge.manage.FleetStatus.ShardState;
import dev.flotilla.edge.manage.FleetStatus.SiteState;
import dev.flotilla.fleet.Releases;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.storage.Shelf;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.backup.LogEnds;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the nodes' own reports together. */
final class Reports {
  private final Topology topology;
  private final Map<String, NodeStatus> reports;
  private final long head;

  /** By shard, and then by node. */
  private final Map<Integer, Map<String, ReplicaStatus>> replicas = new TreeMap<>();

  /** By node, the warnings of copies that it has set aside. Those of drained nodes count too. */
  private final ListMultimap<String, String> setAside = LinkedListMultimap.create();

  /** Both maps lack the nodes that did not answer. */
  Reports(Topology topology, Map<String, NodeStatus> reports, Map<String, NodeStatus> ofDrained) {
    Stream.of(reports, ofDrained)
        .flatMap(it -> it.entrySet().stream())
        .forEach(report ->
            report.getValue().getWarningsList().stream()
                .filter(it -> it.startsWith(Shelf.FOLDER + "/"))
                .forEach(it -> setAside.put(report.getKey(), it)));
    this.topology = topology;
    this.reports = reports;
    this.head = reports.values().stream().mapToLong(NodeStatus::getFeedSequence).max().orElse(0);
    inOrder()
        .forEach(report -> {
          for (ReplicaStatus replica : report.getValue().getReplicasList()) {
            replicas
                .computeIfAbsent(replica.getShard(), _ -> new LinkedHashMap<>())
                .put(report.getKey(), replica);
          }
        });
  }

  /** The logs whose backup no leader has reported on. */
  List<Integer> unledLogs(List<Placement> placements) {
    return Stream.concat(
            sequencer().isEmpty() ? Stream.of(BackupCalls.CATALOG_LOG) : Stream.empty(),
            placements.stream()
                .map(Placement::getShard)
                .filter(shard -> leader(replicas.getOrDefault(shard, Map.of())).isEmpty()))
        .toList();
  }

  /** A node that can read the backup. */
  Optional<String> backupReader() {
    return inOrder()
        .filter(report -> !report.getValue().getBackupPlace().isEmpty())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** {@code stored} has what the store says of the {@link #unledLogs}, as far as that is known. */
  FleetStatus status(List<Placement> placements, LogEnds stored) {
    Optional<String> sequencer = sequencer();
    Restarts restarts =
        new Restarts(topology, reports, placements.stream().map(this::group).toList());
    List<NodeState> nodes = nodes(restarts);
    List<ShardState> shards = shards(placements);
    List<String> obstacles = obstacles(sequencer.map(reports::get), shards);
    long lag =
        nodes.stream()
            .mapToLong(node -> Objects.requireNonNullElse(node.feedLag(), 0L))
            .max()
            .orElse(0);
    return new FleetStatus(
        obstacles.isEmpty(),
        sequencer.orElse(null),
        head,
        lag,
        stuck(obstacles),
        sequencer.map(reports::get).<List<String>>map(NodeStatus::getChangesList).orElse(List.of()),
        quarantined(),
        warnings(),
        shards.isEmpty() || splitBackup().isPresent() ? null : backedUpAsOf(placements, stored),
        upgrade(restarts),
        LoadSummary.of(reports.values()),
        sites(),
        nodes,
        shards,
        BusiestDatabases.of(reports));
  }

  /** The reports by node, in the topology's order. */
  private Stream<Map.Entry<String, NodeStatus>> inOrder() {
    return topology.nodes().stream()
        .map(Topology.Node::name)
        .filter(reports::containsKey)
        .map(name -> Map.entry(name, requireNonNull(reports.get(name))));
  }

  private Optional<String> sequencer() {
    return inOrder()
        .filter(report -> report.getValue().hasSequencerEpoch())
        .max(Comparator.comparingLong(report -> report.getValue().getSequencerEpoch()))
        .map(Map.Entry::getKey);
  }

  private List<String> stuck(List<String> obstacles) {
    List<String> stuck = new ArrayList<>(Reasons.fold(obstacles));
    topology.nodes().stream()
        .filter(node -> !reports.containsKey(node.name()))
        .forEach(node -> stuck.add(node.name() + ": does not answer"));
    List<String> shortfalls = new ArrayList<>();
    replicas.forEach((shard, byNode) ->
        leader(byNode)
            .flatMap(leader -> shortfall(leader.getValue(), byNode))
            .ifPresent(
                what -> shortfalls.add("shard " + shard + " cannot spare a member: " + what)));
    stuck.addAll(Reasons.fold(shortfalls));
    inOrder()
        .forEach(report ->
            Reasons.fold(report.getValue().getStuckList())
                .forEach(reason -> stuck.add(report.getKey() + ": " + reason)));
    return stuck;
  }

  /** Why a shard that has a leader might not outlast the stop of one more node. */
  private Optional<String> shortfall(ReplicaStatus leader, Map<String, ReplicaStatus> byNode) {
    if (leader.getMembersCount() < Math.min(Shards.MEMBERS, topology.active(Role.HOST).size())) {
      return Optional.of("it has only " + String.join(" and ", leader.getMembersList()));
    }
    return leader.getMembersList().stream()
        .filter(reports::containsKey)
        .filter(member -> !takesPart(byNode.get(member), leader.getTerm()))
        .findFirst()
        .map(member -> member + " has not caught up");
  }

  private static boolean takesPart(@Nullable ReplicaStatus replica, long term) {
    return replica != null
        && replica.getTerm() == term
        && List.of("leader", "follower").contains(replica.getRole());
  }

  private FleetStatus.Upgrade upgrade(Restarts restarts) {
    Releases releases = new Releases(topology, reports);
    int newest = releases.newestLevel();
    List<String> older =
        inOrder()
            .filter(it -> it.getValue().getNewestLevel() < newest)
            .map(Map.Entry::getKey)
            .toList();
    List<String> candidates = older.isEmpty() ? inOrder().map(Map.Entry::getKey).toList() : older;
    return new FleetStatus.Upgrade(
        releases.level(), newest, releases.obstacles(), restarts.together(candidates));
  }

  /** A member that is further behind than the leader's log reaches must first get a snapshot. */
  private Restarts.Group group(Placement placement) {
    int shard = placement.getShard();
    Map<String, ReplicaStatus> byNode = replicas.getOrDefault(shard, Map.of());
    ReplicaStatus leader = leader(byNode).map(Map.Entry::getValue).orElse(null);
    if (leader == null) {
      return new Restarts.Group(shard, placement.getMembersList(), List.of());
    }
    long logStart = leader.getAppliedIndex() - leader.getLogEntries();
    Map<String, ReplicaStatus> caughtUp =
        Maps.filterValues(
            byNode, it -> takesPart(it, leader.getTerm()) && it.getAppliedIndex() >= logStart);
    List<String> voters = leader.getMembersList();
    return new Restarts.Group(
        shard, voters, voters.stream().filter(caughtUp::containsKey).toList());
  }

  private List<NodeState> nodes(Restarts restarts) {
    return Stream.concat(topology.nodes().stream(), topology.drained().stream())
        .map(node -> nodeState(node, restarts))
        .toList();
  }

  private List<ShardState> shards(List<Placement> placements) {
    return placements.stream()
        .map(shard -> shardState(shard, replicas.getOrDefault(shard.getShard(), Map.of())))
        .toList();
  }

  private List<String> warnings() {
    Stream<String> ofNodes =
        inOrder()
            .flatMap(report ->
                report.getValue().getWarningsList().stream()
                    .map(it -> report.getKey() + ": " + it));
    Stream<String> ofDrained =
        topology.drained().stream()
            .flatMap(node -> setAside.get(node.name()).stream().map(it -> node.name() + ": " + it));
    return Streams.concat(splitBackup().stream(), ofNodes, ofDrained).toList();
  }

  /** Each node backs up the logs that it leads to the place in its own fleet file. */
  private Optional<String> splitBackup() {
    Map<String, List<String>> byPlace = new LinkedHashMap<>();
    for (Topology.Node node : topology.nodes()) {
      NodeStatus report = reports.get(node.name());
      if (report != null && (node.has(Role.HOST) || node.has(Role.CONTROL))) {
        String place = report.getBackupPlace().isEmpty() ? "none" : report.getBackupPlace();
        byPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(node.name());
      }
    }
    return byPlace.size() < 2
        ? Optional.empty()
        : Optional.of(
            "no backup is whole until these nodes run with one fleet file: "
                + byPlace.entrySet().stream()
                    .map(it -> it.getKey() + " on " + String.join(", ", it.getValue()))
                    .collect(Collectors.joining("; ")));
  }

  private @Nullable String backedUpAsOf(List<Placement> placements, LogEnds stored) {
    LongStream led =
        reports.values().stream()
            .filter(it -> it.hasSequencerEpoch() || it.getReplicasCount() > 0)
            .mapToLong(NodeStatus::getBackedUpAsOfMillis);
    LongStream unled =
        unledLogs(placements).stream()
            .mapToLong(log ->
                stored.getLogsOrDefault(log, LogEnd.getDefaultInstance()).getCompleteMillis());
    long millis = LongStream.concat(led, unled).min().orElse(0);
    return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
  }

  private List<String> quarantined() {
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

  private List<SiteState> sites() {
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
  private static List<String> obstacles(Optional<NodeStatus> sequencer, List<ShardState> shards) {
    List<String> obstacles = new ArrayList<>();
    if (sequencer.isEmpty()) {
      obstacles.add("no sequencer is active, so creates and deletes are refused");
    } else if (!sequencer.get().getRefusal().isEmpty()) {
      obstacles.add("changes are refused, because " + sequencer.get().getRefusal());
    }
    for (String kind : List.of("ledger", "data")) {
      if (shards.stream().noneMatch(shard -> shard.kind().equals(kind))) {
        obstacles.add("no " + kind + " shard has been placed yet");
      }
    }
    shards.stream()
        .filter(shard -> shard.leader() == null)
        .forEach(shard -> obstacles.add(whyLeaderless(shard)));
    return obstacles;
  }

  private static String whyLeaderless(ShardState shard) {
    return shard.replicas().stream().anyMatch(replica -> replica.role().equals("halted"))
        ? Shards.describeHalt(shard.shard())
        : "shard " + shard.shard() + " has no leader within reach";
  }

  private NodeState nodeState(Topology.Node node, Restarts restarts) {
    NodeStatus report = reports.get(node.name());
    Long sequence = report != null && report.hasFeedSequence() ? report.getFeedSequence() : null;
    return new NodeState(
        node.name(),
        node.site(),
        node.region(),
        node.roles().stream().sorted().map(Role::label).toList(),
        Ascii.toLowerCase(topology.state(node.name()).name()),
        report != null,
        setAside.containsKey(node.name()),
        report == null ? null : report.getRelease(),
        report == null ? null : report.getNewestLevel(),
        restarts.obstacle(node.name()).orElse(null),
        report == null ? null : Strings.emptyToNull(report.getUrl()),
        sequence,
        sequence == null ? null : head - sequence,
        report == null ? null : LoadSummary.of(List.of(report)));
  }

  /** A deposed leader may not know it yet, so the one of the highest term counts. */
  private static Optional<Map.Entry<String, ReplicaStatus>> leader(
      Map<String, ReplicaStatus> replicas) {
    return replicas.entrySet().stream()
        .filter(replica -> replica.getValue().getRole().equals("leader"))
        .max(Comparator.comparingLong(replica -> replica.getValue().getTerm()));
  }

  private static ShardState shardState(Placement placement, Map<String, ReplicaStatus> replicas) {
    Optional<Map.Entry<String, ReplicaStatus>> leader = leader(replicas);
    ReplicaStatus lead = leader.map(Map.Entry::getValue).orElse(ReplicaStatus.getDefaultInstance());
    return new ShardState(
        placement.getShard(),
        Shards.isLedger(placement.getShard()) ? "ledger" : "data",
        placement.getHomeSite(),
        placement.getMembersList(),
        leader.map(Map.Entry::getKey).orElse(null),
        leader.isEmpty() ? null : lead.getLevel(),
        lead.getDatabases(),
        lead.getBytes(),
        lead.getHistoryBytes(),
        Math.rint(lead.getRequestsPerSecond()),
        replicas.values().stream()
            .flatMap(it -> it.getMadeAfterOverrideList().stream())
            .distinct()
            .toList(),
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
