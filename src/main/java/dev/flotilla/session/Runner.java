package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.TRANSACTION_LOST;

import dev.flotilla.fleet.Limits;
import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Connection.Limit;
import dev.flotilla.sqlite.ResultCode;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.SqliteException;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.move.StreamState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on one open connection, one at a time, and keeps track of their transaction.
 * Errors for the client are {@link SqlFailure}s.
 *
 * <p>When a limit or a fault rolls an explicit transaction back, it is <em>lost</em>: the client
 * may already have sent its next statements, which must not run in autocommit. They fail until the
 * client's own ROLLBACK.
 */
final class Runner {
  /** An idle connection drops its cached pages once it has grown by this much. */
  private static final int IDLE_BYTES = 9 * Backing.PAGE_BYTES;

  private final Limits limits;
  private final Sandbox sandbox;
  private final DatabaseFile file;
  private final Connection connection;
  private final Compiler compiler;
  private final Freshness freshness;
  private final Tally tally = new Tally();
  private @Nullable SqlFailure lost;

  /** The least memory that it has had since it last dropped its pages. */
  private long leanBytes;

  Runner(Sessions.Shared shared, Sandbox sandbox) {
    this.limits = shared.limits();
    this.sandbox = sandbox;
    this.file = sandbox.database();
    int schemaCookie = file.schemaCookie();
    try {
      this.connection = shared.library().open(sandbox);
    } catch (SqliteException e) {
      throw SqlFailure.of(e, limits);
    }
    connection.setLimit(Limit.VALUE_BYTES, limits.valueBytes());
    connection.setLimit(Limit.STATEMENT_BYTES, limits.statementBytes());
    connection.setLimit(Limit.COLUMNS, limits.columns());
    connection.setLimit(Limit.PARAMETERS, limits.parameters());
    StatementCache statements = new StatementCache();
    this.compiler = new Compiler(connection, sandbox.guard(), statements, limits);
    this.freshness = new Freshness(connection, file, statements, schemaCookie);
  }

  /** Gets a statement ready for {@link #advance}. */
  Execution start(String sql, Stmt stmt, Terms terms) {
    Prepared prepared =
        compile(terms, () -> lost == null ? compiler.single(sql) : compiler.inspect(sql));
    return admit(prepared, stmt, terms, !stmt.hasWantRows() || stmt.getWantRows());
  }

  /** Gets a script's next statement ready for {@link #advance}. Null at the script's end. */
  @Nullable Execution startNext(Script script, Terms terms) {
    Prepared prepared =
        this.<@Nullable Prepared>compile(terms, () -> compiler.next(script, lost == null));
    return prepared == null ? null : admit(prepared, Stmt.getDefaultInstance(), terms, false);
  }

  DescribeResult describe(String sql, Terms terms) {
    terms.check();
    Prepared prepared = compile(terms, () -> compiler.inspect(sql));
    try {
      DescribeResult description = prepared.describe();
      terms.answer().charge(description.getSerializedSize());
      return description;
    } finally {
      prepared.release();
    }
  }

  private <T extends @Nullable Object> T compile(Terms terms, Supplier<T> compilation) {
    boolean wasInTransaction = !connection.isAutocommit();
    try {
      if (!wasInTransaction) {
        freshness.endTransaction();
      }
      sandbox.enforce(terms, null);
      freshness.beforeStatement();
      return compilation.get();
    } catch (SqliteException e) {
      SqlFailure failure = SqlFailure.of(e, limits);
      // Compiling runs statements of SQLite's own, whose failure can roll a transaction back.
      if (wasInTransaction && connection.isAutocommit()) {
        lose(failure);
      }
      throw lost == null || wasInTransaction ? failure : lost;
    } finally {
      sandbox.relax();
    }
  }

  private Execution admit(Prepared asked, Stmt stmt, Terms terms, boolean wantRows) {
    Prepared prepared = asked;
    try {
      if (prepared.kind() != Kind.ROLLBACK) {
        if (lost != null) {
          throw lost;
        }
        terms.check();
      }
      if (connection.isAutocommit()) {
        sandbox.setReadOnlyTransaction(prepared.beginsReadOnly());
      }
      SqlFailure refusal = prepared.writes() ? sandbox.writeRefusal(terms) : null;
      if (refusal != null) {
        if (prepared.kind() != Kind.BEGIN) {
          throw refusal;
        }
        // Clients begin with IMMEDIATE by habit, and a reader must not hold the write lock.
        prepared.release();
        prepared = compiler.single("BEGIN");
      }
      Arguments.bind(prepared, stmt);
      return new Execution(connection, file, tally, prepared, terms, wantRows);
    } catch (RuntimeException e) {
      prepared.release();
      throw e instanceof SqliteException error ? SqlFailure.of(error, limits) : e;
    }
  }

  /** Runs a statement to its end, or else to a busy write lock, and then returns null. */
  @Nullable StmtResult advance(Execution execution) {
    Prepared prepared = execution.prepared();
    if (lost != null) {
      lost = null;
      prepared.release();
      return StmtResult.getDefaultInstance();
    }
    boolean wasInTransaction = !connection.isAutocommit();
    StmtResult result;
    try {
      if (prepared.kind() != Kind.ROLLBACK) {
        sandbox.enforce(execution.terms(), execution);
      }
      result = execution.advance();
    } catch (SqliteException e) {
      throw fail(execution, SqlFailure.of(e, limits), e.code(), wasInTransaction);
    } catch (SqlFailure e) {
      throw fail(execution, e, ResultCode.ERROR, wasInTransaction);
    } catch (RuntimeException | Error e) {
      sandbox.relax();
      prepared.release();
      throw e;
    } finally {
      sandbox.relax();
    }
    if (result != null) {
      if (prepared.kind().changesRows()) {
        connection.onRowsChanged();
      }
      prepared.release();
      tally.add(execution.effect());
      tally.follow(prepared.traits());
      freshness.afterStatement(prepared, prepared.kind().rollsBack());
    }
    settle(execution.terms().isUpkeep());
    return result;
  }

  private SqlFailure fail(
      Execution execution, SqlFailure failure, int code, boolean wasInTransaction) {
    sandbox.relax();
    Prepared prepared = execution.prepared();
    prepared.release();
    if (prepared.kind().changesRows()) {
      connection.onRowsChanged();
    }
    if (execution.keptChanges()) {
      tally.add(execution.effect());
    }
    freshness.afterStatement(prepared, /* undone= */ true);
    settle();
    // An interrupt can arrive just after a statement has finished, which SQLite does not undo.
    boolean inDoubt =
        code == ResultCode.INTERRUPT && execution.endsAtCommit() && !connection.isAutocommit();
    // OR ROLLBACK is the client's own wish, and leaves the stream in autocommit as in SQLite.
    boolean rolledBack =
        wasInTransaction && connection.isAutocommit() && code != ResultCode.CONSTRAINT;
    if (inDoubt || rolledBack) {
      lose(failure);
    }
    return failure;
  }

  private void settle() {
    settle(/* upkeep= */ false);
  }

  private void settle(boolean upkeep) {
    long rowsWritten = upkeep ? Backing.UPKEEP : tally.total().rowsWritten();
    if (connection.isAutocommit()) {
      tally.reset();
    }
    file.settle(rowsWritten);
  }

  private void lose(SqlFailure cause) {
    sandbox.relax();
    rollBack();
    lost =
        TRANSACTION_LOST.because(
            "the transaction was rolled back (%s); send ROLLBACK to carry on"
                .formatted(cause.getMessage()));
  }

  /** Whether the client has a transaction to end, which may be a lost one. */
  boolean inTransaction() {
    return lost != null || !connection.isAutocommit();
  }

  void rollBack() {
    lost = null;
    if (!connection.isAutocommit()) {
      connection.execute("ROLLBACK");
    }
    freshness.onUndone();
    settle();
  }

  /** Sheds memory at the end of a pipeline. The Backing has the pages cached anyway. */
  void rest() {
    if (connection.isAutocommit()) {
      freshness.endTransaction();
    }
    leanBytes = Math.min(leanBytes, sandbox.memoryBytes());
    if (sandbox.memoryBytes() - leanBytes > IDLE_BYTES && connection.isAutocommit()) {
      dropCachedPages();
    }
  }

  /** Makes the connection as good as new, if that can be done. No transaction may be open. */
  boolean forgetStream() {
    connection.forgetHistory();
    return isPlain();
  }

  private boolean isPlain() {
    return !sandbox.guard().settingsChanged() && !connection.hasTemporaryDatabase();
  }

  @Nullable StreamState pack() {
    if (!isPlain()) {
      return null;
    }
    Connection.History history = connection.history();
    return StreamState.newBuilder()
        .setForeignKeysOff(!history.foreignKeys())
        .setLastInsertRowid(history.lastInsertRowid())
        .setChanges(history.changes())
        .setTotalChanges(history.totalChanges())
        .build();
  }

  void unpack(StreamState state) {
    connection.setHistory(
        new Connection.History(
            !state.getForeignKeysOff(),
            state.getLastInsertRowid(),
            state.getChanges(),
            state.getTotalChanges()));
  }

  /** For any thread. */
  void abandon() {
    connection.refusePatterns();
  }

  void dropCachedPages() {
    connection.releaseMemory();
    leanBytes = sandbox.memoryBytes();
  }

  long heapBytes() {
    return compiler.heapBytes();
  }

  void close() {
    compiler.close();
    connection.close();
  }
}
