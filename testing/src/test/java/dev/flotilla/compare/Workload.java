package dev.flotilla.compare;

import static java.util.stream.Collectors.joining;

import dev.flotilla.compare.Target.Database;
import dev.flotilla.compare.Target.Item;
import dev.flotilla.compare.Tenant.Query;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Reads and increments by key. Every answer is checked: a count is at least the highest that was
 * answered before the query was sent, and at most the number of increments sent before it came
 * back.
 */
final class Workload {
  private record Account(
      Tenant tenant, Database database, AtomicIntegerArray sent, AtomicIntegerArray seen) {}

  private final Target target;
  private final Account[] accounts;

  Workload(Target target, int databases) {
    this.target = target;
    this.accounts = new Account[databases];
  }

  /**
   * Creates, migrates and seeds a database, and gets its first answer. It takes the place of any
   * earlier one of its number.
   */
  CompletableFuture<?> create(Tenant tenant) {
    return target
        .create(tenant)
        .thenCompose(database -> {
          accounts[tenant.number()] =
              new Account(
                  tenant,
                  database,
                  new AtomicIntegerArray(tenant.rows()),
                  new AtomicIntegerArray(tenant.rows()));
          return query(tenant.number(), false);
        });
  }

  CompletableFuture<?> query(int number, boolean write) {
    Account account = accounts[number];
    return query(account, write, ThreadLocalRandom.current().nextInt(account.tenant().rows()));
  }

  /** With no query under way, each row must have its label, and count exactly its increments. */
  void checkEveryRow(int number) {
    Account account = accounts[number];
    int rows = account.tenant().rows();
    for (int first = 0; first < rows; first += Tenant.SURVEYED_ROWS) {
      int end = Math.min(rows, first + Tenant.SURVEYED_ROWS);
      String counts =
          IntStream.range(first, end)
              .mapToObj(id -> "" + account.sent().get(id))
              .collect(joining(","));
      if (!account
          .database()
          .query(Query.SURVEY, first)
          .join()
          .equals(new Item(end - first, counts))) {
        throw new IllegalStateException(
            "%s, rows %d to %d: a wrong answer".formatted(account.tenant().name(), first, end - 1));
      }
    }
  }

  private static CompletableFuture<?> query(Account account, boolean write, int id) {
    int least = account.seen().get(id) + (write ? 1 : 0);
    if (write) {
      account.sent().incrementAndGet(id);
    }
    return account
        .database()
        .query(write ? Query.WRITE : Query.READ, id)
        .thenAccept(item -> check(account, id, least, item));
  }

  private static void check(Account account, int id, int least, Item item) {
    if (item.count() < least
        || item.count() > account.sent().get(id)
        || !item.label().equals(account.tenant().label(id))) {
      throw new IllegalStateException(
          "%s, row %d: a wrong answer, %s".formatted(account.tenant().name(), id, item));
    }
    account.seen().accumulateAndGet(id, (int) item.count(), Math::max);
  }
}
