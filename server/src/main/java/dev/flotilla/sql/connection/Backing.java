package dev.flotilla.sql.connection;

import dev.flotilla.change.TableChanges;
import dev.flotilla.pages.Page;
import dev.flotilla.sql.resource.DiskUser;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.wire.shard.WriteKey;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The pages behind one session, and the database's write lock. It is called only from the thread
 * that is running the session. Pages are numbered from 1, and their arrays are never changed.
 *
 * <p>Within one call of {@code Session.advance}, a <em>turn</em>, the latest commit is a fixed one
 * or the turn's own. In a brief turn, whatever reads a page or reports progress may throw {@code
 * NeedsWorker}.
 */
public interface Backing extends DiskUser {
  int PAGE_BYTES = Page.BYTES;

  /** In place of a commit's count of rows: it is ours, and no part of the tenant's usage. */
  long UPKEEP = -1;

  /** The answer to a request for the write lock. */
  enum Lock {
    GRANTED,
    /** Another session is writing, or has committed since this turn began. */
    BUSY,
    /** Something has been committed since a snapshot that was kept from an earlier turn. */
    STALE
  }

  /** Takes a snapshot of the latest commit, in place of any earlier one. */
  void beginRead();

  /**
   * Names the snapshot's content. The node never gives the same id to other content, not even after
   * a commit was thrown away, because SQLite's cached pages are kept while it is equal.
   */
  long contentId();

  /** The snapshot's. It is a new one after each commit that said that it changed the schema. */
  SchemaMemo schema();

  /** The length of the snapshot; 0 for a database that has never been written. */
  int pageCount();

  /**
   * Copies a page of the snapshot to an offset in {@code memory}. An unchecked exception fails the
   * statement with an I/O error.
   */
  void read(int page, MemorySegment memory, long offset);

  default byte[] read(int page) {
    byte[] bytes = new byte[PAGE_BYTES];
    read(page, MemorySegment.ofArray(bytes), 0);
    return bytes;
  }

  /** The snapshot's page 1, at least as far as the end of SQLite's header. */
  default byte[] header() {
    return read(1);
  }

  void endRead();

  Lock beginWrite();

  /**
   * Says whether {@link Restriction.Kind#NO_GROWTH} would forbid the tenant's next commit, and
   * whether anything keeps the database from growing.
   */
  default void beforeCommit(boolean grows, boolean isRestricted) {}

  /**
   * Commits a transaction, and moves the snapshot to it. The write lock stays held.
   *
   * @param pages those that were written, all within {@code pageCount}; the caller gives up their
   *     arrays
   * @param rowsWritten SQLite's count of the rows that the transaction changed, or {@link #UPKEEP}
   * @param schemaChanged it changed something that a connection remembers
   */
  void commit(StagedPages pages, int pageCount, long rowsWritten, boolean schemaChanged);

  /** Whether somebody is to be told which rows each commit changes. */
  default boolean hasListeners() {
    return false;
  }

  /** Says which tables the last commit has changed. */
  default void afterCommit(TableChanges tables) {}

  /** Whether a {@code COMMIT} that has the write lock counts even if it changes nothing. */
  default boolean keepsEmptyCommits() {
    return false;
  }

  /** What the pipeline's writes are to be noted under. See {@code Session.writeKeys}. */
  default @Nullable WriteKey writeKey() {
    return null;
  }

  /** Gives the write lock back. */
  void endWrite();

  /** Whether the turn has the write lock from a queue, which waits for as long as it takes. */
  default boolean isAwaited() {
    return false;
  }

  /** Whether the pipeline has spent most of its time waiting for the write lock. */
  default boolean wasKeptWaiting() {
    return false;
  }

  /** How many interactive transactions have got the write lock while the pipeline waited for it. */
  default long transactionsAhead() {
    return 0;
  }

  /** What keeps the database from growing, or from being written but for deletes; or null. */
  @Nullable Restriction restriction();

  /** The {@link dev.flotilla.pages.DeleteCeiling} for the next commit, if that is restricted. */
  default long deleteCeiling() {
    return Long.MAX_VALUE;
  }

  /** Whether the database's configuration refuses every write. */
  boolean areWritesBlocked();

  /** Throws unless the database takes the pushes of Turso's sync engine. */
  void checkAcceptsPushes();

  /** The same as a question, for a statement that writes. */
  default boolean acceptsPushes() {
    return false;
  }

  /** Throws if a quota forbids the statement that is about to ask for the write lock. */
  default void checkWriteQuota() {}

  /** The limit on a request's running time, which may be lower than the fleet's. */
  default long requestMillis(long ofFleet) {
    return ofFleet;
  }

  /** The most bytes in use that the database's configuration lets it grow to. */
  long sizeLimitBytes();

  /** Takes all of the session's temporary files in place of the node's disk, or is null. */
  default @Nullable Scratch ownScratch() {
    return null;
  }

  /** A statement has run for long, whether or not it succeeded. Its text has no literals. */
  default void onSlow(String sql, long nanos, long rowsRead) {}

  /** Called every few microseconds while SQLite works. It may wait, to give others the core. */
  default void onProgress() {}

  /** A large answer grows by this much. False, after a short wait, if it may not do so yet. */
  default boolean takeRation(long answerBytes) {
    return true;
  }
}
