package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.TRANSACTION_LOST;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.change.TableChanges;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.TransactionTally;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.wire.shard.WriteKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction that a connection has open, if any, and how it ends.
 *
 * <p>When a limit or a fault rolls an explicit transaction back, it is <em>lost</em>: the client
 * may already have sent its next statements, which must not run in autocommit. They fail until the
 * client's own ROLLBACK or COMMIT.
 *
 * <p>A COMMIT that fails for good ends its transaction, since Knex and Go's {@code database/sql}
 * send nothing after it. Other clients do send a ROLLBACK, whose error would hide the first, so
 * that still succeeds.
 */
public final class Transaction {
  private final Connection connection;
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final Limits limits;
  private final DatabaseFile file;
  private final TransactionTally tally = new TransactionTally();
  private @Nullable SqlFailure lost;

  /** Why the transaction takes only a ROLLBACK, or a ROLLBACK TO. */
  private @Nullable SqlFailure halted;

  private long haltedNanos;

  /** Whether the latest statement is a COMMIT, of which no failure has been told yet. */
  private boolean isCommitting;

  private boolean hasFailedCommit;

  /** Whether the statement that compiles is in a transaction that has yet to read or write. */
  private boolean compilesUnpinned;

  private long changesBeforeCompiling;

  Transaction(Connection connection, Sandbox sandbox, Freshness freshness, Limits limits) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.limits = limits;
    this.file = sandbox.database();
  }

  /** Whether the client has a transaction to end, which may be a lost one. */
  public boolean isOpen() {
    return lost != null || !connection.isAutocommit();
  }

  public TransactionTally tally() {
    return tally;
  }

  public List<WriteKey> writeKeys() {
    return tally.keys();
  }

  public void noteChanged(String table) {
    tally.add(
        new TransactionTally.Effect(
            0,
            TransactionTally.Change.NONE,
            TransactionTally.Change.NONE,
            TableChanges.named(List.of(table))));
  }

  /** Does work that compiles SQL, which can read the database and can lose the transaction. */
  <T> T whileCompiling(Supplier<T> work) {
    boolean wasInTransaction = beginCompiling();
    try {
      return work.get();
    } catch (SqliteException e) {
      throw failCompiling(e, wasInTransaction);
    } finally {
      endCompiling();
    }
  }

  /** Returns whether a transaction is open. */
  boolean beginCompiling() {
    boolean inTransaction = !connection.isAutocommit();
    if (!inTransaction) {
      freshness.endTransaction();
    }
    changesBeforeCompiling = inTransaction ? connection.totalChanges() : 0;
    compilesUnpinned = inTransaction && !file.holdsSnapshot() && !freshness.hasWritten();
    connection.setBrief(sandbox.terms().isBrief());
    sandbox.enforce(null);
    return inTransaction;
  }

  void endCompiling() {
    sandbox.relax();
    if (connection.isAutocommit()) {
      return;
    }
    // Before a reload, full-text tables store their new rows. Temporary ones must not count.
    long stored = connection.totalChanges() - changesBeforeCompiling;
    if (stored > 0 && !sandbox.guard().tiesStream()) {
      tally.add(
          new TransactionTally.Effect(
              stored, TransactionTally.Change.NONE, TransactionTally.Change.NONE));
    }
    unpinSnapshot();
  }

  /**
   * Connecting a virtual table reads the database, and SQLite keeps that snapshot for the rest of
   * the transaction. The client has read nothing, so its transaction starts anew without it.
   */
  private void unpinSnapshot() {
    if (compilesUnpinned && file.holdsSnapshot()) {
      boolean defers = sandbox.guard().tiesStream() && connection.defersForeignKeys();
      connection.execute("COMMIT");
      tally.openingStatements().forEach(connection::execute);
      if (defers) {
        connection.execute("PRAGMA defer_foreign_keys = ON");
      }
    }
  }

  SqlFailure failCompiling(SqliteException error, boolean wasInTransaction) {
    if (error.getCause() != null) {
      freshness.onCutShort();
    }
    SqlFailure failure = SqlFailure.of(error, limits);
    // Compiling runs statements of SQLite's own, whose failure can roll a transaction back.
    if (wasInTransaction && connection.isAutocommit()) {
      lose(failure);
    }
    return lost == null || wasInTransaction ? failure : lost;
  }

  /** Hands what SQLite has committed or undone to the {@link Backing}. */
  void settle() {
    long rowsWritten = sandbox.terms().isUpkeep() ? Backing.UPKEEP : tally.total().rowsWritten();
    boolean hasEnded = connection.isAutocommit();
    try {
      file.settle(
          rowsWritten, sandbox.terms().isUpkeep() ? TableChanges.UNKNOWN : tally.total().tables());
    } catch (RuntimeException e) {
      // SQLite takes the commit for made.
      freshness.onRolledBack();
      throw e;
    } finally {
      if (hasEnded) {
        tally.reset();
      }
    }
  }

  public void rollBack() {
    onFinished();
    if (!connection.isAutocommit()) {
      freshness.onRolledBack();
      file.onRollingBack();
      try {
        connection.execute("ROLLBACK");
      } catch (SqliteException e) {
        // SQLite ends the transaction even if it cannot read a page on its way out.
        if (!connection.isAutocommit()) {
          throw e;
        }
        freshness.onCutShort();
        sandbox.guard().spend();
      }
    }
    // A commit that is still sealed belongs to a turn that gave up.
    file.dropSealed();
    settle();
  }

  /** Rolls the transaction back, and tells its later statements why. */
  public void lose(SqlFailure cause) {
    sandbox.relax();
    freshness.onRolledBack();
    rollBack();
    lost =
        TRANSACTION_LOST.because(
            "the transaction was rolled back (%s); send ROLLBACK to carry on"
                .formatted(cause.getMessage()));
  }

  /** Fails the transaction's later statements, until the client rolls all or a part of it back. */
  public void halt(SqlFailure cause) {
    if (lost != null || halted != null) {
      return;
    }
    if (!tally.hasSavepoint()) {
      // No part of it can commit, so it need not keep the write lock.
      lose(cause);
      return;
    }
    haltedNanos = sandbox.terms().nowNanos();
    halted =
        TRANSACTION_LOST.because(
            "the script or batch that began this transaction has failed (%s); send ROLLBACK to carry on"
                .formatted(cause.getMessage()));
  }

  boolean isLost() {
    return lost != null;
  }

  /** Throws if the transaction is lost or halted, unless a statement of this kind ends that. */
  void checkTakes(Kind kind) {
    isCommitting = kind == Kind.COMMIT;
    if (lost != null && kind != Kind.ROLLBACK) {
      throw lost;
    }
    if (halted != null && !kind.rollsBack()) {
      throw halted;
    }
  }

  /** A statement that the transaction took has finished, so it takes all others again. */
  void onFinished() {
    lost = null;
    halted = null;
    hasFailedCommit = false;
  }

  /**
   * The client's latest statement has failed. As in SQLite, a COMMIT may be tried again after a
   * deferred foreign key or a busy lock.
   */
  public void onFailed(SqlFailure failure) {
    boolean mayTryAgain = lost == null && failure.isAboutConstraintOrLock();
    if (isCommitting && isOpen() && !mayTryAgain) {
      rollBack();
      hasFailedCommit = true;
    }
    isCommitting = false;
  }

  /** Whether no statement has finished since a COMMIT failed and ended its transaction. */
  boolean hasFailedCommit() {
    return hasFailedCommit;
  }

  void setFailedCommit(boolean hasFailedCommit) {
    this.hasFailedCommit = hasFailedCommit;
  }

  public boolean isHalted() {
    return halted != null;
  }

  /** Refused statements keep the stream alive, but must not keep its write lock. */
  void endLongHalt() {
    if (halted != null
        && sandbox.terms().nowNanos() - haltedNanos
            > MILLISECONDS.toNanos(limits.idleTransactionMillis())) {
      lose(TRANSACTION_LOST.because("its script or batch failed, and no ROLLBACK TO came in time"));
    }
  }
}
