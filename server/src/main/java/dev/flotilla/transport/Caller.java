package dev.flotilla.transport;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes calls to other nodes, by node name. Use it on the loop only. */
public interface Caller {
  /**
   * Fails with the handler's own failure; with {@code UNREACHABLE} if the request was never sent;
   * or with {@code OUTCOME_UNKNOWN} if it was sent and then the time ran out, the connection broke
   * or the peer fell silent. A peer that is known to be down or silent gives {@code UNREACHABLE} at
   * once, so a long timeout does not slow a failover.
   */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout);
}
