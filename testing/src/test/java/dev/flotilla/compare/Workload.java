package dev.flotilla.compare;

import dev.flotilla.compare.Target.Database;
import dev.flotilla.compare.Target.Item;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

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

  /**
   * With no query under way, each of a database's first 50 rows must count exactly its increments.
   */
  void checkEveryRow(int number) {
    for (int id = 0; id < Tenant.ROWS; id++) {
      accounts[number].seen().set(id, accounts[number].sent().get(id));
      query(accounts[number], false, id).join();
    }
  }

  private static CompletableFuture<?> query(Account account, boolean write, int id) {
    int least = account.seen().get(id) + (write ? 1 : 0);
    if (write) {
      account.sent().incrementAndGet(id);
    }
    return account.database().query(write, id).thenAccept(item -> check(account, id, least, item));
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
