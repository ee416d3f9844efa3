package dev.flotilla.sim.fleet;

import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.OrderSender;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.World;
import dev.flotilla.wire.raft.OverrideSafety;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overrides the safety of a shard that has no way to prove it.
 *
 * <p>A member that has rebooted counts as a disk that may be old until it has caught up. If another
 * member's disk is lost meanwhile, the shard cannot tell that from two lost disks, and rightly
 * waits. Only one was lost, so the override must lose nothing, and every check stays in force.
 */
final class Operator {
  /** Long enough for a shard that can recover by itself to have done so. */
  static final Duration DELAY = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);

  private Operator() {}

  static void overrideStuckShards(Fleet fleet) {
    Set<Integer> stuck = new TreeSet<>();
    for (NodeStatus report : fleet.reports().values()) {
      for (ReplicaStatus replica : report.getReplicasList()) {
        String reason = "shard " + replica.getShard() + " waits for a leader that has entry";
        if (report.getStuckList().stream().anyMatch(line -> line.startsWith(reason))) {
          stuck.add(replica.getShard());
        }
      }
    }
    World world = fleet.world();
    for (int shard : stuck) {
      LOG.debug("The operator overrides shard {}", shard);
      OverrideSafety request = OverrideSafety.newBuilder().setShard(shard).build();
      var edge = fleet.anyEdge().context();
      OrderSender orders = new OrderSender(edge.loop(), edge.network());
      for (var host : world.topology().with(Role.HOST)) {
        orders.call(
            host.name(), ReplicaCalls.OVERRIDE, request, edge.loop().nanoTime() + DELAY.toNanos());
      }
    }
  }
}
