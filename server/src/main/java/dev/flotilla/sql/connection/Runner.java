package dev.flotilla.sql.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.StoredOperations;
import dev.flotilla.sql.sandbox.TableNames;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.TransactionTally;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.action.RowsByTable;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.WriteKey;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on one open connection, one at a time. Errors for the client are {@link
 * SqlFailure}s.
 */
public final class Runner {
  private final Connection connection;
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final StatementCache statements;
  private final Compiler compiler;
  private final Transaction transaction;
  private final StatementCheck checks;
  private final Execution execution;
  private final SchemaUpkeep upkeep;
  private final Limits limits;
  private final DatabaseFile file;
  private final TransactionTally tally;

  /** Whether foreign keys are off only for the statement that is under way. */
  private boolean hasSuspendedKeys;

  Runner(
      Connection connection,
      Sandbox sandbox,
      Freshness freshness,
      StatementCache statements,
      Compiler compiler,
      Transaction transaction,
      StatementCheck checks,
      Execution execution,
      SchemaUpkeep upkeep,
      Limits limits) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.statements = statements;
    this.compiler = compiler;
    this.transaction = transaction;
    this.checks = checks;
    this.execution = execution;
    this.upkeep = upkeep;
    this.limits = limits;
    this.file = sandbox.database();
    this.tally = transaction.tally();
  }

  public Transaction transaction() {
    return transaction;
  }

  public SchemaUpkeep upkeep() {
    return upkeep;
  }

  /** Gives up a statement that has not finished, if there is one. */
  public void dropStatement() {
    if (execution.isUnderWay()) {
      endStatement(/* succeeded= */ false);
    }
  }

  /**
   * Gives up the statement that waits for the write lock if it was compiled for an earlier schema.
   * The caller then starts it again.
   */
  public boolean dropIfOutdated() {
    if (!execution.isUnderWay() || sandbox.terms().isOutOfTime() || file.isSchemaAsSeen()) {
      return false;
    }
    keepingHistory(this::dropStatement);
    return true;
  }

  /** Gives up a statement that has done nothing, as if it had never been started. */
  public void dropUnstarted() {
    keepingHistory(started()::release);
    endExecution();
  }

  /** Resetting a write zeroes {@code changes()}. */
  private void keepingHistory(Runnable reset) {
    Connection.History history = connection.history();
    reset.run();
    connection.setCounters(history);
  }

  /**
   * A token with the keys off is for rebuilding tables, but some tools turn them on as they
   * connect. SQLite compiles the DROP again as it starts, and then runs no ON DELETE action.
   */
  private void suspendKeysFor(Prepared prepared) {
    if (prepared.kind() == Kind.DROP && sandbox.terms().beginsWithKeysOff() && hasForeignKeys()) {
      hasSuspendedKeys = true;
      connection.setForeignKeys(false);
    }
  }

  private void endExecution() {
    if (hasSuspendedKeys) {
      hasSuspendedKeys = false;
      connection.setForeignKeys(true);
    }
    execution.end();
  }

  /** The statement that is ready for {@link #advance}. */
  public Prepared started() {
    return execution.prepared();
  }

  public void checkPlanOfStarted(Consumer<Footprint> check) {
    execution.checkPlanWith(check);
  }

  /** {@code check} refuses a commit of the statement's by throwing. It must run no SQL. */
  public void checkCommitOfStarted(Runnable check) {
    execution.checkCommitWith(check);
  }

  /** For such a check: whether the commit has a change of the main database's definitions. */
  public boolean isCommittingDefinition() {
    return file.changesSettings();
  }

  /** Tests what the started statement opens, which costs several compilations. No PRAGMA passes. */
  public boolean testPlanOfStarted(Predicate<Footprint> test) {
    Prepared prepared = started();
    boolean isPragma = SqlTokens.ofStatement(prepared.statement().sql()).isAt("PRAGMA");
    return !isPragma
        && !prepared.isExplain()
        && transaction.whileCompiling(() -> test.test(Footprint.of(prepared.statement())));
  }

  /** Whether the latest statement, which was a DROP, has changed rows of this table. */
  public boolean hasDropChanged(String table) {
    Set<String> changed = connection.rowsByTable().names();
    return changed.contains(table)
        || changed.stream().anyMatch(name -> TableNames.isShadow(name, table::equals));
  }

  /** How many rows the latest statement, which was a DROP, was seen to change in stored tables. */
  public long rowsSeenOfDrop() {
    RowsByTable seen = connection.rowsByTable();
    return seen.names().stream()
        .map(seen::of)
        .mapToLong(rows -> rows.inserted() + rows.updated() + rows.deleted())
        .sum();
  }

  public SchemaMemo schema() {
    return file.seenSchema();
  }

  /** Gets a statement ready for {@link #advance}. */
  public void start(StatementRequest request) {
    transaction.endLongHalt();
    boolean wasInTransaction = transaction.beginCompiling();
    Prepared prepared;
    try {
      freshness.beforeStatement();
      // A write has other Traits without its cascades, so the cache keeps the two apart.
      int hash = hasForeignKeys() ? request.textHash() : ~request.textHash();
      prepared = transaction.isLost() ? null : statements.get(request, hash);
      if (prepared == null) {
        // Once the time is up, only a ROLLBACK is worth compiling.
        if (!transaction.isOpen()) {
          sandbox.checkProgress();
        }
        prepared =
            transaction.isLost() ? compiler.inspect(request) : compiler.single(request, hash);
      }
    } catch (SqliteException e) {
      sandbox.terms().onRejected(StatementShape.of(new String(request.copyText(), UTF_8)));
      throw transaction.failCompiling(e, wasInTransaction);
    } finally {
      transaction.endCompiling();
    }
    admit(prepared, request);
  }

  public boolean hasForeignKeys() {
    return sandbox.guard().knowsForeignKeysAreOn() || connection.history().foreignKeys();
  }

  /** Gets a script's next statement ready for {@link #advance}. False at the script's end. */
  public boolean startNext(Script script) {
    transaction.endLongHalt();
    boolean wasInTransaction = transaction.beginCompiling();
    Prepared prepared;
    try {
      freshness.beforeStatement();
      prepared = compiler.next(script, !transaction.isLost());
    } catch (SqliteException e) {
      throw transaction.failCompiling(e, wasInTransaction);
    } finally {
      transaction.endCompiling();
    }
    if (prepared != null) {
      admit(prepared, null);
    }
    return prepared != null;
  }

  public DescribeResult describe(StatementRequest request) {
    sandbox.terms().checkBeforeStatement();
    Prepared prepared =
        transaction.whileCompiling(() -> {
          freshness.beforeStatement();
          return compiler.inspect(request);
        });
    try {
      DescribeResult description = prepared.describe();
      sandbox.terms().answer().charge(description.getSerializedSize());
      return description;
    } finally {
      prepared.release();
    }
  }

  private void admit(Prepared asked, @Nullable StatementRequest request) {
    Prepared prepared = asked;
    try {
      Consumer<Footprint> innerCheck = checks.check(prepared);
      if (prepared.readsDataVersion()) {
        // It is a counter of the connection.
        sandbox.guard().tieStream();
      }
      if (connection.isAutocommit()) {
        sandbox.setReadOnlyTransaction(prepared.beginsReadOnly());
      }
      file.setKeepsWriterVersion(
          sandbox.terms().isUpgradeDeferred() && !sandbox.terms().isUpkeep());
      SqlFailure refusal = prepared.writes() ? sandbox.writeRefusal() : null;
      if (refusal != null) {
        if (prepared.kind() != Kind.BEGIN) {
          throw refusal;
        }
        // Clients begin with IMMEDIATE by habit, and a reader must not hold the write lock.
        prepared = compiler.own("BEGIN");
        asked.release();
      }
      if (request == null) {
        Arguments.bindNone(prepared);
      } else {
        request.bind(prepared);
      }
      execution.begin(prepared, request != null && request.wantsRows(), innerCheck);
      suspendKeysFor(prepared);
    } catch (RuntimeException e) {
      sandbox.terms().onRejected(prepared.shape());
      prepared.release();
      throw e instanceof SqliteException error ? SqlFailure.of(error, limits) : e;
    }
  }

  /** Runs the statement to its end, or else to a busy write lock, and then returns false. */
  public boolean advance() {
    Prepared prepared = execution.prepared();
    if (prepared.kind() == Kind.ROLLBACK
        && (transaction.isLost() || transaction.hasFailedCommit())) {
      // Nothing is left for it to undo.
      transaction.onFinished();
      prepared.release();
      endExecution();
      return true;
    }
    PipelineTerms terms = sandbox.terms();
    boolean wasInTransaction = !connection.isAutocommit();
    boolean finished;
    try {
      connection.setBrief(terms.isBrief());
      if (prepared.kind() == Kind.ROLLBACK) {
        file.onRollingBack();
      } else {
        sandbox.enforce(execution);
      }
      if (prepared.kind() == Kind.COMMIT && !terms.isUpkeep()) {
        file.onCommitting();
      }
      finished = execute(prepared, terms);
    } catch (SqliteException e) {
      if (e.getCause() != null) {
        freshness.onCutShort();
      }
      if (e.getCause() instanceof NeedsWorker) {
        throw giveUp(prepared, terms);
      }
      throw fail(SqlFailure.of(e, limits), e.code(), wasInTransaction, e.mayStopHalfway());
    } catch (NeedsWorker _) {
      throw giveUp(prepared, terms);
    } catch (SqlFailure e) {
      throw fail(e, ResultCode.ERROR, wasInTransaction, /* mayStopHalfway= */ false);
    } finally {
      sandbox.relax();
    }
    if (finished) {
      transaction.onFinished();
      file.onFinished();
      keepEffect(/* mayHaveUncountedRows= */ false);
      tally.follow(prepared.traits());
      endStatement(/* succeeded= */ true);
    }
    try {
      transaction.settle();
    } catch (SqlFailure refusal) {
      // A large commit needs room on disk after SQLite has made it.
      if (wasInTransaction) {
        transaction.lose(refusal);
      }
      throw refusal;
    }
    return finished;
  }

  private boolean execute(Prepared prepared, PipelineTerms terms) {
    try {
      return execution.advance(terms, sandbox.guard().mayRecurseInTriggers());
    } catch (SqliteException e) {
      StoredOperations.checkPlace(e, prepared.statement());
      throw e;
    }
  }

  /** SQLite does not count the rows of a trigger's statement that stopped halfway. */
  private void keepEffect(boolean mayHaveUncountedRows) {
    TransactionTally.Effect effect = execution.effect();
    tally.add(effect);
    WriteKey key = sandbox.terms().writeKey();
    if (key != null
        && !sandbox.terms().isUpkeep()
        && effect.own() != TransactionTally.Change.NONE
        && (effect.rowsWritten() > 0
            || mayHaveUncountedRows
            || !execution.prepared().kind().changesRows())) {
      tally.onWrite(key);
    }
  }

  /** The stream ends next, and {@code PooledConnection} clears up after the statement. */
  private NeedsWorker giveUp(Prepared prepared, PipelineTerms terms) {
    prepared.onGaveUp(terms.nowNanos() - terms.checkedNanos());
    return NeedsWorker.INSTANCE;
  }

  private void endStatement(boolean succeeded) {
    Prepared prepared = execution.prepared();
    endExecution();
    if (!succeeded) {
      // Otherwise the rows would be counted for the statement's next run, which may be another
      // database's.
      var _ = prepared.statement().takeRowsVisited();
    }
    prepared.release();
    if (prepared.kind().changesRows()) {
      connection.onRowsChanged();
    }
    freshness.afterStatement(prepared, succeeded);
  }

  private SqlFailure fail(
      SqlFailure failure, int code, boolean wasInTransaction, boolean mayStopHalfway) {
    sandbox.relax();
    PipelineTerms terms = sandbox.terms();
    terms.onRan(
        execution.prepared(), /* failed= */ true, terms.nowNanos() - terms.checkedNanos(), 0, 0);
    // An interrupt can arrive just after a statement has finished, which SQLite does not undo.
    boolean mayHaveFinished = code == ResultCode.INTERRUPT && execution.endsAtCommit();
    execution.prepared().statement().reset();
    boolean mayLackUndo = mayStopHalfway || (code == ResultCode.ERROR && execution.wasReplacing());
    boolean mayBeHalfDone =
        (mayLackUndo && execution.mayHaveLeftRows())
            || connection.rowUpdate().wasRefused()
            || execution.droppedHalfway();
    if (execution.keptChanges()) {
      keepEffect(execution.hasSeenRows());
    } else if (execution.mayHaveLeftRows() && execution.prepared().traits().mayInsert()) {
      tally.add(TransactionTally.Effect.FAILED);
    }
    endStatement(/* succeeded= */ false);
    transaction.settle();
    // OR ROLLBACK is the client's own wish, and leaves the stream in autocommit as in SQLite.
    boolean rolledBack = wasInTransaction && code != ResultCode.CONSTRAINT;
    if (connection.isAutocommit() ? rolledBack : mayHaveFinished || mayBeHalfDone) {
      transaction.lose(failure);
    }
    return failure;
  }

  /** False if the stream has more on the connection than can be packed. */
  public boolean pack(StreamState.Builder state) {
    if (transaction.isOpen() || isTied()) {
      return false;
    }
    state.mergeFrom(numbers());
    return true;
  }

  public StreamState numbers() {
    Connection.History history = connection.history();
    return StreamState.newBuilder()
        .setForeignKeysOff(!history.foreignKeys())
        .setLastInsertRowid(history.lastInsertRowid())
        .setChanges(history.changes())
        .setTotalChanges(history.totalChanges())
        .setHasFailedCommit(transaction.hasFailedCommit())
        .build();
  }

  public boolean isTied() {
    return sandbox.guard().tiesStream();
  }

  public void unpack(StreamState state) {
    transaction.setFailedCommit(state.getHasFailedCommit());
    sandbox.guard().setForeignKeysOn(!state.getForeignKeysOff());
    connection.setHistory(
        new Connection.History(
            !state.getForeignKeysOff(),
            state.getLastInsertRowid(),
            state.getChanges(),
            state.getTotalChanges()));
  }
}
