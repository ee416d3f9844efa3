package dev.flotilla.object.port;

import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Database;
import org.jspecify.annotations.Nullable;

/**
 * Holds a database's requests to the limits that have been set for it and for its account. Any
 * thread may use it.
 */
public interface UsageGate {
  /** Why a request that has just come may not start, or null. */
  @Nullable Failure refusal(Database database, Activity activity, boolean inTransaction);

  /** Whether a write would now be refused. Unlike a request, this look counts as no demand. */
  boolean wouldRefuse(Database database, Activity activity);

  /** As {@link #refusal}, for a job of the operator's, which no suspension holds up. */
  @Nullable Failure refusalOfOperator(Database database, Activity activity);

  /** Why it may only read, or null. */
  @Nullable Failure refusalOfWrites(Database database, Activity activity);

  /** Whether the database takes a push of Turso's sync engine. */
  boolean acceptsPushes(Database database);

  /** Counts a request that was not refused against the rate limits. */
  void count(Database database);

  /** The limit on a request's running time. */
  long requestMillis(Database database);
}
