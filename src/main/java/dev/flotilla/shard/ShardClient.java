package dev.flotilla.shard;

import dev.flotilla.transport.Caller;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the leaders of shards, which it finds by redirect among their members. It resends a request
 * only when the last attempt is known to have done nothing. Use it on the loop only.
 */
public final class ShardClient {
  /** How long a call looks for a leader. It covers an election, with a split vote or two. */
  private static final Duration SEARCH = Duration.ofSeconds(5);

  /** The pause after each pass over the members. */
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
  private final Map<Integer, String> leaders = new HashMap<>();

  public ShardClient(NodeContext context, Directory directory) {
    this(context, context.network(), directory);
  }

  public ShardClient(NodeContext context, Caller caller, Directory directory) {
    this.context = context;
    this.caller = caller;
    this.directory = directory;
  }

  public Directory directory() {
    return directory;
  }

  /**
   * Fails with the leader's own failure, with {@code UNAVAILABLE} if no leader took the request, or
   * with {@code OUTCOME_UNKNOWN} if one may have.
   */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      int shard, Method<Q, A> method, Q request, Duration timeout) {
    Call<Q, A> call = new Call<>(shard, method, request, timeout);
    String leader = leaders.get(shard);
    if (leader != null) {
      call.send(leader);
    } else {
      call.tryNextMember();
    }
    return call.result;
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final int shard;
    private final Method<Q, A> method;
    private final Q request;
    private final long searchEndNanos;
    private final long deadlineNanos;
    private int membersTried;
    private boolean redirected;

    Call(int shard, Method<Q, A> method, Q request, Duration timeout) {
      this.shard = shard;
      this.method = method;
      this.request = request;
      long now = context.loop().nanoTime();
      this.deadlineNanos = now + timeout.toNanos();
      this.searchEndNanos = now + Math.min(SEARCH.toNanos(), timeout.minus(PAUSE).toNanos());
    }

    void send(String node) {
      Duration left = Duration.ofNanos(deadlineNanos - context.loop().nanoTime());
      caller.call(node, method, request, left)
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              leaders.put(shard, node);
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
        }
        result.completeExceptionally(failure);
        return;
      }
      leaders.remove(shard, node);
      if (context.loop().nanoTime() - searchEndNanos >= 0) {
        result.completeExceptionally(
            Code.UNAVAILABLE.because("shard " + shard + " has no leader within reach"));
      } else if (!redirected && !failure.hint().isEmpty() && !failure.hint().equals(node)) {
        // One redirect at a time, because during an election two members can name each other.
        redirected = true;
        send(failure.hint());
      } else {
        tryNextMember();
      }
    }

    void tryNextMember() {
      redirected = false;
      directory
          .placement(shard)
          .whenComplete((placement, thrown) -> {
            if (thrown != null) {
              result.completeExceptionally(Failure.of(thrown));
              return;
            }
            int position = membersTried++ % placement.getMembersCount();
            String member = placement.getMembers(position);
            if (position == 0 && membersTried > 1) {
              context.loop().schedule(PAUSE, () -> send(leaders.getOrDefault(shard, member)));
            } else {
              send(member);
            }
          });
    }
  }
}
