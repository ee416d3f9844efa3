package dev.flotilla.edge.locate;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.routing.Candidates;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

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

  /** A round may end early with a new route. This bounds the chase when a name changes fast. */
  private static final int MAX_ROUNDS = 4;

  private static final String ANY_ID = "";

  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(1);

  /** Only routes whose create is known to be committed. */
  private final Cache<DatabaseName, Route> routes =
      Caffeine.newBuilder().maximumSize(CACHED_ROUTES).executor(Runnable::run).build();

  private final Reads reads;
  private final Lookups map;
  private final Lookups rounds;
  private final ShardSearch shardSearch;
  private final Counter misses;

  public Locator(NodeContext context, Reads reads) {
    this.reads = reads;
    this.map = new Lookups(context, reads, false);
    this.rounds = new Lookups(context, reads, true);
    this.shardSearch = new ShardSearch(reads);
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
      return new Search<>(name, ANY_ID, attempt).fromMap();
    }
    return attempt
        .apply(cached)
        .exceptionallyCompose(thrown ->
            new Search<>(name, ANY_ID, attempt).afterCachedRoute(cached, Failure.of(thrown)));
  }

  /**
   * Takes a call to one database, which was at {@code known} once. If it has moved, the catalog
   * says where it is now, so the number of moves makes no difference.
   */
  public <T> CompletableFuture<T> call(
      DatabaseName name, Route known, Function<Route, CompletableFuture<T>> attempt) {
    Route cached = routes.getIfPresent(name);
    Route route =
        cached != null
                && cached.getSequence() > known.getSequence()
                && cached.getId().equals(known.getId())
            ? cached
            : known;
    return attempt
        .apply(route)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return Forwarding.mayBeElsewhere(failure)
              ? new Search<>(name, known.getId(), attempt).afterCachedRoute(route, failure)
              : failedFuture(failure);
        });
  }

  /** Notes a database whose create has been acknowledged. */
  public void remember(DatabaseName name, Route route) {
    routes.put(name, route);
  }

  public void forget(DatabaseName name, Route route) {
    routes.asMap().remove(name, route);
  }

  /** Whether the name is known to have passed to a database that was made after {@code route}. */
  public boolean knowsLater(DatabaseName name, Route route) {
    Route cached = routes.getIfPresent(name);
    return cached != null
        && cached.getSequence() > route.getSequence()
        && !cached.getId().equals(route.getId());
  }

  /** One call's hunt. Each step gives the call's final outcome. */
  private final class Search<T> {
    private final DatabaseName name;
    private final String id;
    private final Function<Route, CompletableFuture<T>> attempt;

    /** Why each route that was tried did not take the call, by its sequence number. */
    private final Map<Long, Failure> refusals = new LinkedHashMap<>();

    Search(DatabaseName name, String id, Function<Route, CompletableFuture<T>> attempt) {
      this.name = name;
      this.id = id;
      this.attempt = attempt;
    }

    CompletableFuture<T> afterCachedRoute(Route route, Failure failure) {
      return refused(route, failure, () -> fromRound(1));
    }

    CompletableFuture<T> fromMap() {
      return lookUp(map, hints -> tryEach(untried(hints), () -> fromRound(1)));
    }

    private CompletableFuture<T> fromRound(int round) {
      return lookUp(
          rounds,
          candidates -> {
            List<Route> untried = untried(candidates);
            if (candidates.getComplete() && untried.isEmpty()) {
              return tryDestination(candidates, () -> failedFuture(verdict(candidates)));
            }
            boolean again = !untried.isEmpty() && round < MAX_ROUNDS;
            return tryEach(
                untried,
                () -> again ? fromRound(round + 1) : tryDestination(candidates, this::fromShards));
          });
    }

    private CompletableFuture<T> fromShards() {
      return shardSearch
          .find(name)
          .thenCompose(found -> tryEach(found.stream().toList(), () -> failedFuture(unsettled())));
    }

    private CompletableFuture<T> lookUp(
        Lookups source, Function<Candidates, CompletableFuture<T>> next) {
      return source
          .find(name, refusals.keySet())
          .handle((candidates, thrown) -> {
            if (thrown == null) {
              return next.apply(candidates);
            }
            Failure failure = Failure.of(thrown);
            return failure.code() == Code.OVERLOADED
                ? CompletableFuture.<T>failedFuture(failure)
                : fromShards();
          })
          .thenCompose(outcome -> outcome);
    }

    /** Newest first, since a name passes on only once its earlier database is gone. */
    private List<Route> untried(Candidates candidates) {
      return candidates.getDatabasesList().reversed().stream()
          .map(Database::getRoute)
          .filter(route -> !refusals.containsKey(route.getSequence()))
          .toList();
    }

    private CompletableFuture<T> tryEach(
        List<Route> hints, Supplier<CompletableFuture<T>> otherwise) {
      if (hints.isEmpty()) {
        return otherwise.get();
      }
      Route route = hints.getFirst();
      Supplier<CompletableFuture<T>> next =
          () -> tryEach(hints.subList(1, hints.size()), otherwise);
      if (!isWanted(route)) {
        refusals.put(route.getSequence(), notFound());
        return next.get();
      }
      return remembering(route, tryHint(route))
          .exceptionallyCompose(thrown -> refused(route, Failure.of(thrown), next));
    }

    /**
     * A move may have cut over without the catalog's knowing, and its source gone silent since. The
     * target may not have heard of the move at all, so its denial counts for nothing.
     */
    private CompletableFuture<T> tryDestination(
        Candidates candidates, Supplier<CompletableFuture<T>> otherwise) {
      Route destination =
          candidates.getDatabasesList().stream()
              .filter(Database::hasMovingTo)
              .map(Database::getMovingTo)
              .filter(route -> isWanted(route) && !refusals.containsKey(route.getSequence()))
              .findFirst()
              .orElse(null);
      if (destination == null) {
        return otherwise.get();
      }
      return remembering(destination, attempt.apply(destination))
          .exceptionallyCompose(thrown -> {
            Failure failure = Failure.of(thrown);
            return failure.code() == Code.NOT_FOUND || Forwarding.mayBeElsewhere(failure)
                ? otherwise.get()
                : failedFuture(failure);
          });
    }

    private CompletableFuture<T> remembering(Route route, CompletableFuture<T> call) {
      return call.thenApply(answer -> {
        remember(name, route);
        return answer;
      });
    }

    private boolean isWanted(Route route) {
      return id.equals(ANY_ID) || id.equals(route.getId());
    }

    /**
     * A hint may name a create that was never published. Its shard can only say that it has not
     * heard of it yet, so ask outright whether it holds the database now.
     */
    private CompletableFuture<T> tryHint(Route route) {
      return attempt
          .apply(route)
          .exceptionallyCompose(thrown -> {
            Failure failure = Failure.of(thrown);
            return failure.code() == Code.UNAVAILABLE
                ? reads
                    .fromShardOnce(route.getShard(), ShardCalls.DESCRIBE, route, SETTLE_TIMEOUT)
                    .thenCompose(_ -> attempt.apply(route))
                : failedFuture(failure);
          });
    }

    private CompletableFuture<T> refused(
        Route route, Failure failure, Supplier<CompletableFuture<T>> next) {
      if (failure.code() == Code.MOVED) {
        Route onward = Forwarding.follow(route, failure);
        return tryEach(
            List.of(onward),
            () -> refused(route, requireNonNull(refusals.get(onward.getSequence())), next));
      }
      if (failure.code() == Code.NOT_FOUND) {
        forget(name, route);
      } else if (failure.code() != Code.UNAVAILABLE) {
        return failedFuture(failure);
      }
      refusals.put(route.getSequence(), failure);
      return next.get();
    }

    /** The outcome once every database that may bear the name has refused. */
    private Failure verdict(Candidates all) {
      return all.getDatabasesList().stream()
          .map(database -> requireNonNull(refusals.get(database.getRoute().getSequence())))
          .filter(refusal -> refusal.code() != Code.NOT_FOUND)
          .findFirst()
          .orElseGet(this::notFound);
    }

    private Failure notFound() {
      return Code.NOT_FOUND.because("there is no database named " + name.name());
    }

    private Failure unsettled() {
      return refusals.values().stream()
          .filter(refusal -> refusal.code() != Code.NOT_FOUND)
          .findFirst()
          .orElseGet(() ->
              Code.UNAVAILABLE.because(
                  "too few sites are in reach to tell whether there is a database named "
                      + name.name()));
    }
  }
}
