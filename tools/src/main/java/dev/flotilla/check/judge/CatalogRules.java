package dev.flotilla.check.judge;

import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.RecordedCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which objects exist, and under which names. */
final class CatalogRules {
  /** A reply which says that a database exists. The id is empty if it does not say which. */
  private record Sighting(RecordedCall exchange, Name name, String id) {}

  private CatalogRules() {}

  static void oneObject(Evidence evidence, JudgeVerdict verdict) {
    NameGenerations lives = evidence.lives();
    for (Life life : lives.all()) {
      long winners =
          life.creates().stream()
              .filter(create -> create.exchange().ok())
              .map(Create::key)
              .distinct()
              .count();
      verdict.expect(winners <= 1, "rival creates of %s both won: %s", life, life.creates());
      for (String id : life.ids()) {
        verdict.expect(life.equals(lives.withId(id)), "%s has an earlier database's id", life);
      }
    }
    for (Transaction transaction : evidence.all(Transaction.class)) {
      for (RecordedCall exchange : transaction.exchanges()) {
        if (exchange.ok()) {
          verdict.expect(
              exchange.answeredBy().equals(transaction.id()),
              "the object '%s' answered %s",
              exchange.answeredBy(),
              transaction);
        }
      }
    }
    for (Lookup lookup : evidence.all(Lookup.class)) {
      if (lookup.exchange().ok() && !lookup.id().isEmpty()) {
        wasCreated(lives, new Sighting(lookup.exchange(), lookup.name(), lookup.id()), verdict);
      }
    }
  }

  private static void wasCreated(NameGenerations lives, Sighting sighting, JudgeVerdict verdict) {
    verdict.expect(
        lives.named(sighting.name()).stream()
            .filter(life -> life.earliestBirth() <= sighting.exchange().end())
            .anyMatch(life -> life.doubtful() || life.ids().contains(sighting.id())),
        "no create explains %s",
        sighting);
  }

  static void deletedStaysDeleted(Evidence evidence, JudgeVerdict verdict) {
    List<Sighting> sightings = new ArrayList<>();
    for (Transaction transaction : evidence.all(Transaction.class)) {
      for (RecordedCall exchange : transaction.exchanges()) {
        sightings.add(new Sighting(exchange, transaction.name(), transaction.id()));
      }
    }
    for (Lookup lookup : evidence.all(Lookup.class)) {
      sightings.add(new Sighting(lookup.exchange(), lookup.name(), lookup.id()));
    }
    for (Sighting sighting : sightings) {
      if (isGone(evidence.lives(), sighting)) {
        verdict.expect(!sighting.exchange().ok(), "success after the delete: %s", sighting);
      }
    }
    for (Create create : evidence.all(Create.class)) {
      if (create.exchange().conflict()) {
        verdict.expect(
            !isGone(evidence.lives(), new Sighting(create.exchange(), create.name(), "")),
            "409, though the name was free: %s",
            create);
      }
    }
  }

  private static boolean isGone(NameGenerations lives, Sighting sighting) {
    Life life = lives.withId(sighting.id());
    return life != null
        ? life.surelyDeadBefore(sighting.exchange())
        : lives.named(sighting.name()).stream()
            .noneMatch(each -> each.maybeAliveDuring(sighting.exchange()));
  }

  static void lists(Evidence evidence, JudgeVerdict verdict) {
    NameGenerations lives = evidence.lives();
    Deque<Life> unborn =
        new ArrayDeque<>(
            lives.all().stream().sorted(Comparator.comparingLong(Life::latestBirth)).toList());
    List<Life> living = new ArrayList<>();
    for (Listing listing : evidence.all(Listing.class)) {
      RecordedCall exchange = listing.exchange();
      if (!exchange.ok()) {
        continue;
      }
      while (!unborn.isEmpty() && unborn.getFirst().latestBirth() < exchange.start()) {
        living.add(unborn.removeFirst());
      }
      living.removeIf(life -> life.earliestDeath() < exchange.start());
      for (Life life : living) {
        if (life.name().account().equals(listing.account())
            && life.surelyAliveThroughout(exchange)
            && listing.covers(life.name().database())) {
          verdict.expect(
              listing.ids().containsKey(life.name().database()),
              "%s is missing from the list of %s",
              life,
              exchange);
        }
      }
      listing
          .ids()
          .forEach((database, id) -> {
            Sighting entry = new Sighting(exchange, new Name(listing.account(), database), id);
            wasCreated(lives, entry, verdict);
            verdict.expect(listing.covers(database), "listed out of order: %s", entry);
            verdict.expect(!isGone(lives, entry), "listed after its delete: %s", entry);
          });
    }
  }

  /**
   * A key that took effect gives its first answer ever after. One that hits a later database of the
   * same name shows as a false 404.
   */
  static void idempotency(Evidence evidence, JudgeVerdict verdict) {
    for (Life life : evidence.lives().all()) {
      Map<String, Create> created = new HashMap<>();
      for (Create create : life.creates()) {
        Create first = created.get(create.key());
        if (first != null && !create.exchange().inconclusive()) {
          verdict.expect(create.id().equals(first.id()), "%s repeats %s", create, first);
        } else if (create.exchange().ok()) {
          created.put(create.key(), create);
        } else if (create.exchange().conflict()) {
          List<RecordedCall> rivals =
              life.creates().stream()
                  .filter(other -> !other.key().equals(create.key()))
                  .map(Create::exchange)
                  .toList();
          verdict.expect(
              Life.firstEffect(rivals.stream()) <= create.exchange().end(),
              "409, though no other key can have taken the name: %s",
              create);
        }
      }
      Map<String, Delete> deleted = new HashMap<>();
      for (Delete delete : life.deletes()) {
        Delete first = deleted.get(delete.key());
        if (first != null && !delete.exchange().inconclusive()) {
          verdict.expect(delete.exchange().ok(), "%s repeats %s", delete, first);
        } else if (delete.exchange().ok()) {
          deleted.put(delete.key(), delete);
        }
      }
      verdict.expect(deleted.size() <= 1, "rival deletes of %s both won: %s", life, deleted);
    }
  }
}
