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

  private final Database database;
  private final Consumer<Activity> onActive;
  private final AtomicLong counts = new AtomicLong();

  Activity(Database database, Consumer<Activity> onActive) {
    this.database = database;
    this.onActive = onActive;
  }

  void onAnswer(long rowsRead) {
    if (counts.getAndAdd(rowsRead << REQUEST_BITS | 1) == 0) {
      onActive.accept(this);
    }
  }

  public void moveTo(Tally tally) {
    long taken = counts.getAndSet(0);
    tally.add(database, taken & ((1 << REQUEST_BITS) - 1), taken >>> REQUEST_BITS);
  }
}
