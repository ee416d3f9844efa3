package dev.flotilla.routing;

import static java.util.Comparator.comparing;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls the nearest routing replica that can answer. Routing calls change nothing, so they are
 * resent freely. Use it on the loop only.
 */
public final class RoutingClient {
  /** How many replicas one call may put to work, so that a refusal is not multiplied. */
  private static final int MAX_ATTEMPTS = 3;

  private static final int NEAR_REPLICAS = 4;
  private static final Duration FAR_TURN = Duration.ofSeconds(10);

  private final NodeContext context;
  private final long startNanos;
  private boolean hasBeenAnswered;
  private List<Node> replicas = List.of();
  private @Nullable Topology sortedFor;

  public RoutingClient(NodeContext context) {
    this.context = context;
    this.startNanos = context.loop().nanoTime();
  }

  /**
   * Fails with a replica's verdict, such as {@code NOT_FOUND}, or else with {@code UNAVAILABLE}.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request, Duration timeout) {
    return new Call<>(nearestFirst(), method, request, timeout).start();
  }

  /**
   * The same, for a call that is repeated for ever. In a new fleet no replica can answer, and all
   * nodes would crowd them all. So until one has, it tries the nearest few and one other in turn.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> callPeriodically(
      Method<Q, A> method, Q request, Duration timeout) {
    List<Node> all = nearestFirst();
    if (hasBeenAnswered || all.size() <= NEAR_REPLICAS) {
      return call(method, request, timeout);
    }
    long turn = (context.loop().nanoTime() - startNanos) / FAR_TURN.toNanos();
    List<Node> few = new ArrayList<>(all.subList(0, NEAR_REPLICAS));
    few.add(all.get(NEAR_REPLICAS + Math.floorMod(turn, all.size() - NEAR_REPLICAS)));
    return new Call<>(few, method, request, timeout).start();
  }

  /** Those that are draining come last, so that no call is with one when it leaves. */
  private List<Node> nearestFirst() {
    Topology topology = context.topology();
    if (!topology.equals(sortedFor)) {
      sortedFor = topology;
      replicas = new ArrayList<>(topology.with(Role.ROUTING));
      // The sort is stable, so the rotation spreads a site's nodes over its replicas.
      Collections.rotate(replicas, context.name().hashCode());
      replicas.sort(
          comparing((Node it) -> !topology.isActive(it.name()))
              .thenComparingInt(context.self()::distanceTo));
    }
    return replicas;
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final List<Node> replicas;
    private final Method<Q, A> method;
    private final Q request;
    private final long deadlineNanos;
    private int next;
    private int attempts;
    private String reason = "no routing replica is within reach";

    Call(List<Node> replicas, Method<Q, A> method, Q request, Duration timeout) {
      this.replicas = replicas;
      this.method = method;
      this.request = request;
      this.deadlineNanos = context.loop().nanoTime() + timeout.toNanos();
    }

    CompletableFuture<A> start() {
      tryNextReplica();
      return result;
    }

    private void tryNextReplica() {
      long leftNanos = deadlineNanos - context.loop().nanoTime();
      if (next == replicas.size() || attempts == MAX_ATTEMPTS || leftNanos <= 0) {
        result.completeExceptionally(Code.UNAVAILABLE.because(reason));
        return;
      }
      context
          .network()
          .call(replicas.get(next++).name(), method, request, Duration.ofNanos(leftNanos))
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              hasBeenAnswered = true;
              result.complete(answer);
            } else {
              onFailure(Failure.of(thrown));
            }
          });
    }

    private void onFailure(Failure failure) {
      switch (failure.code()) {
        case UNREACHABLE -> tryNextReplica();
        case OUTCOME_UNKNOWN, INTERNAL -> {
          attempts++;
          tryNextReplica();
        }
        case UNAVAILABLE, OVERLOADED -> {
          attempts++;
          reason = failure.getMessage();
          tryNextReplica();
        }
        default -> result.completeExceptionally(failure);
      }
    }
  }
}
