package dev.flotilla.sim.fleet;

import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overrides shards: at random as one of the faults, and after a storm if one cannot prove its
 * safety.
 *
 * <p>A member that has rebooted counts as a disk that may be old until it has caught up. If another
 * member's disk is lost meanwhile, the shard cannot tell that from two lost disks, and rightly
 * waits. Only one was lost, so the override must lose nothing, and every check stays in force.
 */
final class Operator {
  /** Long enough for a shard that can recover by itself to have done so. */
  static final Duration DELAY = Duration.ofSeconds(10);

  private static final Duration LOOK_PERIOD = Duration.ofSeconds(1);

  private static final String ASKS_FOR_REPEAT =
      "shard %s still has no leader, since a node that may have the best copy cannot take part;"
          + " repeat the override";

  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);

  private final Fleet fleet;

  /** By shard, the nodes in the latest placement that a routing replica has given out. */
  private final Map<Integer, List<String>> holders = new TreeMap<>();

  private long version;

  /** The shards whose latest placement has an override that is not finished. */
  private final Set<Integer> open = new TreeSet<>();

  Operator(Fleet fleet) {
    this.fleet = fleet;
    fleet.world().network().observe(this::onMessage);
  }

  /** Overrides about half of the shards, whether or not they need it. */
  void overrideSome(boolean needsAll) {
    fleet.reports().values().stream()
        .flatMap(report -> report.getReplicasList().stream())
        .map(ReplicaStatus::getShard)
        .distinct()
        .filter(shard -> holders.containsKey(shard) && fleet.world().random().nextBoolean())
        .forEach(shard -> override(shard, needsAll));
  }

  void overrideStuckShards() {
    Set<Integer> stuck = new TreeSet<>();
    for (NodeStatus report : fleet.reports().values()) {
      for (ReplicaStatus replica : report.getReplicasList()) {
        String reason = "shard " + replica.getShard() + " waits for a leader that has entry";
        if (report.getStuckList().stream().anyMatch(line -> line.startsWith(reason))) {
          stuck.add(replica.getShard());
        }
      }
    }
    stuck.forEach(shard -> override(shard, /* needsAll= */ true));
  }

  /**
   * The one lost disk may have had the copy that an open override had chosen. The operator repeats
   * such an override once, when the status asks for that. The fleet gets no more time for it.
   */
  void watchOverridesOn(String lostDisk) {
    open.stream()
        .filter(shard -> holders.get(shard).contains(lostDisk))
        .toList()
        .forEach(this::repeatOnceAsked);
  }

  private void repeatOnceAsked(int shard) {
    if (stuck().anyMatch(line -> line.endsWith(ASKS_FOR_REPEAT.formatted(shard)))) {
      override(shard, /* needsAll= */ true);
    } else if (open.contains(shard)) {
      fleet.world().after(LOOK_PERIOD, () -> repeatOnceAsked(shard));
    }
  }

  private Stream<String> stuck() {
    return fleet.reports().values().stream().flatMap(report -> report.getStuckList().stream());
  }

  private void onMessage(Message message) {
    if (message.body() instanceof Placements placements && placements.getVersion() >= version) {
      version = placements.getVersion();
      placements.getShardsList().forEach(this::note);
    }
  }

  private void note(Placement placement) {
    holders.put(placement.getShard(), Shards.holders(placement));
    if (placement.hasPending()) {
      open.add(placement.getShard());
    } else {
      open.remove(placement.getShard());
    }
  }

  /** With {@code needsAll}, the override is called off unless every member takes part. */
  private void override(int shard, boolean needsAll) {
    Machine machine = fleet.anyEdge();
    if (!machine.isUp()) {
      return;
    }

    Loop loop = machine.context().loop();
    var api = fleet.edge(machine).management().fleet();
    List<String> expected = needsAll ? holders.getOrDefault(shard, List.of()) : List.of();
    LOG.debug("The operator overrides shard {}, and expects {}", shard, expected);
    loop.execute(() ->
        api.override(shard, expected, new Deadline(loop))
            .whenComplete((members, thrown) ->
                LOG.debug(
                    "The override of shard {} gave {}",
                    shard,
                    thrown == null ? members : thrown.getMessage())));
  }
}
