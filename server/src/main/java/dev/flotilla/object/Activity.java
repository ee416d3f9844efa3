package dev.flotilla.object;

import dev.flotilla.wire.catalog.Database;
import java.util.concurrent.atomic.AtomicLong;

/** What a database has answered since it was last asked. Any thread adds to it, in one step. */
public final class Activity {
  /** Takes the counts. */
  public interface Tally {
    void add(Database database, long requests, long rowsRead);
  }

  /** The rows are counted above these bits, and the requests in them. */
  private static final int REQUEST_BITS = 24;

  private final Database database;
  private final ShardPort shard;
  private final AtomicLong counts = new AtomicLong();

  Activity(Database database, ShardPort shard) {
    this.database = database;
    this.shard = shard;
  }

  void onAnswer(long rowsRead) {
    if (counts.getAndAdd(rowsRead << REQUEST_BITS | 1) == 0) {
      shard.onActive(this);
    }
  }

  public void moveTo(Tally tally) {
    long taken = counts.getAndSet(0);
    tally.add(database, taken & ((1 << REQUEST_BITS) - 1), taken >>> REQUEST_BITS);
  }
}
