package dev.flotilla.edge;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes an edge's calls for its queries, and counts those that are out in another region. */
final class DistantCalls implements Caller {
  private final NodeContext context;
  private final AtomicInteger count = new AtomicInteger();

  DistantCalls(NodeContext context) {
    this.context = context;
  }

  /** Any thread may ask. */
  int count() {
    return count.get();
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout) {
    CompletableFuture<A> answer = context.network().call(node, method, request, timeout);
    if (isDistant(node)) {
      count.incrementAndGet();
      answer.whenComplete((_, _) -> count.decrementAndGet());
    }
    return answer;
  }

  private boolean isDistant(String node) {
    Topology topology = context.topology();
    return !node.equals(context.name())
        && topology.isInService(node)
        && context.self().isFarFrom(topology.node(node));
  }
}
