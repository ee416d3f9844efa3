package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_BUSY;
import static dev.flotilla.session.SqlFailure.Code.SQLITE_BUSY_SNAPSHOT;

import dev.flotilla.session.Tally.Change;
import dev.flotilla.session.Tally.Effect;
import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Statement.Step;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.StmtResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement whose arguments are bound. While it waits for the write lock it is not
 * reset, as that would zero {@code changes()}: SQLite resumes at the instruction that locks.
 */
final class Execution {
  private static final double NANOS_PER_MILLI = 1e6;

  private final Connection connection;
  private final DatabaseFile file;
  private final Tally tally;
  private final Prepared prepared;
  private final Terms terms;
  private final boolean wantRows;
  private final long changesBefore;
  private final long rowsAddedBefore;
  private final long lastChanges;
  private boolean waiting;
  private boolean watched;

  Execution(
      Connection connection,
      DatabaseFile file,
      Tally tally,
      Prepared prepared,
      Terms terms,
      boolean wantRows) {
    this.connection = connection;
    this.file = file;
    this.tally = tally;
    this.prepared = prepared;
    this.terms = terms;
    this.wantRows = wantRows;
    this.changesBefore = connection.totalChanges();
    this.rowsAddedBefore = connection.netRowsAdded();
    this.lastChanges = connection.changes();
  }

  Prepared prepared() {
    return prepared;
  }

  Terms terms() {
    return terms;
  }

  /** Runs the statement to its end. Null means that it waits for the write lock. */
  @Nullable StmtResult advance() {
    Answer answer = terms.answer();
    long answerBytes = answer.bytes();
    boolean mayInsert = prepared.traits().mayInsert();
    StmtResult result = null;
    try {
      if (mayInsert) {
        connection.countRowsAdded(true);
      }
      do {
        checkPatience();
        answer.truncate(answerBytes);
        result = attempt();
        waiting = result == null;
      } while (waiting && shouldRetryAtOnce());
      return result;
    } finally {
      if (mayInsert) {
        connection.countRowsAdded(false);
      }
      if (result == null) {
        answer.truncate(answerBytes);
      }
    }
  }

  private void checkPatience() {
    if (!waiting) {
      return;
    }
    if (terms.isOutOfTime()) {
      throw SQLITE_BUSY.because(
          "database is locked: another stream held the write lock until this request ran out of"
              + " time");
    }
    terms.check();
  }

  /** A commit slipped in between the statement's snapshot and its lock, so a new one will do. */
  private boolean shouldRetryAtOnce() {
    if (file.snapshotWasStale() && file.holdsSnapshot()) {
      throw SQLITE_BUSY_SNAPSHOT.because(
          "database is locked: another stream has committed since this transaction first read;"
              + " roll back and try again, or start with BEGIN IMMEDIATE");
    }
    return file.snapshotWasStale();
  }

  private @Nullable StmtResult attempt() {
    long startNanos = terms.nowNanos();
    Statement statement = prepared.statement();
    // Charged first, because once a write has finished it is too late to refuse it.
    terms.answer().chargeColumns(prepared.columns());
    Step step = watch() ? statement.step() : Step.BUSY;
    List<Col> columns = step == Step.BUSY ? List.of() : prepared.columns();
    StmtResult.Builder result = StmtResult.newBuilder().addAllCols(columns);
    Rows kept = new Rows(result, terms.answer());
    long rows = 0;
    for (; step == Step.ROW; step = statement.step()) {
      rows++;
      if (wantRows) {
        addRow(kept, columns.size());
      }
    }
    if (step == Step.BUSY) {
      if (file.holdsWriteLock()) {
        throw new IllegalStateException("busy while holding the write lock");
      }
      return null;
    }
    kept.flush();
    long affected = prepared.kind().changesRows() ? connection.changes() : 0;
    return result
        .setAffectedRowCount(affected)
        .setLastInsertRowid(connection.lastInsertRowid())
        .setRowsRead(estimateRowsRead(rows, affected))
        .setRowsWritten(rowsWritten())
        .setQueryDurationMs((terms.nowNanos() - startNanos) / NANOS_PER_MILLI)
        .build();
  }

  /**
   * Has the witness watch a statement that may fail and yet leave rows in an open transaction.
   * False if that has to wait for the write lock, as the statement would.
   */
  private boolean watch() {
    if (!prepared.traits().writesRows() || !prepared.writes() || connection.isAutocommit()) {
      return true;
    }
    if (!tally.isWitnessed() && !connection.witness().join(lastChanges)) {
      return false;
    }
    tally.setWitnessed();
    connection.witness().watchNext();
    watched = true;
    return true;
  }

  /** Whether a statement that failed has kept what it did until then, as under {@code OR FAIL}. */
  boolean keptChanges() {
    return file.isSealed() || (watched && !connection.witness().sawUndo());
  }

  private void addRow(Rows kept, int columns) {
    try {
      kept.add(terms.answer().readRow(prepared.statement(), columns));
    } catch (RuntimeException | Error e) {
      if (prepared.writes()) {
        prepared.statement().abort();
      }
      throw e;
    }
  }

  /** The largest of three counts, because one row may be in all of them. */
  private long estimateRowsRead(long returned, long affected) {
    long found =
        switch (prepared.kind()) {
          case UPDATE, DELETE -> affected;
          case PLAIN -> prepared.traits().readsTable() ? returned : 0;
          default -> 0;
        };
    long estimate = Math.max(found, prepared.statement().takeScanSteps());
    terms.addRowsRead(estimate);
    return estimate;
  }

  private long rowsWritten() {
    return prepared.traits().writesOnlyTemporaryTables()
        ? 0
        : connection.totalChanges() - changesBefore;
  }

  /** What the statement has done, if none of it is rolled back. */
  Effect effect() {
    Traits traits = prepared.traits();
    Change change = Change.NONE;
    if (traits.createsTableOrIndex() || connection.netRowsAdded() > rowsAddedBefore) {
      change = Change.ADDS;
    } else if (prepared.writes() && traits.doesMoreThanDelete()) {
      change = Change.WRITES;
    }
    return prepared.kind() == Kind.DELETE || prepared.kind() == Kind.DROP
        ? new Effect(rowsWritten(), Change.NONE, change)
        : new Effect(rowsWritten(), change, Change.NONE);
  }

  Effect transactionEffect() {
    return tally.total().plus(effect());
  }

  /** False for a query, which can commit only from within a function, and then carries on. */
  boolean endsAtCommit() {
    return prepared.writes() || prepared.kind().controlsTransaction();
  }
}
