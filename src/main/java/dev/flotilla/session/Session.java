package dev.flotilla.session;

import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One Hrana stream: a SQLite connection that runs untrusted SQL within the limits. One thread uses
 * it at a time, though not always the same one.
 */
public interface Session extends AutoCloseable {
  /** Opens sessions. Thread-safe. */
  interface Factory {
    Session open(Backing backing);
  }

  /** One pipeline's progress. A session has at most one unfinished run. */
  interface Run {
    /**
     * Runs the remaining requests. False means that a statement needs the write lock, which is
     * busy: call again when it may be free. Once the run is out of time, that statement fails with
     * {@code SQLITE_BUSY} instead.
     */
    boolean advance();

    /** One result for each request, once {@link #advance} has returned true. */
    List<StreamResult> results();

    /** Whether the pipeline had a {@code close}, which has rolled back any open transaction. */
    boolean closedStream();

    /** An estimate, never too high, of the rows read so far. */
    long rowsRead();

    /** Makes the running statement, and every later one, fail soon. For any thread. */
    void interrupt();

    /** The thread that is inside {@link #advance}, if any is. For any thread. */
    @Nullable Thread worker();

    /**
     * Interrupts even a statement that looks at no clock, as far as that can be done. The session
     * is then good only for closing. For any thread.
     */
    void abandon();

    /**
     * The results have been sent on and the commits stored, or both dropped, so others may have
     * their memory. For any thread.
     */
    void release();
  }

  /**
   * Prepares to run a pipeline, and runs none of it.
   *
   * @param readOnly statements that would change the database fail
   * @param deadlineNanos when, on the monotonic clock, the run is out of time
   */
  Run start(List<StreamRequest> requests, boolean readOnly, long deadlineNanos);

  /** Whether an explicit transaction is open. */
  boolean inTransaction();

  /**
   * Ends the stream, rolling back any transaction and dropping any unfinished run. True if no trace
   * of the stream is left, so that another may use the session; otherwise close it.
   */
  boolean recycle();

  /**
   * What the stream has left on the session, for one on another node. Null if it has temporary
   * tables, or settings other than {@code foreign_keys}.
   */
  @Nullable StreamState pack();

  /** Goes on with a stream that another session packed. Call it before the stream's first run. */
  void unpack(StreamState state);

  /** Roughly the memory that the session holds, native and heap. It is cheap to ask. */
  long memoryBytes();

  /**
   * Closes a session that has been recycled, because its database is going to sleep. Its connection
   * may go on to serve another database of the same account and schema.
   */
  void retire();

  @Override
  void close();
}
