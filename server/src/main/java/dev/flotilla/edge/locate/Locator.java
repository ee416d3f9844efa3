package dev.flotilla.edge.locate;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Takes a call to the database that bears a name. Use it on the loop only.
 *
 * <p>It tries ever dearer sources of routes until an object takes the call: the cache, a routing
 * replica's map, catch-up rounds, and at last the shards' leaders. It says {@code NOT_FOUND} only
 * when a round has listed every database that may bear the name and each one's object has denied it
 * before that round began, since a database may move at any time. Absence is never cached.
 */
public final class Locator {
  private static final int CACHED_ROUTES = 200_000;

  /** With the longest names. */
  public static final long MAX_CACHED_BYTES = CACHED_ROUTES * 320L;

  /** Only routes whose create is known to be committed. */
  private final Cache<DatabaseName, Route> routes = Caches.bounded(CACHED_ROUTES).build();

  final Reads reads;
  final Lookups map;
  final Lookups rounds;
  final Lookups wholeRounds;
  final ShardSearch shardSearch;
  private final Counter misses;

  public Locator(NodeContext context, Reads reads) {
    this.reads = reads;
    this.map = new Lookups(context, reads, Lookups.Kind.MAP);
    this.rounds = new Lookups(context, reads, Lookups.Kind.ROUND);
    this.wholeRounds = new Lookups(context, reads, Lookups.Kind.WHOLE_ROUND);
    this.shardSearch = new ShardSearch(context.loop(), reads);
    this.misses = context.metrics().counter("flotilla.edge.route.misses");
  }

  /**
   * Gives {@code attempt} one route after another, for as long as it fails with {@code NOT_FOUND}
   * or {@code UNAVAILABLE}. Both promise that it did nothing.
   */
  public <T> CompletableFuture<T> call(
      DatabaseName name, Function<Route, CompletableFuture<T>> attempt) {
    Route cached = routes.getIfPresent(name);
    if (cached == null) {
      misses.increment();
      return new Search<>(this, name, Search.ANY_ID, attempt).fromMap();
    }
    return attempt
        .apply(cached)
        .exceptionallyCompose(thrown ->
            new Search<>(this, name, Search.ANY_ID, attempt)
                .afterCachedRoute(cached, Failure.of(thrown)));
  }

  /**
   * Takes a call to one database, which was at {@code known} once. If it has moved, the catalog
   * says where it is now, so the number of moves makes no difference.
   */
  public <T> CompletableFuture<T> call(
      DatabaseName name, Route known, Function<Route, CompletableFuture<T>> attempt) {
    Route route = latest(name, known);
    return attempt
        .apply(route)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return Forwarding.mayBeElsewhere(failure)
              ? new Search<>(this, name, known.getId(), attempt).afterCachedRoute(route, failure)
              : Futures.refused(failure);
        });
  }

  /** Where a database that was at {@code known} has last been seen. Any thread may ask. */
  public Route latest(DatabaseName name, Route known) {
    Route cached = routes.getIfPresent(name);
    return cached != null
            && cached.getSequence() > known.getSequence()
            && cached.getId().equals(known.getId())
        ? cached
        : known;
  }

  /** Notes a database whose create has been acknowledged. */
  public void remember(DatabaseName name, Route route) {
    routes.put(name, route);
  }

  public void forget(DatabaseName name, Route route) {
    routes.asMap().remove(name, route);
  }

  public void forgetAll() {
    routes.invalidateAll();
  }

  /** Whether the name is known to have passed to a database that was made after {@code route}. */
  public boolean knowsLater(DatabaseName name, Route route) {
    Route cached = routes.getIfPresent(name);
    return cached != null
        && cached.getSequence() > route.getSequence()
        && !cached.getId().equals(route.getId());
  }
}
