package dev.flotilla.shard;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Calls the leaders of shards, which it finds by redirect among their members. It resends a request
 * only when the last attempt is known to have done nothing. Use it on the loop only.
 */
public final class ShardClient {
  /** How long a call looks for a leader. It covers an election, with a split vote or two. */
  private static final Duration SEARCH = Duration.ofSeconds(5);

  /** A member that took this long to turn a call away was leading, so the search starts anew. */
  private static final Duration HELD = Duration.ofSeconds(1);

  /** The pause between passes over a shard's members. */
  private static final Duration PAUSE = Duration.ofMillis(40);

  /** Says where shards are. */
  public interface Directory {
    /** Fails with {@code UNAVAILABLE} if the shard is not known, even after asking. */
    CompletableFuture<Placement> placement(int shard);

    /** Every shard that is known now, in order of number. */
    List<Placement> known();
  }

  private final NodeContext context;
  private final Caller caller;
  private final Directory directory;
  private final Map<Integer, String> leaders;

  /** By shard, the calls that have asked every member in vain. */
  private final Map<Integer, Deque<Call<?, ?>>> waiting;

  public ShardClient(NodeContext context, Directory directory) {
    this(context, context.network(), directory);
  }

  public ShardClient(NodeContext context, Caller caller, Directory directory) {
    this(context, caller, directory, new HashMap<>(), new HashMap<>());
  }

  private ShardClient(
      NodeContext context,
      Caller caller,
      Directory directory,
      Map<Integer, String> leaders,
      Map<Integer, Deque<Call<?, ?>>> waiting) {
    this.context = context;
    this.caller = caller;
    this.directory = directory;
    this.leaders = leaders;
    this.waiting = waiting;
  }

  public Directory directory() {
    return directory;
  }

  /** A client that shares what this one learns, and sends through {@code other}. */
  public ShardClient through(Caller other) {
    return new ShardClient(context, other, directory, leaders, waiting);
  }

  /**
   * Fails with the leader's own failure, with {@code UNAVAILABLE} if no leader took the request, or
   * with {@code OUTCOME_UNKNOWN} if one may have.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      int shard, Method<Q, A> method, Q request, Duration timeout) {
    return callAfresh(shard, method, _ -> request, timeout);
  }

  /** For a request that changes nothing. It asks a second time if the leader is lost meanwhile. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      int shard, Method<Q, A> method, Q request, Duration timeout) {
    return call(shard, method, request, timeout)
        .exceptionallyCompose(thrown ->
            Failure.of(thrown).code() == Code.OUTCOME_UNKNOWN
                ? call(shard, method, request, timeout)
                : CompletableFuture.failedFuture(thrown));
  }

  /** Makes the request anew for each member that it is sent to, from the time that is left. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> callAfresh(
      int shard, Method<Q, A> method, Function<Duration, Q> request, Duration timeout) {
    Call<Q, A> call = new Call<>(shard, method, request, timeout);
    call.start();
    return call.result;
  }

  private void await(Call<?, ?> call) {
    if (!waiting.containsKey(call.shard)) {
      scoutLater(call.shard);
    }
    waiting.computeIfAbsent(call.shard, _ -> new ArrayDeque<>()).add(call);
  }

  private void scoutLater(int shard) {
    context.loop().schedule(PAUSE, () -> scout(shard));
  }

  /**
   * One call at a time looks for the leader on behalf of the rest. If each did, an election under
   * load would cost more than the load, just when the members are busiest.
   */
  private void scout(int shard) {
    Deque<Call<?, ?>> calls = requireNonNull(waiting.get(shard));
    if (calls.isEmpty()) {
      waiting.remove(shard);
      return;
    }
    scoutLater(shard);
    Call<?, ?> scout = calls.remove();
    resume(shard, call -> call.isOutOfTime() || leaders.containsKey(shard));
    scout.resume();
  }

  private void onLeaderFound(int shard, String node) {
    if (!node.equals(leaders.put(shard, node))) {
      resume(shard, _ -> true);
    }
  }

  private void resume(int shard, Predicate<Call<?, ?>> which) {
    Deque<Call<?, ?>> calls = waiting.get(shard);
    if (calls != null) {
      List<Call<?, ?>> resumed = calls.stream().filter(which).toList();
      calls.removeAll(Set.copyOf(resumed));
      resumed.forEach(Call::resume);
    }
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final int shard;
    private final Method<Q, A> method;
    private final Function<Duration, Q> request;
    private final long deadlineNanos;
    private long searchStartNanos;
    private long sentNanos;
    private int membersTried;
    private boolean redirected;

    Call(int shard, Method<Q, A> method, Function<Duration, Q> request, Duration timeout) {
      this.shard = shard;
      this.method = method;
      this.request = request;
      this.searchStartNanos = context.loop().nanoTime();
      this.deadlineNanos = searchStartNanos + timeout.toNanos();
    }

    void start() {
      String leader = leaders.get(shard);
      if (leader == null) {
        tryNextMember();
      } else if (context.topology().isActive(leader)) {
        send(leader);
      } else {
        sendIfStillMember(leader);
      }
    }

    void resume() {
      membersTried = 0;
      redirected = false;
      if (isOutOfTime()) {
        giveUp();
      } else {
        start();
      }
    }

    boolean isOutOfTime() {
      long now = context.loop().nanoTime();
      return now - searchStartNanos >= SEARCH.toNanos() || deadlineNanos - now <= PAUSE.toNanos();
    }

    private void giveUp() {
      result.completeExceptionally(
          Code.UNAVAILABLE.because("shard " + shard + " has no leader within reach"));
    }

    /**
     * It may have been drained since it last answered, and a machine that is off is slow to fail.
     */
    private void sendIfStillMember(String leader) {
      withPlacement(placement -> {
        if (placement.getMembersList().contains(leader)) {
          send(leader);
        } else {
          leaders.remove(shard, leader);
          tryNextMember();
        }
      });
    }

    private void send(String node) {
      sentNanos = context.loop().nanoTime();
      Duration left = Duration.ofNanos(deadlineNanos - sentNanos);

      caller
          .call(node, method, request.apply(left), left)
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              onLeaderFound(shard, node);
              result.complete(answer);
            } else {
              onFailure(node, Failure.of(thrown));
            }
          });
    }

    private void onFailure(String node, Failure failure) {
      if (failure.code() != Code.NOT_LEADER && failure.code() != Code.UNREACHABLE) {
        if (failure.mayHaveApplied()) {
          leaders.remove(shard, node);
        } else if (failure.code().httpStatus() < 500) {
          onLeaderFound(shard, node);
        }
        result.completeExceptionally(failure);
        return;
      }
      leaders.remove(shard, node);
      String hint = failure.hint();
      long now = context.loop().nanoTime();
      if (failure.code() == Code.NOT_LEADER && now - sentNanos > HELD.toNanos()) {
        searchStartNanos = now;
      }
      if (isOutOfTime()) {
        giveUp();
      } else if (!redirected && !hint.equals(node) && context.topology().isInService(hint)) {
        // One redirect at a time, because during an election two members can name each other.
        redirected = true;
        send(hint);
      } else {
        tryNextMember();
      }
    }

    private void tryNextMember() {
      redirected = false;
      withPlacement(placement -> {
        if (membersTried < placement.getMembersCount()) {
          send(placement.getMembers(membersTried++));
        } else {
          await(this);
        }
      });
    }

    private void withPlacement(Consumer<Placement> next) {
      directory
          .placement(shard)
          .whenComplete((placement, thrown) -> {
            if (thrown == null) {
              next.accept(placement);
            } else {
              result.completeExceptionally(Failure.of(thrown));
            }
          });
    }
  }
}
