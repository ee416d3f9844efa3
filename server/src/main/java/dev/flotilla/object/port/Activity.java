package dev.flotilla.object.port;

import dev.flotilla.limits.Served;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.usage.Excess;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a database has served since it was last asked, and how it stands against its quota. Any
 * thread adds to it.
 */
public final class Activity {
  /** Reading this many rows costs about as much as all the rest of a request. */
  private static final int ROWS_PER_REQUEST = 256;

  /** Counts of this {@link #weight} are worth fetching at once, as the database may be hot. */
  private static final int BUSY_WEIGHT = 250;

  private static final int NANOS_PER_MICRO = 1_000;

  /** Where {@link Insights} last put its statements, which spares each query a look-up. */
  private volatile Insights.@Nullable OfDatabase statements;

  private final Consumer<Activity> onActive;
  private volatile Database database;
  private volatile @Nullable Excess excess;

  // Guarded by this.
  private boolean isActive;
  private long requests;
  private long rowsRead;
  private long cpuNanos;
  private long egressBytes;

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

  public Database database() {
    return database;
  }

  public void onChanged(Database changed) {
    database = changed;
  }

  /** Null unless the database has used up a quota of its own. */
  public @Nullable Excess excess() {
    return excess;
  }

  public void setExcess(Excess found) {
    excess = found.getUntilMillis() == 0 ? null : found;
  }

  public void onAnswer(long rows, long nanos, long bytes) {
    add(1, rows, nanos, bytes);
  }

  /** Takes a pipeline's counts, and clears them. */
  public void onRuns(StatementCounts runs, Insights insights) {
    Insights.OfDatabase last = statements;
    Insights.OfDatabase next = runs.isEmpty() ? last : insights.add(last, database, runs);
    if (next != last) {
      statements = next;
    }
  }

  /** For work that may never lead to an answer. */
  public void onWork(long nanos) {
    add(0, 0, nanos, 0);
  }

  private void add(long answers, long rows, long nanos, long bytes) {
    boolean isNews;
    synchronized (this) {
      boolean wasBusy = weight(requests, rowsRead) >= BUSY_WEIGHT;
      requests += answers;
      rowsRead += rows;
      cpuNanos += nanos;
      egressBytes += bytes;
      isNews = !isActive || (!wasBusy && weight(requests, rowsRead) >= BUSY_WEIGHT);
      isActive = true;
    }
    if (isNews) {
      onActive.accept(this);
    }
  }

  public synchronized boolean isBusy() {
    return weight(requests, rowsRead) >= BUSY_WEIGHT;
  }

  public synchronized Served take() {
    Served taken = new Served(requests, rowsRead, cpuNanos / NANOS_PER_MICRO, egressBytes);
    isActive = false;
    requests = 0;
    rowsRead = 0;
    cpuNanos %= NANOS_PER_MICRO;
    egressBytes = 0;
    return taken;
  }
}
