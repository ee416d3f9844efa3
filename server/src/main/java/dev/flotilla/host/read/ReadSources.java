package dev.flotilla.host.read;

import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import java.util.List;
import java.util.function.Consumer;

/** Finds what a host's reads may run on: its own object if it leads, and otherwise a copy. */
final class ReadSources {
  final ReadCopies copies;

  private final Loop loop;
  private final ShardClient shards;
  private final ReadHost host;

  ReadSources(Loop loop, ShardClient shards, ReadHost host, ReadCopies copies) {
    this.loop = loop;
    this.shards = shards;
    this.host = host;
    this.copies = copies;
  }

  /**
   * Calls {@code next} once the database's leader has been confirmed since this call, or has failed
   * to be. That may be at once. Use it on the node's loop.
   *
   * @param arrivals reads that have not been counted yet
   */
  void confirm(Route route, List<QueryCall> arrivals, Consumer<ReadSource> next) {
    loop.checkOwner();
    int era = shards.directory().era(route.getShard());
    for (QueryCall read : arrivals) {
      era = Math.max(era, read.era);
    }
    HotDatabases led = host.leaderHere(route.getShard(), era);
    if (led == null) {
      copies.confirm(route, arrivals, era, next);
    } else {
      Futures.on(
          loop,
          led.confirm(route, arrivals),
          object -> next.accept(object::view),
          _ -> next.accept(ReadSource.NONE));
    }
  }
}
