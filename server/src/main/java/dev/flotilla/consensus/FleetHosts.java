package dev.flotilla.consensus;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.HOST;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.FleetCalls;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The fleet's hosts, for a lone voter whose disk and fleet file may both date from before the fleet
 * grew. They are unknown until a sequencer has named them, and each look asks for that.
 */
final class FleetHosts implements Supplier<Optional<List<String>>> {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Set<String> asked = new HashSet<>();
  private boolean named;

  FleetHosts(NodeContext context) {
    this.context = context;
  }

  @Override
  public Optional<List<String>> get() {
    List<Topology.Node> controls = context.topology().with(CONTROL);
    if (named || controls.isEmpty()) {
      return Optional.of(context.topology().with(HOST).stream().map(Topology.Node::name).toList());
    }
    controls.stream().map(Topology.Node::name).filter(asked::add).forEach(this::ask);
    return Optional.empty();
  }

  private void ask(String control) {
    context
        .network()
        .call(control, FleetCalls.NODES, Empty.getDefaultInstance(), TIMEOUT)
        .whenComplete((answer, _) -> {
          if (answer != null) {
            answer.getNodesList().forEach(context.roster()::adopt);
            named = true;
          }
          context.loop().schedule(Timing.TICK, () -> asked.remove(control));
        });
  }
}
