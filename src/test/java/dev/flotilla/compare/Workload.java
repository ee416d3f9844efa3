package dev.flotilla.compare;

import static java.util.stream.Collectors.joining;

import dev.flotilla.client.Sql;
import dev.flotilla.compare.Target.Item;
import dev.flotilla.compare.Target.Tenant;
import java.util.List;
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
  private static final int ROWS = 50;
  private static final String READ = "SELECT count, label FROM items WHERE id = ?";
  private static final String WRITE =
      "UPDATE items SET count = count + 1 WHERE id = ? RETURNING count, label";

  private final Target target;
  private final Tenant[] tenants;
  private final AtomicIntegerArray sent;
  private final AtomicIntegerArray seen;

  Workload(Target target, int databases) {
    this.target = target;
    this.tenants = new Tenant[databases];
    this.sent = new AtomicIntegerArray(databases * ROWS);
    this.seen = new AtomicIntegerArray(databases * ROWS);
  }

  /** Creates, migrates and seeds a database, and gets its first answer. */
  CompletableFuture<?> create(int number) {
    String rows =
        IntStream.range(0, ROWS)
            .mapToObj(id -> "(%d, 0, '%s')".formatted(id, label(number, id)))
            .collect(joining(", "));
    List<Sql> setUp =
        List.of(
            Sql.of("CREATE TABLE items (id INTEGER PRIMARY KEY, count INTEGER, label VARCHAR(99))"),
            Sql.of("INSERT INTO items VALUES " + rows));
    return target
        .create(number, setUp)
        .thenCompose(tenant -> {
          tenants[number] = tenant;
          return query(number, false);
        });
  }

  CompletableFuture<?> query(int number, boolean write) {
    int id = ThreadLocalRandom.current().nextInt(ROWS);
    int slot = number * ROWS + id;
    int least = seen.get(slot) + (write ? 1 : 0);
    if (write) {
      sent.incrementAndGet(slot);
    }
    return tenants[number]
        .query(Sql.of(write ? WRITE : READ, (long) id))
        .thenAccept(item -> check(number, id, least, item));
  }

  private void check(int number, int id, int least, Item item) {
    int slot = number * ROWS + id;
    if (item.count() < least
        || item.count() > sent.get(slot)
        || !item.label().equals(label(number, id))) {
      throw new IllegalStateException(
          "database %d, row %d: a wrong answer, %s".formatted(number, id, item));
    }
    seen.accumulateAndGet(slot, (int) item.count(), Math::max);
  }

  private static String label(int number, int id) {
    return "item " + id + " of the tenant whose number is " + number;
  }
}
