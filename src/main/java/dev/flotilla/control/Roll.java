package dev.flotilla.control;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.wire.catalog.Founder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The hosts that answered a roll call, and the incarnations of their disks. */
record Roll(List<Node> hosts, Map<String, Long> incarnations) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** It never fails. */
  static CompletableFuture<Roll> call(NodeContext context) {
    Roll roll = new Roll(context.topology().with(Role.HOST), new HashMap<>());
    CompletableFuture<?>[] calls =
        roll.hosts.stream()
            .map(host -> roll.ask(context, host))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((_, _) -> roll);
  }

  private CompletableFuture<Void> ask(NodeContext context, Node host) {
    return context
        .network()
        .call(host.name(), ShardCalls.INCARNATION, Empty.getDefaultInstance(), TIMEOUT)
        .thenAccept(answer -> incarnations.put(host.name(), answer.getValue()));
  }

  boolean answered(String host) {
    return incarnations.containsKey(host);
  }

  List<Node> answering() {
    return hosts.stream().filter(host -> answered(host.name())).toList();
  }

  /** A host that answered, with the disk that it has now. */
  Founder founder(Node host) {
    long incarnation = requireNonNull(incarnations.get(host.name()));
    return Founder.newBuilder().setNode(host.name()).setIncarnation(incarnation).build();
  }

  boolean hasDiskOf(Founder founder) {
    return Objects.equals(incarnations.get(founder.getNode()), founder.getIncarnation());
  }
}
