package dev.flotilla.routing;

import com.google.common.collect.Iterables;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogSnapshot;
import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Fence;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a shard that may have lost entries needs to know of the catalog. */
public final class ShardFeeds {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(3);

  private ShardFeeds() {}

  /**
   * The shard may once have committed any entry, confirmed or not, since it also has them from the
   * routing replicas. But an era has lost none after the one that {@code placed} it.
   */
  public static CompletableFuture<ShardFeed> read(
      NodeContext context, CatalogLog log, FeedQuery query, Entry placed) {
    long last = log.tallies().last(query.getShard());
    CatalogSnapshot snapshot = log.snapshot();
    return context.offload(() -> {
      try (snapshot) {
        List<Entry> entries = snapshot.entriesOf(query.getShard());
        ShardFeed.Builder feed = ShardFeed.newBuilder();
        if (placed.getPlacement().hasIntactSinceEra()) {
          feed.setIntactSinceEra(placed.getPlacement().getIntactSinceEra());
        }
        return feed.addAllLive(Changes.liveRoutes(entries))
            .addAllEntries(Iterables.filter(entries, it -> it.getSequence() > query.getAfter()))
            .setLast(last)
            .setCommitted(query.getEra() == 0 ? last : placed.getSequence())
            .setWholeSinceEra(Shards.lastServedLossEra(placed.getPlacement()))
            .addAllLeaving(snapshot.leaving(entries))
            .build();
      }
    });
  }

  /**
   * A routing replica's answer to a new era's leader. The replica may be behind. But all that an
   * override can have lost comes before the entry that named its heir, or else that closed it.
   */
  static CompletableFuture<ShardFeed> ofReplica(
      NodeContext context, CatalogLog log, FeedQuery query) {
    Entry placed = log.map().placementEntries().get(query.getShard());
    if (placed == null
        || !log.isWhole()
        || !Shards.mayServe(placed.getPlacement(), query.getEra())
        || log.tallies().last(query.getShard()) < query.getAfter()) {
      throw Code.UNAVAILABLE.because("the replica does not know that this era may serve");
    }
    Placement shard = placed.getPlacement();
    return shard.hasPending() && !shard.getPending().getHeals()
        ? checkConsentIsSpent(context, shard).thenCompose(_ -> read(context, log, query, placed))
        : read(context, log, query, placed);
  }

  /**
   * No sequencer knows that this era is about to serve, and one may yet start the override over. It
   * must then see that the operator's consent is spent, whichever of the disks are left. A fence
   * tells what is on the disk.
   */
  private static CompletableFuture<Void> checkConsentIsSpent(NodeContext context, Placement shard) {
    Fence fence = Fence.newBuilder().setShard(shard.getShard()).setEra(shard.getEra()).build();
    List<String> counted = shard.getPending().getCountedOnList();
    return Futures.gather(
            counted, node -> context.network().call(node, ReplicaCalls.FENCE, fence, SYNC_TIMEOUT))
        .thenAccept(copies -> {
          if (copies.size() < counted.size()
              || !copies.values().stream()
                  .map(Copy::getLast)
                  .allMatch(it ->
                      Positions.eraOf(it) == shard.getEra() && Positions.isLeadersEntry(it))) {
            throw Code.UNAVAILABLE.because("not every member has an entry of this era yet");
          }
        });
  }
}
