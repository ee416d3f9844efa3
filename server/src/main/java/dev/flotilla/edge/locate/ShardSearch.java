package dev.flotilla.edge.locate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.Shards;
import dev.flotilla.limits.TokenBucket;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.FindByName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The last resort when routing cannot settle a name: asks every data shard's leader, since each
 * knows its own objects. It can find a database, but never proves that there is none.
 */
final class ShardSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * An edge makes a thousand of these calls a second, after a first thousand at once. So a flood of
   * bad names is not multiplied, however many shards and edges there are.
   */
  private static final int CALLS_PER_SECOND = 1_000;

  private static final Duration BURST = Duration.ofSeconds(1);

  private final Loop loop;
  private final Reads reads;
  private final TokenBucket allowance;

  ShardSearch(Loop loop, Reads reads) {
    this.loop = loop;
    this.reads = reads;
    this.allowance = new TokenBucket(CALLS_PER_SECOND, BURST, loop.nanoTime());
  }

  /** The first answer that names a database, or empty. It does not fail. */
  CompletableFuture<Optional<Route>> find(DatabaseName name) {
    if (allowance.debtNanos(loop.nanoTime()) > 0) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Route>> found = new CompletableFuture<>();
    List<CompletableFuture<Void>> calls =
        reads.knownShards().stream()
            .filter(placement -> !Shards.isLedger(placement.getShard()))
            .map(placement -> ask(placement.getShard(), name))
            .map(call -> call.thenAccept(route -> found.complete(Optional.of(route))))
            .toList();
    Futures.all(calls).whenComplete((_, _) -> found.complete(Optional.empty()));
    return found;
  }

  private CompletableFuture<Route> ask(int shard, DatabaseName name) {
    FindByName request =
        FindByName.newBuilder()
            .setShard(shard)
            .setAccount(name.account())
            .setName(name.name())
            .build();
    allowance.take(1, loop.nanoTime());
    return reads
        .fromShardOnce(shard, ShardCalls.FIND_BY_NAME, request, TIMEOUT)
        .thenApply(object -> object.getDatabase().getRoute());
  }
}
