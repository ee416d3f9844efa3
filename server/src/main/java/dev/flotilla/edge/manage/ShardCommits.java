package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.shard.AwaitEntry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until a shard has committed an entry that the sequencer has published. The shard is usually
 * at this edge's site, so asking it saves the way to the centre and back.
 */
final class ShardCommits {
  /** After this long the leader is taken to be lost, and another member is asked. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  private final Loop loop;
  private final ShardClient shards;

  ShardCommits(Loop loop, ShardClient shards) {
    this.loop = loop;
    this.shards = shards;
  }

  /** The entry will take effect in any case, so the only failure is {@code OUTCOME_UNKNOWN}. */
  CompletableFuture<Void> await(int shard, long sequence, Deadline deadline) {
    return Futures.within(
        loop, deadline.untilLastReply(), ask(shard, sequence, deadline), () -> notConfirmed(shard));
  }

  private CompletableFuture<Void> ask(int shard, long sequence, Deadline deadline) {
    if (deadline.untilLastReply().isZero()) {
      return CompletableFuture.failedFuture(notConfirmed(shard));
    }
    AwaitEntry request =
        AwaitEntry.newBuilder()
            .setShard(shard)
            .setSequence(sequence)
            .setEra(shards.directory().era(shard))
            .build();
    Duration timeout = Comparators.min(TIMEOUT, deadline.untilLastReply());
    return shards
        .call(shard, ShardCalls.AWAIT_ENTRY, request, timeout)
        .handle((_, thrown) -> {
          if (thrown != null && Forwarding.isLost(Failure.of(thrown))) {
            throw Code.OUTCOME_UNKNOWN.because(
                "the database was created, but its shard has lost it; delete it and create it"
                    + " again");
          }
          return thrown == null;
        })
        .thenCompose(committed ->
            committed
                ? completedFuture(null)
                : Futures.delay(loop, RETRY_PAUSE)
                    .thenCompose(_ -> ask(shard, sequence, deadline)));
  }

  private static Failure notConfirmed(int shard) {
    return Code.OUTCOME_UNKNOWN.because("the change was not confirmed in time by shard " + shard);
  }
}
