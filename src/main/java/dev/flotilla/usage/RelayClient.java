package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the nearest {@link Relay}, and for a while after each failure the next nearest. A site's
 * nodes all start with the same one, because that is what joins their reports.
 */
final class RelayClient {
  /** Longer than a relay waits for the ledger. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration DETOUR = Duration.ofSeconds(10);

  private final NodeContext context;
  private int passedOver;
  private long detourEndNanos;

  RelayClient(NodeContext context) {
    this.context = context;
  }

  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request) {
    if (passedOver > 0 && context.loop().nanoTime() - detourEndNanos >= 0) {
      passedOver = 0;
    }
    List<Node> relays = context.topology().nearest(Role.ROUTING, context.self());
    return call(relays, relays.size(), method, request);
  }

  /** Makes the next call go to another relay. */
  void passOver() {
    if (passedOver++ == 0) {
      detourEndNanos = context.loop().nanoTime() + DETOUR.toNanos();
    }
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      List<Node> relays, int untried, Method<Q, A> method, Q request) {
    if (untried == 0) {
      return failedFuture(Code.UNAVAILABLE.because("no routing replica is within reach"));
    }
    return context
        .network()
        .call(relays.get(passedOver % relays.size()).name(), method, request, TIMEOUT)
        .exceptionallyCompose(thrown -> {
          passOver();
          return Failure.of(thrown).code() == Code.UNREACHABLE
              ? call(relays, untried - 1, method, request)
              : failedFuture(thrown);
        });
  }
}
