package dev.flotilla.compare;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.compare.Tenant.Query;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A system that hands out small databases, running on this machine. Thread-safe. */
interface Target extends AutoCloseable {
  /** A row of a tenant's table. */
  record Item(long count, String label) {}

  /** The way to one tenant's database. */
  interface Database {
    /** Runs {@link Tenant#statement} on one row. */
    CompletableFuture<Item> query(Query query, int id);
  }

  /** Makes a database, and runs its first transaction. */
  CompletableFuture<Database> create(Tenant tenant);

  /** Says how many databases the next queries go to, for a client that sizes its pools by that. */
  default void expect(int activeDatabases) {}

  /** Says how the next queries are sent. */
  default void use(Via via) {
    checkArgument(via == Via.HTTP, "only Flotilla takes --via %s", via);
  }

  /** Hears when a warm-up begins and ends. */
  default void setWarmingUp(boolean isWarmingUp) throws IOException {}

  /** The processes that serve it, without their descendants. */
  List<ProcessHandle> processes();

  @Override
  void close();
}
