package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Asks many nodes one question. Use it on the loop only.
 *
 * <p>A node that has yet to answer this one must first be dialled, and hundreds of handshakes at
 * once would each take so long that healthy nodes counted as down. So those nodes take turns. Only
 * then are all asked, at once, because their answers are compared.
 */
public final class NodePoll {
  private static final int DIALS_AT_ONCE = 64;

  /** TCP, TLS and the nodes' handshake. The transport gives up much sooner on a silent node. */
  private static final Duration DIAL_TIME = Duration.ofSeconds(3);

  private final Caller network;
  private final Set<String> answeredLast = new HashSet<>();

  public NodePoll(Caller network) {
    this.network = network;
  }

  /** The answers of the nodes that gave one in time. It does not fail. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<Map<String, A>> ask(
      List<String> nodes, Method<Q, A> method, Q request, Duration timeout) {
    return dial(nodes)
        .thenCompose(_ -> Futures.gather(nodes, node -> call(node, method, request, timeout)));
  }

  private CompletableFuture<Void> dial(List<String> nodes) {
    Queue<String> strangers = new ArrayDeque<>(nodes);
    strangers.removeIf(answeredLast::contains);
    Supplier<CompletableFuture<?>> dialNext =
        () ->
            call(strangers.remove(), NodeCalls.STATUS, Empty.getDefaultInstance(), DIAL_TIME)
                .exceptionally(_ -> null);
    return Futures.all(
        Stream.generate(() -> Futures.whileTrue(() -> !strangers.isEmpty(), dialNext))
            .limit(DIALS_AT_ONCE)
            .toList());
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout) {
    return network
        .call(node, method, request, timeout)
        .whenComplete((_, thrown) -> {
          if (thrown == null) {
            answeredLast.add(node);
          } else {
            answeredLast.remove(node);
          }
        });
  }
}
