package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.placer.FleetNodes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Names the fleet's nodes for a host that may have an old disk. See {@link FleetCalls#NODES} and
 * {@link FleetCalls#WITNESSED_NODES}.
 */
final class NodeNames {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;

  /**
   * This process has been the sequencer, or has had the names from one. Until then, this node's
   * disk may have lost nodes that it added itself.
   */
  private boolean isWitness;

  private boolean isAsking;

  NodeNames(NodeContext context) {
    this.context = context;
  }

  CompletableFuture<FleetNodes> all() {
    return completedFuture(
        FleetNodes.newBuilder().addAllNodes(context.topology().records()).build());
  }

  CompletableFuture<FleetNodes> witnessed() {
    if (!isWitness) {
      throw Code.NOT_READY.because("this node has met no sequencer since it started");
    }
    return all();
  }

  void onInOffice() {
    isWitness = true;
  }

  /** Only a fleet of one host has a use for witnesses. */
  void onSequencer(String sequencer) {
    if (isWitness || isAsking || context.topology().with(Role.HOST).size() > 1) {
      return;
    }
    isAsking = true;
    Futures.on(
        context.loop(),
        context.network().call(sequencer, FleetCalls.NODES, Empty.getDefaultInstance(), TIMEOUT),
        answer -> {
          answer.getNodesList().forEach(context.roster()::adopt);
          isWitness = true;
        },
        _ -> isAsking = false);
  }
}
