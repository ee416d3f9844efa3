package dev.flotilla.bench.measure;

import dev.flotilla.bench.app.Verdict;
import java.time.Duration;
import java.util.Locale;

/**
 * One finished request, or one finished chain of them.
 *
 * @param database the name of the database that it was about
 * @param dueNanos when it should have been sent
 * @param detourNanos the least round trip to the site that it had to reach, if that was another
 */
public record Sample(
    Kind kind, String database, long dueNanos, long doneNanos, long detourNanos, Verdict verdict) {
  /** The waits that are reported apart. */
  public enum Kind {
    WARM_READ,
    WRITE,
    /** A read of a database that has had no query for a while. Hosts may not have let it sleep. */
    WAKE_UP,
    CREATE,
    /** Create, migrate, seed and read, one after another. */
    CREATE_TO_FIRST_ANSWER,
    DELETE,
    /** A query that follows a delete, and must be told 404. */
    AFTER_DELETE,
    /** A query of a name that has never existed, which must be told 404. */
    MISSING_NAME,
    /** From a write's acknowledgement until its account's usage shows it. */
    USAGE_LAG,
    /** A request that asks an edge of the generator's site for nothing. */
    EMPTY,
    /** The same to an edge of another site. */
    EMPTY_AWAY;

    private final String label = name().toLowerCase(Locale.ROOT);

    public String label() {
      return label;
    }

    /** Whether it is one of the queries that {@code --rate} counts. */
    public boolean isQuery() {
      return this == WARM_READ || this == WRITE || this == WAKE_UP;
    }
  }

  public Sample(Kind kind, String database, long dueNanos, long doneNanos, Verdict verdict) {
    this(kind, database, dueNanos, doneNanos, /* detourNanos= */ 0, verdict);
  }

  /** A sample that ends now. */
  public Sample(Kind kind, String database, long dueNanos, Verdict verdict) {
    this(kind, database, dueNanos, System.nanoTime(), verdict);
  }

  public long waitNanos() {
    return doneNanos - dueNanos;
  }

  /** A request with no right answer has waited at least the timeout, so failing never helps. */
  public long chargedNanos(Duration timeout) {
    return verdict instanceof Verdict.Right
        ? waitNanos()
        : Math.max(waitNanos(), timeout.toNanos());
  }

  /** The same, less the detour of a right answer. */
  public long netNanos(Duration timeout) {
    return chargedNanos(timeout) - (verdict instanceof Verdict.Right ? detourNanos : 0);
  }
}
