package dev.flotilla.sql.pipeline;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Loan;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.WriteKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one Hrana stream's untrusted SQL within the limits, and after a {@link #reset} another's.
 * The stream's first statement borrows a SQLite connection from the node's pool. One thread uses a
 * session at a time, though not always the same one, and needs a stack of {@link
 * dev.flotilla.runtime.SqlThread#STACK_BYTES}.
 */
public interface Session extends AutoCloseable {
  /** Opens sessions. Thread-safe. */
  interface Factory {
    /** Between a {@link #reset} and the next start, the backing may turn to another database. */
    Session open(Backing backing);

    /** The SQLite that they run on. */
    Sqlite library();

    default WriterVersion writerVersion() {
      return WriterVersion.of(library());
    }

    /** What large statements draw on. */
    FairPool statementMemory();

    /** What its large statements are not using. */
    default Loan.Lender spareMemory() {
      return Loan.Lender.NONE;
    }

    /**
     * Lets idle connections hold this much beyond their own share and their loan. It completes, on
     * any thread, once they hold no more.
     */
    default CompletableFuture<Void> setExtraIdleBytes(long bytes) {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Where a call of {@link #advance} stopped. */
  enum Progress {
    FINISHED,
    /**
     * A statement needs the write lock, which is busy. Advance again when it may be free, with the
     * answer as it was left. Once out of time, that statement fails with {@code SQLITE_BUSY}.
     */
    NEEDS_LOCK,
    /**
     * A brief turn gave up part-way. Drop its answer and its commits, reset the session, and run
     * the whole pipeline again where it may take long.
     */
    NEEDS_WORKER
  }

  /**
   * Prepares to run a pipeline, and runs none of it.
   *
   * @param requests an encoded {@code PipelineRequest}, unchanged until it is finished or reset
   * @param answer gets each request's result, as field 2 of a shard's {@code Answer}
   * @param grant if it is read-only or has rules for tables, statements that need more fail. It
   *     also says whether a new stream begins with foreign keys off.
   * @param deadlineNanos when, on the monotonic clock, the pipeline is out of time
   */
  void start(Buffer requests, Buffer answer, Grant grant, long deadlineNanos);

  /**
   * Runs the remaining requests. After an exception the session can only be reset or closed.
   *
   * @param brief nothing may sleep or run for long, as on a node's loop. It is only for a stream
   *     that can start again, being new or just unpacked.
   */
  Progress advance(boolean brief);

  /**
   * Whether the pipeline has ended its stream, which has rolled back any open transaction. If its
   * client does not expect that, the answer has a dead baton.
   */
  boolean closedStream();

  /** Whether an explicit transaction is open, or lost and not yet rolled back by the client. */
  boolean inTransaction();

  /**
   * The {@link Backing#writeKey} of each pipeline that has a write in the open transaction, unless
   * that has been undone. Within {@link Backing#commit}, they are those of that transaction.
   */
  List<WriteKey> writeKeys();

  /** An estimate of the rows that the pipeline has read. */
  long rowsRead();

  /** The pipeline's runs of statements. They outlast a {@link #reset}, until the next start. */
  StatementCounts runs();

  /** Tells the backing of the slow ones among them, once the pipeline will not be run again. */
  void reportSlow();

  /** Roughly the memory that the stream holds, native and heap. It is cheap to ask. */
  long memoryBytes();

  /** The part of that which its connection holds, and has drawn from no pool. */
  long undrawnBytes();

  /** The part of {@link #memoryBytes} which is stored SQL. */
  long storedSqlBytes();

  /**
   * What the stream needs to go on in another session. Null if it needs its connection: for a
   * transaction, temporary tables, or settings other than {@code foreign_keys}.
   */
  @Nullable StreamState pack();

  /** The state, without stored SQL, of a stream that cannot be packed. */
  StreamState numbers();

  /**
   * Whether such a stream also has temporary tables, or settings other than {@code foreign_keys}.
   */
  boolean isTied();

  /** Whether it has done more than query and change rows, such as run a pragma. */
  boolean isSpent();

  /** Goes on with a stream that was packed. Call it on a new or reset session, before it starts. */
  void unpack(StreamState state);

  /**
   * Ends the stream and any unfinished pipeline, rolls back, and gives the connection back. It does
   * not throw: a connection that fails here is closed.
   */
  void reset();

  /** Makes the pipeline's running statement, and its later ones, fail soon. For any thread. */
  default void interrupt() {
    interrupt("interrupted");
  }

  /** Interrupts the statements, with the message of their errors. */
  void interrupt(String reason);

  /**
   * Interrupts even a statement that looks at no clock, as far as that can be done. The session is
   * then good only for resetting or closing. For any thread.
   */
  void abandon();

  /**
   * The answer has been sent on and the commits stored, or both dropped, so others may have their
   * memory. Call it before the next start. For any thread.
   */
  void release();

  /** As {@link #reset}, but the connection is closed. */
  @Override
  void close();
}
