package dev.flotilla.object.session;

import dev.flotilla.object.port.BriefPace;
import dev.flotilla.object.version.Version;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.move.StreamState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole pipeline's brief turn, which has run away from the node's loop and without the write
 * lock. Nobody else has seen its commits, and it holds nothing but heap, so it may be dropped
 * anywhere.
 *
 * <p>It may stand for its request's turn only if that turn would have done the same: the rules must
 * be those that it {@linkplain #hasSameRules met}, and its commits must follow the head.
 */
public final class Draft {
  /** Why a call that has passed a client loop has no draft. */
  public enum Skipped {
    /** The pipeline looks like a write, and another was ahead of it. */
    CONTENDED,

    /** The pipeline would keep its SQLite connection, so it could not be dropped just anywhere. */
    LEAVES_TRANSACTION
  }

  private static final Logger LOG = LoggerFactory.getLogger(Draft.class);

  public final OpenDatabase database;
  public final ReadWriteSession connection;

  /** The version that it began with. */
  public final Version base;

  /** What its stream had before it. Null if that is new. */
  public final @Nullable StreamState carried;

  private final Database record;
  private final @Nullable Restriction restriction;
  private final boolean hadListeners;
  private Progress progress = Progress.NEEDS_WORKER;

  public Draft(
      OpenDatabase database,
      ReadWriteSession connection,
      Version base,
      @Nullable StreamState carried) {
    this.carried = carried;
    this.database = database;
    this.connection = connection;
    this.base = base;
    this.record = database.record;
    this.restriction = database.shard.restriction(database.account);
    this.hadListeners = connection.hasListeners();
  }

  /**
   * Runs the pipeline that its connection has started, on this thread, and gives its SQLite
   * connection back.
   */
  public void run(BriefPace pace) {
    SqlThread thread = SqlThread.current();
    connection.beginDraft(base);
    connection.runUnder(pace, /* mayWait= */ false);
    thread.enter(database);
    try {
      Progress made = connection.session.advance(/* brief= */ true);
      if (made != Progress.FINISHED || !connection.finish().keepsConnection()) {
        progress = made;
      }
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError thrown) {
      LOG.debug("A draft is left to a worker, which reports this if it is no accident", thrown);
    } finally {
      if (!isFinished()) {
        connection.rewind();
      }
      connection.session.release();
      thread.leave();
      database.activity.onWork(pace.takeCpuNanos());
    }
  }

  /** False if it has been thrown away. */
  public boolean isFinished() {
    return progress == Progress.FINISHED;
  }

  /** Whether it met something slow or left a transaction open, as a second draft would. */
  public boolean hasOverrun() {
    return progress == Progress.NEEDS_WORKER;
  }

  public boolean commits() {
    return !connection.commits.isEmpty();
  }

  /** The version that its commits lead to. */
  public Version result() {
    return commits() ? connection.commits.getLast().version() : base;
  }

  /** Whether all that decides what a statement may do, and what a commit notes, is as it was. */
  @SuppressWarnings("ReferenceEquality") // Every change makes a new record.
  public boolean hasSameRules() {
    return record == database.record
        && Objects.equals(restriction, database.shard.restriction(database.account))
        && hadListeners == connection.hasListeners();
  }
}
