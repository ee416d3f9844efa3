package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.routing.Gateways;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the active sequencer, whichever control node that is, and always answers within 3 s. It
 * resends a request only when the last attempt is known to have done nothing.
 */
final class SequencerClient {
  /** The rest of the promised 3 s is for a loop that is cold or short of CPU. */
  private static final Duration DEADLINE = Duration.ofMillis(2_200);

  /** No attempt starts later, so that each has time to finish rather than end unknown. */
  private static final Duration SEARCH = Duration.ofMillis(1_200);

  /** The pause after each pass over the control nodes. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final NodeContext context;
  private final Gateways gateways;

  /** The position among the control nodes of the last one that acted as the sequencer. */
  private int active;

  SequencerClient(NodeContext context) {
    this.context = context;
    this.gateways = Gateways.toCentre(context);
  }

  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request) {
    return call(method, request, context.loop().nanoTime());
  }

  /** For a caller whose own time began to run at {@code startNanos}. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request, long startNanos) {
    if (context.topology().with(Role.CONTROL).isEmpty()) {
      return failedFuture(Code.UNAVAILABLE.because("the cluster has no control node"));
    }
    Call<Q, A> call = new Call<>(method, request, startNanos);
    call.send();
    return call.result;
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final long startNanos;
    private final List<Topology.Node> nodes = context.topology().with(Role.CONTROL);
    private final int first = active;
    private final Method<Q, A> method;
    private final Q request;
    private int attempts;

    Call(Method<Q, A> method, Q request, long startNanos) {
      this.startNanos = startNanos;
      this.method = method;
      this.request = request;
    }

    void send() {
      Duration elapsed = Duration.ofNanos(context.loop().nanoTime() - startNanos);
      if (elapsed.compareTo(SEARCH) > 0) {
        result.completeExceptionally(
            Code.UNAVAILABLE.because(
                "the central region is out of reach, so nothing was changed; queries still work"));
        return;
      }
      int position = (first + attempts++) % nodes.size();
      gateways
          .call(nodes.get(position).name(), method, request, DEADLINE.minus(elapsed))
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              active = position;
              result.complete(answer);
            } else {
              onFailure(position, Failure.of(thrown));
            }
          });
    }

    private void onFailure(int position, Failure failure) {
      if (failure.code() != Code.NOT_LEADER && failure.code() != Code.UNREACHABLE) {
        // A node that kept silent or refused may have been deposed, so the next call asks another.
        boolean suspect = failure.mayHaveApplied() || failure.code() == Code.UNAVAILABLE;
        active = suspect ? (position + 1) % nodes.size() : position;
        result.completeExceptionally(failure);
      } else if (attempts % nodes.size() == 0) {
        context.loop().schedule(PAUSE, this::send);
      } else {
        send();
      }
    }
  }
}
