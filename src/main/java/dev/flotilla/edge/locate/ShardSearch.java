package dev.flotilla.edge.locate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.FindByName;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The last resort when routing cannot settle a name: asks every data shard's leader, since each
 * knows its own objects. It can find a database, but never proves that there is none.
 */
final class ShardSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** No search starts while this many calls are out, so a flood of bad names is not multiplied. */
  private static final int CALLS_IN_FLIGHT = 1_024;

  private final Reads reads;
  private int inFlight;

  ShardSearch(Reads reads) {
    this.reads = reads;
  }

  /** The first answer that names a database, or empty. It does not fail. */
  CompletableFuture<Optional<Route>> find(DatabaseName name) {
    if (inFlight >= CALLS_IN_FLIGHT) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Route>> found = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        reads.knownShards().stream()
            .filter(placement -> !Shards.isLedger(placement.getShard()))
            .map(placement -> ask(placement.getShard(), name))
            .map(call -> call.thenAccept(route -> found.complete(Optional.of(route))))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).whenComplete((_, _) -> found.complete(Optional.empty()));
    return found;
  }

  private CompletableFuture<Route> ask(int shard, DatabaseName name) {
    FindByName request =
        FindByName.newBuilder()
            .setShard(shard)
            .setAccount(name.account())
            .setName(name.name())
            .build();
    inFlight++;
    return reads
        .fromShardOnce(shard, ShardCalls.FIND_BY_NAME, request, TIMEOUT)
        .whenComplete((_, _) -> inFlight--)
        .thenApply(object -> object.getDatabase().getRoute());
  }
}
