package dev.flotilla.raft.recovery;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.HOST;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.raft.core.Timing;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.placer.FleetNodes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The fleet's hosts, for a lone voter whose disk and fleet file may both date from before the fleet
 * grew. They are unknown until a sequencer has named them, or else every control node, and each
 * look asks for that.
 */
public final class FleetHosts implements Supplier<Optional<List<String>>> {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Set<String> asked = new HashSet<>();
  private final Set<String> witnesses = new HashSet<>();
  private boolean named;

  public FleetHosts(NodeContext context) {
    this.context = context;
  }

  @Override
  public Optional<List<String>> get() {
    List<String> controls =
        context.topology().with(CONTROL).stream().map(Topology.Node::name).toList();
    if (named || witnesses.containsAll(controls)) {
      return Optional.of(context.topology().with(HOST).stream().map(Topology.Node::name).toList());
    }
    controls.stream().filter(asked::add).forEach(this::ask);
    return Optional.empty();
  }

  private void ask(String control) {
    adopt(control, FleetCalls.NODES)
        .thenRun(() -> named = true)
        .exceptionallyCompose(
            _ -> adopt(control, FleetCalls.WITNESSED_NODES).thenRun(() -> witnesses.add(control)))
        .whenComplete((_, _) -> context.loop().schedule(Timing.TICK, () -> asked.remove(control)));
  }

  private CompletableFuture<Void> adopt(String control, Method<Empty, FleetNodes> method) {
    return context
        .network()
        .call(control, method, Empty.getDefaultInstance(), TIMEOUT)
        .thenAccept(answer -> answer.getNodesList().forEach(context.roster()::adopt));
  }
}
