package dev.flotilla.compare;

import dev.flotilla.client.Sql;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A system that hands out small databases, running on this machine. Thread-safe. */
interface Target extends AutoCloseable {
  /** A row of the table {@code items}. */
  record Item(long count, String label) {}

  /** One tenant's database. */
  interface Tenant {
    /** Runs a statement that gives one item. {@code items} names the tenant's table. */
    CompletableFuture<Item> query(Sql statement);
  }

  /** Makes a database, and runs its first transaction. */
  CompletableFuture<Tenant> create(int number, List<Sql> setUp);

  /** Every process that serves it. */
  List<ProcessHandle> processes();

  @Override
  void close();
}
