package dev.flotilla.control.commands;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Has a database's read regions stop serving before its delete or change is ordered. Its shard does
 * that in any case, but would then keep all later entries waiting for a silent region's leases.
 */
final class OutpostClosing {

  /** This timeout outlasts the leases. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ShardClient shards;

  OutpostClosing(ShardClient shards) {
    this.shards = shards;
  }

  boolean isDueFor(Database database) {
    return database.getConfiguration().hasReadRegions();
  }

  /** The future never fails, since no answer depends on it. */
  CompletableFuture<Void> close(Database database) {
    return shards
        .call(
            database.getRoute().getShard(), ShardCalls.CLOSE_OUTPOSTS, database.getRoute(), TIMEOUT)
        .handle((_, _) -> null);
  }
}
