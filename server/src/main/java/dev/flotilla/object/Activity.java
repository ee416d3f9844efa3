package dev.flotilla.object;

import dev.flotilla.wire.catalog.Database;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What a database has answered since it was last asked. Any thread adds to it, in one step. */
public final class Activity {
  /** Takes the counts. */
  public interface Tally {
    void add(Database database, long requests, long rowsRead);
  }

  /** The rows are counted above these bits, and the requests in them. */
  private static final int REQUEST_BITS = 24;

  /** Reading this many rows costs about as much as all the rest of a request. */
  private static final int ROWS_PER_REQUEST = 256;

  /** Counts of this {@link #weight} are worth fetching at once, as the database may be hot. */
  private static final int BUSY_WEIGHT = 250;

  private final Database database;
  private final Consumer<Activity> onActive;
  private final AtomicLong counts = new AtomicLong();

  /**
   * {@code onActive} hears when the counts leave zero, and again when they turn {@link #isBusy}.
   */
  public Activity(Database database, Consumer<Activity> onActive) {
    this.database = database;
    this.onActive = onActive;
  }

  /** What requests cost, as a number of requests that read next to nothing. */
  public static long weight(long requests, long rowsRead) {
    return requests + rowsRead / ROWS_PER_REQUEST;
  }

  public void onAnswer(long rowsRead) {
    long added = rowsRead << REQUEST_BITS | 1;
    long before = counts.getAndAdd(added);
    if (before == 0 || (isBusy(before + added) && !isBusy(before))) {
      onActive.accept(this);
    }
  }

  public boolean isBusy() {
    return isBusy(counts.get());
  }

  private static boolean isBusy(long both) {
    return weight(requestsIn(both), both >>> REQUEST_BITS) >= BUSY_WEIGHT;
  }

  private static long requestsIn(long both) {
    return both & ((1 << REQUEST_BITS) - 1);
  }

  public void moveTo(Tally tally) {
    long taken = counts.getAndSet(0);
    tally.add(database, requestsIn(taken), taken >>> REQUEST_BITS);
  }
}
