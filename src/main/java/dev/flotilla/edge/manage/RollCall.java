package dev.flotilla.edge.manage;

import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Asks many nodes one question. Use it on the loop only.
 *
 * <p>A node that has yet to answer this edge must first be dialled, and hundreds of handshakes at
 * once would each take so long that healthy nodes counted as down. So those nodes take turns.
 */
final class RollCall {
  private static final int DIALS_AT_ONCE = 64;

  /** TCP, TLS and the nodes' handshake. The transport gives up much sooner on a silent node. */
  private static final Duration DIAL_TIME = Duration.ofSeconds(2);

  private final Caller network;
  private final Set<String> answeredLast = new HashSet<>();

  RollCall(Caller network) {
    this.network = network;
  }

  /** The answers of the nodes that gave one in time. It does not fail. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<Map<String, A>> ask(
      List<String> nodes, Method<Q, A> method, Q request, Duration timeout) {
    Map<String, A> answers = new TreeMap<>();
    BiFunction<String, Duration, CompletableFuture<?>> call =
        (node, patience) ->
            network
                .call(node, method, request, patience)
                .thenAccept(answer -> answers.put(node, answer))
                .handle((_, thrown) ->
                    thrown == null ? answeredLast.add(node) : answeredLast.remove(node));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    Queue<String> toDial = new ArrayDeque<>();
    for (String node : nodes) {
      if (answeredLast.contains(node)) {
        calls.add(call.apply(node, timeout));
      } else {
        toDial.add(node);
      }
    }
    for (int i = 0; i < DIALS_AT_ONCE; i++) {
      calls.add(
          Futures.whileTrue(
              () -> !toDial.isEmpty(), () -> call.apply(toDial.remove(), timeout.plus(DIAL_TIME))));
    }
    return Futures.all(calls).thenApply(_ -> answers);
  }
}
