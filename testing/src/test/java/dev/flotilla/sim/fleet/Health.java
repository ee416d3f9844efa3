package dev.flotilla.sim.fleet;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.StoredReplica;
import dev.flotilla.sim.World;
import dev.flotilla.storage.View;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What all the nodes of a fleet say of themselves in one instant. */
final class Health {
  private final World world;
  private final Map<String, NodeStatus> reports;

  /** By shard, and then by node. */
  private final TreeMap<Integer, Map<String, ReplicaStatus>> shards = new TreeMap<>();

  Health(World world, Map<String, NodeStatus> reports) {
    this.world = world;
    this.reports = reports;
    reports.forEach((node, report) -> {
      for (ReplicaStatus replica : report.getReplicasList()) {
        shards.computeIfAbsent(replica.getShard(), _ -> new LinkedHashMap<>()).put(node, replica);
      }
    });
  }

  /** The first thing that has not recovered or caught up, if any. */
  Optional<String> ailment() {
    for (var report : reports.entrySet()) {
      if (report.getValue().getStuckCount() > 0) {
        return Optional.of(report.getKey() + " is stuck: " + report.getValue().getStuckList());
      }
    }
    List<NodeStatus> sequencers =
        reports.values().stream().filter(NodeStatus::hasSequencerEpoch).toList();
    if (sequencers.size() != 1) {
      return Optional.of(sequencers.size() + " sequencers are active");
    }
    for (var node : world.topology().with(Role.ROUTING)) {
      if (world.machine(node.name()).isInstalled()
          && reports.get(node.name()).getFeedSequence()
              != sequencers.getFirst().getFeedSequence()) {
        return Optional.of(node.name() + " is not at the end of the feed");
      }
    }
    if (shards.isEmpty()
        || !Shards.isLedger(shards.firstKey())
        || Shards.isLedger(shards.lastKey())) {
      return Optional.of("the only shards are " + shards.keySet());
    }
    return shards.values().stream()
        .filter(replicas -> !isInStep(replicas))
        .map(replicas -> "a shard is not in step: " + replicas)
        .findFirst();
  }

  /** The first two replicas whose bytes differ, if any. Call it when there is no ailment. */
  Optional<String> difference() {
    for (int shard : shards.keySet()) {
      List<String> nodes = List.copyOf(shards.get(shard).keySet());
      for (String other : nodes.subList(1, nodes.size())) {
        if (!isSame(shard, nodes.getFirst(), other)) {
          return Optional.of(
              "shard %d differs on %s and %s".formatted(shard, nodes.getFirst(), other));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isInStep(Map<String, ReplicaStatus> replicas) {
    ReplicaStatus leader =
        replicas.values().stream()
            .filter(replica -> replica.getRole().equals("leader"))
            .findFirst()
            .orElse(null);
    return leader != null
        && replicas.keySet().containsAll(leader.getMembersList())
        && replicas.values().stream()
            .allMatch(replica ->
                (replica == leader || replica.getRole().equals("follower"))
                    && replica.getTerm() == leader.getTerm()
                    && replica.getAppliedIndex() == leader.getAppliedIndex());
  }

  private boolean isSame(int shard, String one, String other) {
    try (View.Scan left = new StoredReplica(world.machine(one).disk().copy(), shard).state();
        View.Scan right = new StoredReplica(world.machine(other).disk().copy(), shard).state()) {
      while (left.next()) {
        if (!right.next()
            || !Arrays.equals(left.key(), right.key())
            || !Arrays.equals(left.value(), right.value())) {
          return false;
        }
      }
      return !right.next();
    }
  }
}
