package dev.flotilla.edge.locate;

import static java.util.Objects.requireNonNull;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.routing.Candidates;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One call's hunt through a {@link Locator}'s sources. Each step gives the call's final outcome.
 */
final class Search<T> {
  /** This bounds the chase of a database that keeps moving. */
  private static final int MAX_ROUNDS = 4;

  /** In place of an id, for whichever database bears the name. */
  static final String ANY_ID = "";

  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(1);

  private final Locator locator;
  private final DatabaseName name;
  private final String id;
  private final Function<Route, CompletableFuture<T>> attempt;

  /** Why each route that was tried did not take the call, by its sequence number. */
  private final Map<Long, Failure> refusals = new LinkedHashMap<>();

  Search(
      Locator locator,
      DatabaseName name,
      String id,
      Function<Route, CompletableFuture<T>> attempt) {
    this.locator = locator;
    this.name = name;
    this.id = id;
    this.attempt = attempt;
  }

  CompletableFuture<T> afterCachedRoute(Route route, Failure failure) {
    return refused(route, failure, () -> fromRound(1));
  }

  CompletableFuture<T> fromMap() {
    return lookUp(locator.map, hints -> tryEach(untried(hints), () -> fromRound(1)));
  }

  /**
   * Only the first round may end early, or a name that is reused fast could be chased for ever. If
   * the database that a complete round names is not there, the name was free during this call.
   */
  private CompletableFuture<T> fromRound(int round) {
    return lookUp(
        round == 1 ? locator.rounds : locator.wholeRounds,
        candidates -> {
          List<Route> untried = untried(candidates);
          if (candidates.getComplete() && untried.isEmpty()) {
            return tryDestination(candidates, () -> Futures.refused(verdict(candidates)));
          }
          boolean again = !untried.isEmpty() && round < MAX_ROUNDS;
          return tryEach(
              untried,
              () -> {
                if (round > 1 && candidates.getComplete() && areGone(candidates)) {
                  return Futures.refused(notFound());
                }
                return again ? fromRound(round + 1) : tryDestination(candidates, this::fromShards);
              });
        });
  }

  private boolean areGone(Candidates all) {
    return all.getDatabasesList().stream()
        .allMatch(database -> {
          Failure refusal = requireNonNull(refusals.get(database.getRoute().getSequence()));
          return refusal.code() == Code.NOT_FOUND
              && !Forwarding.mayBeElsewhere(refusal)
              && !database.hasMovingTo();
        });
  }

  private CompletableFuture<T> fromShards() {
    return locator
        .shardSearch
        .find(name)
        .thenCompose(found -> tryEach(found.stream().toList(), () -> Futures.refused(unsettled())));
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
          return failure.code() == Code.OVERLOADED ? Futures.<T>refused(failure) : fromShards();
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
    Supplier<CompletableFuture<T>> next = () -> tryEach(hints.subList(1, hints.size()), otherwise);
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
              : Futures.refused(failure);
        });
  }

  private CompletableFuture<T> remembering(Route route, CompletableFuture<T> call) {
    return call.thenApply(answer -> {
      locator.remember(name, route);
      return answer;
    });
  }

  private boolean isWanted(Route route) {
    return id.equals(ANY_ID) || id.equals(route.getId());
  }

  /**
   * A hint may name a create that was never published. Its shard can only say that it has not heard
   * of it yet, so ask outright whether it holds the database now.
   */
  private CompletableFuture<T> tryHint(Route route) {
    return attempt
        .apply(route)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return Forwarding.isOutOfReach(failure)
              ? locator
                  .reads
                  .fromShardOnce(route.getShard(), ShardCalls.DESCRIBE, route, SETTLE_TIMEOUT)
                  .thenCompose(_ -> attempt.apply(route))
              : Futures.refused(failure);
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
      locator.forget(name, route);
    } else if (!Forwarding.isOutOfReach(failure)) {
      return Futures.refused(failure);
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
