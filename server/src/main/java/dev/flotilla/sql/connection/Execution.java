package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_BUSY_SNAPSHOT;
import static java.util.Objects.requireNonNull;

import dev.flotilla.change.TableChanges;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.TransactionTally;
import dev.flotilla.sql.sandbox.TransactionTally.Change;
import dev.flotilla.sql.sandbox.TransactionTally.Effect;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.RowUpdate;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Statement.Step;
import dev.flotilla.sqlite.UncheckedRun;
import dev.flotilla.sqlite.action.RowCounts;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.wire.hrana.StmtResult;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection's current statement, from when its arguments are bound. While it waits for the write
 * lock it is not reset, as that would zero {@code changes()}: SQLite resumes at the instruction
 * that locks.
 */
final class Execution implements Sandbox.Running {
  private static final double NANOS_PER_MILLI = 1e6;

  private final Connection connection;
  private final DatabaseFile file;
  private final TransactionTally tally;
  private final RowCounts seen;
  private final StoredColumnCheck storedColumns;
  private @Nullable Prepared prepared;
  private @Nullable Consumer<Footprint> planCheck;
  private @Nullable Consumer<Footprint> rightsCheck;
  private @Nullable Runnable commitCheck;
  private boolean wantRows;
  private long changesBefore;
  private long lastChanges;
  private boolean counts;
  private boolean hooked;
  private boolean waiting;
  private boolean succeeded;
  private boolean watched;
  private boolean adopting;
  private boolean releasesWrites;

  /** A try that meets a busy lock may zero SQLite's count, which is then no longer the stream's. */
  private boolean adopted;

  Execution(
      Connection connection,
      DatabaseFile file,
      TransactionTally tally,
      StoredColumnCheck storedColumns) {
    this.connection = connection;
    this.file = file;
    this.tally = tally;
    this.storedColumns = storedColumns;
    this.seen = connection.rowCounts();
  }

  /** {@code innerCheck} refuses those queries of its functions that the token may not run. */
  void begin(Prepared statement, boolean rowsWanted, @Nullable Consumer<Footprint> innerCheck) {
    prepared = statement;
    planCheck = null;
    commitCheck = null;
    rightsCheck = innerCheck;
    checkFunctionQueriesWith(innerCheck);
    wantRows = rowsWanted;
    changesBefore = connection.totalChanges();
    seen.clear();
    connection.rowUpdate().clear();
    storedColumns.beginStatement();
    counts = false;
    lastChanges = statement.writes() ? connection.changes() : 0;
    waiting = false;
    watched = false;
    succeeded = false;
    adopted = false;
    releasesWrites = statement.kind() == Kind.RELEASE && connection.isWriting();
  }

  /**
   * Shows the statement's final plan, and those of its functions' queries, to {@code check}, which
   * refuses one by throwing.
   */
  void checkPlanWith(Consumer<Footprint> check) {
    planCheck = check;
    checkFunctionQueriesWith(rightsCheck == null ? check : rightsCheck.andThen(check));
  }

  private void checkFunctionQueriesWith(@Nullable Consumer<Footprint> check) {
    connection
        .functionWork()
        .setPlanCheck(check == null ? null : query -> check.accept(Footprint.of(query)));
  }

  void checkCommitWith(Runnable check) {
    commitCheck = check;
  }

  @Override
  public void beforeCommit() {
    if (commitCheck != null) {
      commitCheck.run();
    }
  }

  /** Whether a token's rights were checked, which holds only for the schema of that moment. */
  @Override
  public boolean wasCheckedForRights() {
    return rightsCheck != null;
  }

  boolean isUnderWay() {
    return prepared != null;
  }

  @Override
  public Prepared prepared() {
    return requireNonNull(prepared);
  }

  /**
   * Call it outside the sandbox's walls. When the commit of a RELEASE fails, SQLite rolls the
   * transaction back and yet keeps it open, empty. This ends it, as a failed COMMIT does.
   */
  void end() {
    prepared = null;
    if (releasesWrites && !connection.isAutocommit() && !connection.isWriting()) {
      connection.execute("ROLLBACK");
    }
  }

  /**
   * Runs the statement to its end, and writes the fields of its result. False means that it waits
   * for the write lock. Unless it returns true, the caller drops what it wrote.
   */
  boolean advance(PipelineTerms terms, boolean recursiveTriggers) {
    if (waiting) {
      checkPatience(terms);
    }
    // Counting costs an upcall for each row, and a restriction may arrive until the commit is
    // logged.
    counts = connection.hasTemporaryDatabase() || prepared().traits().mayAddOrUpdate();
    long chargedBytes = terms.answer().chargedBytes();
    boolean finished = false;
    try {
      boolean checks = prepared().writes() && storedColumns.beforeWriting(prepared());
      Kind kind = prepared().kind();
      connection
          .rowsByTable()
          .restart(kind == Kind.DROP || (kind.changesRows() && file.hasListeners()));
      if (counts || checks || connection.rowsByTable().isOn()) {
        hookRows();
      }
      finished = attemptInTime(terms, recursiveTriggers && prepared().writes());
    } finally {
      if (hooked) {
        hooked = false;
        connection.countRows(false);
      }
      if (!finished) {
        terms.answer().refundTo(chargedBytes);
      }
    }
    waiting = !finished;
    succeeded = finished;
    if (waiting && file.snapshotWasStale() && file.holdsSnapshot()) {
      throw SQLITE_BUSY_SNAPSHOT.because(
          "database is locked: another stream has committed since this transaction first read;"
              + " roll back and try again, or start with BEGIN IMMEDIATE");
    }
    return finished;
  }

  private void hookRows() {
    hooked = true;
    connection.countRows(true);
  }

  /**
   * SQLite is compiling the running statement again, or one within it. The new program may update
   * rows though the first did not.
   */
  @Override
  public void onCompilingUpdate() {
    if (prepared().kind().changesRows() && !prepared().traits().mayUpdate()) {
      prepared().traits().onLateUpdate();
      hookRows();
    }
  }

  @Override
  public void beforeUpdate(RowUpdate update) {
    storedColumns.check(update, prepared().statement());
  }

  private static void checkPatience(PipelineTerms terms) {
    if (terms.isOutOfTime()) {
      throw terms.lockedOut();
    }
    terms.checkBeforeStatement();
  }

  private boolean attemptInTime(PipelineTerms terms, boolean mayRecurse) {
    UncheckedRun run = prepared().uncheckedRun();
    run.begin(terms.nanosLeftAtStart(), mayRecurse, waiting);
    try {
      return attempt(terms);
    } catch (SqliteException e) {
      throw run.explain(e);
    } finally {
      run.end();
    }
  }

  private boolean attempt(PipelineTerms terms) {
    long startNanos = terms.checkedNanos();
    Prepared current = prepared();
    Statement statement = current.statement();
    AnswerWriter answer = terms.answer();
    // Charged first, because once a write has finished it is too late to refuse it.
    answer.charge(current.columnsCharge());
    var _ = file.takeRefusedLock();
    Step step = firstStep(current);
    if (step == Step.BUSY) {
      checkWaitsForLock();
      return false;
    }
    refreshColumns(current, step);
    Buffer out = answer.out().put(current.columns());
    long rows = 0;
    for (; step == Step.ROW; step = statement.step()) {
      rows += current.countsTable() ? statement.getLong(0) : 1;
      if (wantRows) {
        writeRow(current, answer);
      }
    }
    if (step == Step.BUSY) {
      checkWaitsForLock();
      return false;
    }
    connection.rowUpdate().throwIfRefused();
    long affected = current.kind().changesRows() ? connection.changes() : 0;
    long rowsRead = estimateRowsRead(current, rows, affected);
    terms.addRowsRead(rowsRead);
    writeCount(out, StmtResult.AFFECTED_ROW_COUNT_FIELD_NUMBER, affected);
    WireWriter.signed(out, StmtResult.LAST_INSERT_ROWID_FIELD_NUMBER, connection.lastInsertRowid());
    // A write's count includes its searches of tables that the token may not read.
    boolean hidesReads = wasCheckedForRights() && current.writes();
    writeCount(out, StmtResult.ROWS_READ_FIELD_NUMBER, hidesReads ? 0 : rowsRead);
    long written = rowsWritten();
    writeCount(out, StmtResult.ROWS_WRITTEN_FIELD_NUMBER, written);
    long nanos = terms.nowNanos() - startNanos;
    current.onFinished(nanos);
    terms.onRan(current, /* failed= */ false, nanos, rowsRead, written);
    if (nanos != 0) {
      WireWriter.real(out, StmtResult.QUERY_DURATION_MS_FIELD_NUMBER, nanos / NANOS_PER_MILLI);
    }
    return true;
  }

  private Step firstStep(Prepared current) {
    if (!checkPatterns(current)) {
      return Step.BUSY;
    }
    checkPlan(current);
    if (!adoptChanges(current) || !watch(current)) {
      return Step.BUSY;
    }
    // An EXPLAIN shows the plan for an index that has no blobs.
    return current.isExplain()
        ? connection.withIndexedPatterns(current.statement()::step)
        : current.statement().step();
  }

  /** False if that has to wait for the write lock, as the statement would. */
  private boolean checkPatterns(Prepared current) {
    PatternRanges ranges = current.patternRanges();
    if (ranges == null || current.isExplain()) {
      return true;
    }
    if (waiting) {
      // The stream that had the lock may have stored a blob.
      current.statement().rewind();
      adopted = false;
    }
    // The check reads, and a transaction that has read cannot outwait another's commit.
    boolean locksFirst =
        current.writes()
            && !current.traits().writesOnlyTemporaryTables()
            && !connection.isAutocommit()
            && !file.holdsSnapshot();
    if (locksFirst && !takeWriteLock()) {
      return false;
    }
    ranges.check();
    return true;
  }

  private void checkPlan(Prepared current) {
    // A statement that has waited is already running, unless checkPatterns has rewound it.
    if (planCheck != null && (!waiting || current.patternRanges() != null)) {
      planCheck.accept(Footprint.of(current.statement()));
    }
  }

  /** SQLite also says that it is busy when it cannot open a savepoint within a statement. */
  private void checkWaitsForLock() {
    if (!file.takeRefusedLock()) {
      throw connection.busyError();
    }
  }

  private static void writeCount(Buffer out, int field, long count) {
    if (count != 0) {
      WireWriter.number(out, field, count);
    }
  }

  /** False if that has to wait for the write lock, as the statement would. */
  private boolean adoptChanges(Prepared current) {
    if (adopted || !current.traits().callsChangesWhileChanging()) {
      return true;
    }
    adopting = true;
    try {
      if (!connection.adoptChanges(/* inMain= */ !current.traits().writesOnlyTemporaryTables())) {
        return false;
      }
    } finally {
      adopting = false;
      seen.clear();
      connection.rowsByTable().restart(connection.rowsByTable().isOn());
    }
    adopted = true;
    lastChanges = connection.changes();
    return true;
  }

  /**
   * Has the rollback detector watch a statement that may fail and yet leave the rows of its
   * triggers, or of a DROP's cascades, in an open transaction. False if that has to wait for the
   * write lock, as the statement would.
   */
  private boolean watch(Prepared current) {
    boolean mayLeaveRows = current.traits().writesThroughTriggers() || dropsMainTable();
    if (!current.writes() || !mayLeaveRows || connection.isAutocommit()) {
      return true;
    }
    if (!tally.isWatchedForRollback() && !takeWriteLock()) {
      return false;
    }
    tally.setWatchedForRollback();
    connection.rollbackDetector().watchNext();
    watched = true;
    return true;
  }

  /**
   * The rollback detector does that, as it joins the open transaction. False if the lock is busy.
   */
  private boolean takeWriteLock() {
    Connection.History history = connection.history();
    if (connection.rollbackDetector().join(lastChanges)) {
      return true;
    }
    // That has zeroed SQLite's count, which the next try must adopt again.
    connection.setHistory(history);
    adopted = false;
    return false;
  }

  /** Whether a statement that failed has kept what it did until then, as under {@code OR FAIL}. */
  boolean keptChanges() {
    if (watched) {
      return !connection.rollbackDetector().sawUndo();
    }
    // With no trigger to write first, whatever was kept includes rows of the statement's own.
    return file.isSealed()
        || (connection.totalChanges() > changesBefore && connection.changes() > 0);
  }

  private boolean dropsMainTable() {
    return prepared().kind() == Kind.DROP && !prepared().traits().writtenTables().names().isEmpty();
  }

  /** Whether a DROP that failed, as at a trigger's {@code RAISE(FAIL)}, has left rows deleted. */
  boolean droppedHalfway() {
    return dropsMainTable() && !connection.rowsByTable().names().isEmpty() && keptChanges();
  }

  /** Whether it is known to have changed rows of the main database, undone or not. */
  boolean hasSeenRows() {
    return counts && seen.inserted() + seen.updated() + seen.deleted() > 0;
  }

  /**
   * Whether it failed after {@code REPLACE} had deleted a row, and before it stored its first one.
   * An index's expression can fail there, and SQLite keeps no journal to undo a write of one row.
   */
  boolean wasReplacing() {
    Kind kind = prepared().kind();
    return (kind == Kind.INSERT || kind == Kind.UPDATE)
        && seen.deleted() > 0
        && seen.inserted() + seen.updated() == 0;
  }

  /** For a statement that failed. False only if it is certain that none of its work is left. */
  boolean mayHaveLeftRows() {
    return prepared().writes()
        && (!counts || !seen.isEmpty())
        && !(watched && connection.rollbackDetector().sawUndo());
  }

  private static void writeRow(Prepared current, AnswerWriter answer) {
    try {
      answer.writeRow(current.statement(), current.columnCount());
    } catch (RuntimeException | Error e) {
      abortWrite(current);
      throw e;
    }
  }

  private static void refreshColumns(Prepared current, Step first) {
    try {
      current.refreshColumns();
    } catch (RuntimeException e) {
      if (first == Step.ROW) {
        abortWrite(current);
      }
      throw e;
    }
  }

  /** A write that has begun to give rows would commit as it is reset. */
  private static void abortWrite(Prepared current) {
    if (current.writes()) {
      current.statement().abort();
    }
  }

  /** The larger of two counts, because one row may be in both. */
  private static long estimateRowsRead(Prepared current, long returned, long affected) {
    boolean readsTable = current.traits().readsTable();
    long found =
        switch (current.kind()) {
          case UPDATE, DELETE -> affected;
          case PLAIN -> readsTable ? returned : 0;
          default -> 0;
        };
    return readsTable ? Math.max(found, current.statement().takeRowsVisited()) : found;
  }

  /**
   * SQLite's count includes temporary tables, and a full-text table writes its rows during later
   * statements too. Where temporary rows were replaced, this errs on the low side.
   */
  private long rowsWritten() {
    long all = connection.totalChanges() - changesBefore;
    long certain = Math.min(all, seen.inserted() + seen.updated());
    return prepared().traits().writesOnlyTemporaryTables()
        ? certain
        : Math.max(certain, all - seen.temporary());
  }

  /** What the statement has done, if none of it is rolled back. */
  Effect effect() {
    Prepared current = prepared();
    Traits traits = current.traits();
    long rows = rowsWritten();
    if (!current.writes()
        || traits.writesOnlyTemporaryTables()
        || traits.kind().controlsTransaction()) {
      return rows == 0 ? Effect.NONE : new Effect(rows, Change.NONE, Change.NONE);
    }
    boolean adds =
        traits.createsTableOrIndex() || (traits.mayInsert() && seen.inserted() > seen.deleted());
    Change change = adds ? Change.ADDS : Change.WRITES;
    return traits.kind() == Kind.DELETE || traits.kind() == Kind.DROP
        ? new Effect(
            rows,
            Change.DELETES,
            triggersDidMoreThanDelete(traits) ? change : Change.NONE,
            changedTables(traits))
        : new Effect(rows, change, Change.NONE, changedTables(traits));
  }

  /**
   * Rows are counted by table only while somebody listens. Until then, this errs on the high side.
   */
  private TableChanges changedTables(Traits traits) {
    if (!connection.rowsByTable().isOn() || traits.kind() == Kind.DROP) {
      return traits.writtenTables().possible();
    }
    long all = connection.totalChanges() - changesBefore;
    // SQLite does not count the rows of a trigger's statement that stopped halfway.
    boolean inDoubt = !succeeded || (all > 0 && traits.mayUseVirtualTable());
    return traits
        .writtenTables()
        .actual(connection.rowsByTable(), connection.changes(), all, inDoubt);
  }

  /** A virtual table may keep a new row in memory, where it is not counted. */
  private boolean triggersDidMoreThanDelete(Traits traits) {
    boolean unseen = !counts || traits.mayUseVirtualTable();
    return (traits.triggersMayInsert() && (unseen || seen.inserted() > 0))
        || (traits.triggersMayUpdate() && (unseen || seen.updated() > 0));
  }

  /** Whether this statement and those before it write with nothing but DELETE and DROP. */
  @Override
  public boolean transactionOnlyDeletes() {
    Kind kind = prepared().kind();
    return tally.total().own().compareTo(Change.DELETES) <= 0
        && (kind == Kind.DELETE
            || kind == Kind.DROP
            || kind.controlsTransaction()
            || !prepared().writes());
  }

  @Override
  public Effect transactionEffect() {
    return tally.total().plus(effect());
  }

  /**
   * False for a query, which can commit only from within a function, and then carries on. So does a
   * statement for which {@code changes()} is being set.
   */
  @Override
  public boolean endsAtCommit() {
    return !adopting && (prepared().writes() || prepared().kind().controlsTransaction());
  }
}
