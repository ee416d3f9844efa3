package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where the shards are, for a node that has the catalog itself. */
public record MapDirectory(CatalogMap map) implements ShardClient.Directory {
  @Override
  public CompletableFuture<Placement> placement(int shard) {
    Entry placed = map.placementEntries().get(shard);
    return placed == null
        ? CompletableFuture.failedFuture(Code.UNAVAILABLE.because("shard " + shard + " is unknown"))
        : CompletableFuture.completedFuture(placed.getPlacement());
  }

  @Override
  public List<Placement> known() {
    return map.placements();
  }
}
