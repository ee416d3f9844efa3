package dev.flotilla.edge.audit;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds the nodes that may have entries of the audit list which the ledger lacks. */
public final class Backlogs {
  /** Each is answered once the ledger has the entries that the node had made before the call. */
  static final Method<Empty, Empty> OF_CALLS =
      new Method<>(692, "audit.await_calls", Lane.REQUEST, Empty.parser(), Empty.parser());

  static final Method<Empty, Empty> OF_EXPIRIES =
      new Method<>(693, "audit.await_expiries", Lane.REQUEST, Empty.parser(), Empty.parser());

  static final Duration PATIENCE = Duration.ofSeconds(1);

  private final NodeContext context;
  private final NodePoll poll;

  public Backlogs(NodeContext context) {
    this.context = context;
    this.poll = new NodePoll(context.network());
  }

  /** The ledger then has every earlier entry of the other nodes. */
  CompletableFuture<List<String>> find() {
    return find(Role.EDGE, OF_CALLS)
        .thenCombine(
            find(Role.CONTROL, OF_EXPIRIES),
            (edges, controls) -> Stream.concat(edges, controls).distinct().sorted().toList());
  }

  private CompletableFuture<Stream<String>> find(Role role, Method<Empty, Empty> method) {
    List<String> nodes = context.topology().with(role).stream().map(Topology.Node::name).toList();
    return poll.ask(nodes, method, Empty.getDefaultInstance(), PATIENCE.multipliedBy(2))
        .thenApply(answers -> nodes.stream().filter(node -> !answers.containsKey(node)));
  }
}
