package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.Changes;
import dev.flotilla.catalog.Hints;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.routing.Candidates;
import dev.flotilla.wire.routing.Located;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.routing.Name;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the databases that may bear a name. */
final class NameLookups {
  /** A look-up that ends with its round, or sooner once each of its names has something new. */
  private record Waiter(Lookup lookup, Set<Name> missing, CompletableFuture<Located> answer) {
    @Nullable Void fail(Throwable thrown) {
      answer.completeExceptionally(thrown);
      return null;
    }
  }

  private final Loop loop;
  private final CatalogMap map;
  private final Hints hints;
  private final CatchUpRounds rounds;
  private final ShardRounds shardRounds;
  private final ListMultimap<Name, Waiter> waiters = ArrayListMultimap.create();

  NameLookups(
      Loop loop, CatalogMap map, Hints hints, CatchUpRounds rounds, ShardRounds shardRounds) {
    this.hints = hints;
    this.shardRounds = shardRounds;
    this.loop = loop;
    this.map = map;
    this.rounds = rounds;
  }

  CompletableFuture<Located> lookup(Lookup lookup) {
    return map.fetchDatabases(lookup.getNamesList()).thenCompose(_ -> lookUpNow(lookup));
  }

  private CompletableFuture<Located> lookUpNow(Lookup lookup) {
    if (lookup.getWholeRound()) {
      return rounds.join().thenApply(complete -> locate(lookup, complete));
    }
    Located now = locate(lookup, false);
    Set<Name> missing = lookup.getAfterRound() ? withNothingNew(lookup, now) : Set.of();
    if (missing.isEmpty()) {
      return completedFuture(now);
    }
    Waiter waiter = new Waiter(lookup, missing, new CompletableFuture<>());
    missing.forEach(name -> waiters.put(name, waiter));
    rounds
        .join()
        .thenCompose(complete ->
            waiter.answer().isDone() ? completedFuture(complete) : shardRounds.after(complete))
        .thenAccept(complete -> answer(waiter, complete))
        .exceptionally(waiter::fail);
    return waiter.answer();
  }

  /** Call it for each entry that joins the log or the hints. */
  void onEntry(Entry entry) {
    if (waiters.isEmpty() || !entry.hasDatabaseCreated()) {
      return;
    }
    Database database = entry.getDatabaseCreated();
    Name name =
        Name.newBuilder().setAccount(database.getAccount()).setName(database.getName()).build();
    for (Waiter waiter : waiters.removeAll(name)) {
      waiter.missing().remove(name);
      if (waiter.missing().isEmpty()) {
        loop.execute(() -> answerIfAllNew(waiter));
      }
    }
  }

  private void answerIfAllNew(Waiter waiter) {
    Located now = locate(waiter.lookup(), false);
    if (withNothingNew(waiter.lookup(), now).isEmpty()) {
      waiter.answer().complete(now);
    }
  }

  private void answer(Waiter waiter, boolean complete) {
    waiter.missing().forEach(name -> waiters.remove(name, waiter));
    if (!waiter.answer().isDone()) {
      waiter.answer().complete(locate(waiter.lookup(), complete));
    }
  }

  private static Set<Name> withNothingNew(Lookup lookup, Located located) {
    Set<Long> known = new HashSet<>(lookup.getKnownList());
    Set<Name> names = new HashSet<>();
    for (int i = 0; i < lookup.getNamesCount(); i++) {
      if (located.getAnswers(i).getDatabasesList().stream()
          .allMatch(database -> known.contains(database.getRoute().getSequence()))) {
        names.add(lookup.getNames(i));
      }
    }
    return names;
  }

  private Located locate(Lookup lookup, boolean complete) {
    Located.Builder located = Located.newBuilder();
    for (Name name : lookup.getNamesList()) {
      Candidates.Builder candidates = Candidates.newBuilder().setComplete(complete);
      Entry latest = map.database(name.getAccount(), name.getName());
      if (latest != null && Changes.isLiveDatabase(latest)) {
        // A name is reused only after its shard has committed the delete, so older ones are gone.
        candidates.addDatabases(Changes.database(latest));
      } else if (latest != null && latest.getSequence() > map.delivered()) {
        // The object may still answer, and it must not do so after a 404.
        candidates.addDatabases(latest.getDatabaseDeleted()).setFirstIsDeleted(true);
      }
      Entry hint = complete ? latest : hints.database(latest, name.getAccount(), name.getName());
      if (hint != null && !hint.equals(latest)) {
        candidates.addDatabases(hint.getDatabaseCreated());
      }
      located.addAnswers(candidates);
    }
    return located.build();
  }
}
