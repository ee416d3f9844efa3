package dev.flotilla.routing;

import com.google.common.collect.Iterables;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogSnapshot;
import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Entry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a shard that may have lost entries needs to know of the catalog. */
public final class ShardFeeds {
  private ShardFeeds() {}

  /**
   * The shard may once have committed any entry, confirmed or not, since it also has them from the
   * routing replicas. But an era has lost none after the one that {@code placed} it.
   */
  public static CompletableFuture<ShardFeed> read(
      NodeContext context, CatalogLog log, FeedQuery query, Entry placed) {
    long last = log.tallies().of(query.getShard()).getLast();
    CatalogSnapshot snapshot = log.snapshot();
    return context.offload(() -> {
      try (snapshot) {
        List<Entry> entries = snapshot.entriesOf(query.getShard());
        return ShardFeed.newBuilder()
            .addAllLive(Changes.liveRoutes(entries))
            .addAllEntries(Iterables.filter(entries, it -> it.getSequence() > query.getAfter()))
            .setLast(last)
            .setCommitted(query.getEra() == 0 ? last : placed.getSequence())
            .setWholeSinceEra(Shards.wholeSinceEra(placed.getPlacement()))
            .addAllLeaving(snapshot.leaving(entries))
            .build();
      }
    });
  }

  /**
   * A routing replica's answer to a new era's leader. The replica may be behind. But all that an
   * override can have lost comes before the entry that closed it, and a healing loses nothing.
   */
  static CompletableFuture<ShardFeed> ofReplica(
      NodeContext context, CatalogLog log, FeedQuery query) {
    Entry placed = log.map().placementEntries().get(query.getShard());
    if (placed == null
        || !log.isWhole()
        || !Shards.mayServe(placed.getPlacement(), query.getEra())
        || log.tallies().of(query.getShard()).getLast() < query.getAfter()) {
      throw Code.UNAVAILABLE.because("the replica does not know that this era may serve");
    }
    return read(context, log, query, placed);
  }
}
