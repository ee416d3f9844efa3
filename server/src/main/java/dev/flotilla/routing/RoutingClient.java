package dev.flotilla.routing;

import static java.util.Comparator.comparing;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the nearest routing replica that can answer. Routing calls change nothing, so they are
 * resent freely. Use it on the loop only.
 */
public final class RoutingClient {
  /** How many replicas one call may put to work, so that a refusal is not multiplied. */
  private static final int MAX_ATTEMPTS = 3;

  /** A replica that is in touch is never older than this. */
  private static final Duration CURRENT = Duration.ofSeconds(3);

  private static final int NEAR_REPLICAS = 4;
  private static final Duration FAR_TURN = Duration.ofSeconds(10);

  private final NodeContext context;
  private final long startNanos;
  private boolean hasBeenAnswered;
  private List<Node> replicas = List.of();
  private @Nullable Topology sortedFor;

  /** The replica that is asked first, since the nearer ones were last found to be out of date. */
  private @Nullable Node standIn;

  public RoutingClient(NodeContext context) {
    this.context = context;
    this.startNanos = context.loop().nanoTime();
  }

  /**
   * Fails with a replica's verdict, such as {@code NOT_FOUND}, or else with {@code UNAVAILABLE}.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request, Duration timeout) {
    return callUntil(method, request, timeout, _ -> true);
  }

  /**
   * The same, but an answer that is not {@code enough} sends it on to the next replica, since one
   * that is cut off still answers. If none is enough, it gives the last. {@code enough} sees each.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> callUntil(
      Method<Q, A> method, Q request, Duration timeout, Predicate<A> enough) {
    return new Call<>(standInFirst(nearestFirst()), method, request, timeout, enough).start();
  }

  public AccountDetour detourBy(ShardClient shards) {
    return new AccountDetour(context, shards);
  }

  /** Whether an answer of this age comes from a replica that is in touch with the catalog. */
  public static boolean isCurrent(long ageMillis) {
    return ageMillis <= CURRENT.toMillis();
  }

  /**
   * As {@link #call}, for a call that is repeated for ever. In a new fleet no replica can answer,
   * and all nodes would crowd them all. So until one has, it tries the nearest few and one other in
   * turn.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> callPeriodically(
      Method<Q, A> method, Q request, Duration timeout) {
    return new Call<>(standInFirst(worthPolling()), method, request, timeout, _ -> true).start();
  }

  /**
   * Likewise, but it goes from the nearest replica on until one {@code isCurrent}. All other calls
   * then begin with that one.
   */
  <Q extends MessageLite, A extends MessageLite> void watch(
      Method<Q, A> method, Q request, Duration timeout, Predicate<A> isCurrent) {
    Call<Q, A> call = new Call<>(worthPolling(), method, request, timeout, isCurrent);
    call.start().whenComplete((_, _) -> standIn = call.betterReplica);
  }

  private List<Node> standInFirst(List<Node> usual) {
    return standIn == null || !usual.contains(standIn)
        ? usual
        : Stream.concat(Stream.of(standIn), usual.stream()).distinct().toList();
  }

  private List<Node> worthPolling() {
    List<Node> all = nearestFirst();
    if (hasBeenAnswered || all.size() <= NEAR_REPLICAS) {
      return all;
    }
    long turn = (context.loop().nanoTime() - startNanos) / FAR_TURN.toNanos();
    List<Node> few = new ArrayList<>(all.subList(0, NEAR_REPLICAS));
    few.add(all.get(NEAR_REPLICAS + Math.floorMod(turn, all.size() - NEAR_REPLICAS)));
    return few;
  }

  /** Replicas that are draining come last, so that no call is with one when it leaves. */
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
    private Code code = Code.UNAVAILABLE;
    private String reason = "no routing replica is within reach";

    private final Predicate<A> enough;

    /** The last answer that was not enough, and the replica that then did better. */
    private @Nullable A fallback;

    private @Nullable Node betterReplica;

    Call(
        List<Node> replicas,
        Method<Q, A> method,
        Q request,
        Duration timeout,
        Predicate<A> enough) {
      this.enough = enough;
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
        if (fallback == null) {
          result.completeExceptionally(code.because(reason));
        } else {
          result.complete(fallback);
        }
        return;
      }
      context
          .network()
          .call(replicas.get(next++).name(), method, request, Duration.ofNanos(leftNanos))
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              onAnswer(answer);
            } else {
              onFailure(Failure.of(thrown));
            }
          });
    }

    private void onAnswer(A answer) {
      hasBeenAnswered = true;
      if (enough.test(answer)) {
        betterReplica = fallback == null ? null : replicas.get(next - 1);
        result.complete(answer);
      } else {
        fallback = answer;
        attempts++;
        tryNextReplica();
      }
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
          code = failure.code();
          reason = failure.getMessage();
          tryNextReplica();
        }
        default -> result.completeExceptionally(failure);
      }
    }
  }
}
