package dev.flotilla.shard;

import com.google.common.base.Strings;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ClockReading;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.shard.Detour;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Calls the leaders of shards. See {@link LeaderSearch}. Use it on the loop only. */
public final class ShardClient {
  /** Says where shards are. */
  public interface Directory {
    /** Fails with {@code UNAVAILABLE} if the shard is not known, even after asking. */
    CompletableFuture<Placement> placement(int shard);

    /** Every shard that is known now, in order of number. */
    List<Placement> known();

    /**
     * The latest era that the catalog is known to have published for the shard, or 0. For any
     * thread.
     */
    default int era(int shard) {
      return known().stream()
          .filter(placement -> placement.getShard() == shard)
          .mapToInt(Placement::getEra)
          .findAny()
          .orElse(0);
    }

    /** Asks for the latest placements, where they would otherwise come within a second. */
    default CompletableFuture<Void> catchUp() {
      return CompletableFuture.completedFuture(null);
    }

    /** The last news of the sequencer and its clock, which comes with the places of shards. */
    default Optional<ClockReading> sequencer() {
      return Optional.empty();
    }

    default List<Integer> ledgerShards() {
      return known().stream().map(Placement::getShard).takeWhile(Shards::isLedger).toList();
    }
  }

  final NodeContext context;
  final Leaders leaders;
  private final Caller caller;
  private final Directory directory;

  public ShardClient(NodeContext context, Directory directory) {
    this(context, context.network(), directory);
  }

  public ShardClient(NodeContext context, Caller caller, Directory directory) {
    this.context = context;
    this.caller = caller;
    this.directory = directory;
    this.leaders = new Leaders(context.loop());
  }

  /** The member that last answered as the shard's leader, or empty. For any thread. */
  public String lastLeader(int shard) {
    return Strings.nullToEmpty(leaders.of(shard));
  }

  /** Like {@link #lastLeader}, of every shard. */
  public Set<String> lastLeaders() {
    return leaders.all();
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
    return call(shard, method, request, timeout, Duration.ZERO);
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      int shard, Method<Q, A> method, Q request, Duration timeout, Duration grace) {
    CompletableFuture<A> result = new CompletableFuture<>();
    long now = context.loop().nanoTime();
    new LeaderSearch(this, method) {
      @Override
      protected void send(String node, long leftNanos) {
        caller.call(node, method, request, grace.plusNanos(leftNanos)).whenComplete(this::onEnded);
      }

      @Override
      protected void sendByDetour(String follower, Detour.Builder detour, long leftNanos) {
        Detours.call(context, follower, detour.setRequest(request.toByteString()), leftNanos)
            .thenApply(answer -> Records.parse(method.answer(), answer))
            .whenComplete(this::onEnded);
      }

      private void onEnded(A answer, @Nullable Throwable thrown) {
        if (thrown == null) {
          onAnswered();
          result.complete(answer);
        } else {
          onFailed(Failure.of(thrown));
        }
      }

      @Override
      protected void giveUp(Failure failure) {
        result.completeExceptionally(failure);
      }
    }.start(shard, now, now + timeout.toNanos());
    return result;
  }

  /** For a request that changes nothing. It asks a second time if the leader is lost meanwhile. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      int shard, Method<Q, A> method, Q request, Duration timeout) {
    return read(shard, method, request, timeout, Duration.ZERO);
  }

  /** The same, but a member that has the request may take {@code grace} longer to answer. */
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      int shard, Method<Q, A> method, Q request, Duration timeout, Duration grace) {
    return call(shard, method, request, timeout, grace)
        .exceptionallyCompose(thrown ->
            Failure.of(thrown).code() == Code.OUTCOME_UNKNOWN
                ? call(shard, method, request, timeout, grace)
                : CompletableFuture.failedFuture(thrown));
  }
}
