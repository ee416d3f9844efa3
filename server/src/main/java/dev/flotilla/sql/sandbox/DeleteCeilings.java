package dev.flotilla.sql.sandbox;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds in sum the pages that deletes take from databases that may not grow. A schema can make
 * each delete take as many as it is allowed. This outlasts a database's sleep, and is for any
 * thread.
 */
public final class DeleteCeilings {
  /** The most pages in use, by the sequence number of the database's create. */
  private final Map<Long, Long> ceilings = new ConcurrentHashMap<>();

  /** A full-text index's notes of what is gone can be as large as the index. */
  public long of(long database, long pagesInUse) {
    long fresh = 2 * pagesInUse + TransactionTally.Effect.PAGES_FOR_ANY_DELETE;
    // Only a restore, while nothing was restricted, takes a database past its ceiling.
    return ceilings.merge(database, fresh, (kept, _) -> pagesInUse > kept ? fresh : kept);
  }

  /** The database may grow again, or is gone. */
  public void lift(long database) {
    if (!ceilings.isEmpty()) {
      ceilings.remove(database);
    }
  }
}
