package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.TRANSACTION_LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.change.TableChanges;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.connection.ConnectionPool.Bucket;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Needs;
import dev.flotilla.sql.sandbox.TableNames;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.sandbox.TransactionTally;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Connection.Limit;
import dev.flotilla.sqlite.Lookaside;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.TableRules;
import dev.flotilla.wire.shard.WriteKey;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
public final class Runner {
  // An idle connection drops its cached pages once it has more than this many.
  private static final int IDLE_PAGES = 6;
  private static final int IDLE_PAGES_IF_BUSY = 64;
  private static final int IDLE_PAGES_WITH_ROOM = 256;

  /** In a pool without room, only a connection that is used this often keeps pages or lookaside. */
  private static final long BUSY_NANOS = 10_000_000;

  private static final int OWN_HEAP_BYTES = 2048;

  private final ConnectionPool pool;
  private final ConnectionPool.Entry poolEntry;
  private final Limits limits;
  private final Sandbox sandbox;
  private final DatabaseFile file;
  private final Connection connection;
  private final StatementCache statements = new StatementCache();
  private final Compiler compiler;
  private final Freshness freshness;
  private final Definitions definitions;
  private final TransactionTally tally = new TransactionTally();
  private final Execution execution;
  private final RightsCheck rights;
  private @Nullable SqlFailure lost;

  /** Why the transaction takes only a ROLLBACK, or a ROLLBACK TO. */
  private @Nullable SqlFailure halted;

  private long haltedNanos;

  /** Whether the statement that compiles is in a transaction that has yet to read or write. */
  private boolean compilesUnpinned;

  private long changesBeforeCompiling;

  /** Whether this connection has made a definition that calls a JSON function. */
  private boolean hasDefinedJson;

  /** Whether this stream began with the very content that the last one left. */
  private boolean foundSameContent;

  private int lastFleetLevel;
  private long firstContentId;
  private long lastStreamNanos;

  /** Set if the connection is one of those that serve empty databases, which serve no other. */
  private @Nullable Bucket emptyBucket;

  private Runner(SessionResources shared, Sandbox sandbox, Bucket bucket) {
    this.pool = shared.connections();
    this.poolEntry = new ConnectionPool.Entry(this, bucket);
    this.limits = shared.limits();
    this.sandbox = sandbox;
    this.file = sandbox.database();
    try {
      this.connection = shared.library().connect(sandbox);
    } catch (SqliteException e) {
      sandbox.trim();
      throw SqlFailure.of(e, limits);
    }
    this.freshness = new Freshness(connection, sandbox, statements, bucket);
    this.compiler = new Compiler(connection, sandbox, statements, freshness, limits);
    this.definitions = new Definitions(connection, sandbox, freshness);
    this.rights = new RightsCheck(connection, sandbox, freshness, definitions);
    this.execution =
        new Execution(
            connection, file, tally, new StoredColumnCheck(sandbox, freshness, definitions));
  }

  /**
   * A connection for a new stream, which has loaded the database's schema.
   *
   * @param maySetAutoVacuum SQLite ignores that on a connection that has ever made a first page
   */
  public static Runner borrow(
      SessionResources shared,
      Backing backing,
      PipelineTerms terms,
      BooleanSupplier maySetAutoVacuum) {
    SchemaMemo memo;
    Bucket bucket;
    int pageCount;
    long contentId;
    backing.beginRead();
    try {
      memo = backing.schema();
      bucket = DatabaseFile.bucketOf(backing, shared);
      pageCount = backing.pageCount();
      contentId = backing.contentId();
    } finally {
      backing.endRead();
    }
    ConnectionPool pool = shared.connections();
    boolean needsNew = pageCount == 0 && maySetAutoVacuum.getAsBoolean();
    Runner runner = needsNew ? null : pool.take(bucket);
    if (runner == null) {
      Supplier<Runner> open =
          () -> new Runner(shared, new Sandbox(shared, backing, terms, memo), bucket);
      runner = needsNew ? pool.takeNew(open) : pool.takeOther(bucket, open);
    }
    runner.sandbox.attach(backing, terms, memo);
    runner.foundSameContent = runner.file.lastRead(contentId);
    runner.firstContentId = contentId;
    runner.lastFleetLevel = shared.level().getAsInt();
    if (needsNew) {
      // Its like would never take it from the pool.
      runner.sandbox.guard().spend();
    } else if (pageCount == 0) {
      runner.emptyBucket = bucket;
    }
    if (runner.freshness.hasLoaded(bucket)) {
      runner.takeLookaside();
    } else {
      runner.load(bucket);
    }
    return runner;
  }

  /** If that fails, the caller no longer has the connection. */
  private void load(Bucket bucket) {
    boolean loaded = false;
    boolean gaveUp = false;
    try {
      freshness.unload(bucket);
      takeLookaside();
      loadUnlimited();
      loaded = true;
    } catch (SqliteException e) {
      gaveUp = e.getCause() instanceof NeedsWorker;
      throw SqlFailure.of(e, limits);
    } finally {
      if (!loaded) {
        giveBack(/* sound= */ gaveUp, /* runsAgain= */ true);
      }
    }
  }

  /** Statements that end with their stream can be compiled in the lookaside, and may fill it. */
  private void takeLookaside() {
    connection.setLookaside(dropsSchemaSoon() ? Lookaside.FOR_COMPILING : Lookaside.FOR_RUNNING);
    compiler.setStatementsLast(!dropsSchemaSoon());
  }

  private boolean dropsSchemaSoon() {
    return poolEntry.hasVisitor || emptyBucket != null;
  }

  /** A stored schema loads even if the limits have been lowered since it was made. */
  private void loadUnlimited() {
    setLimits(Integer.MAX_VALUE);
    sandbox.enforce(null);
    try {
      freshness.load();
    } finally {
      sandbox.relax();
      setLimits(0);
    }
  }

  private void setLimits(int least) {
    connection.setLimit(Limit.VALUE_BYTES, Math.max(least, limits.valueBytes()));
    connection.setLimit(Limit.STATEMENT_BYTES, Math.max(least, limits.statementBytes()));
    connection.setLimit(Limit.COLUMNS, Math.max(least, limits.columns()));
    connection.setLimit(Limit.PARAMETERS, Math.max(least, limits.parameters()));
  }

  /**
   * Ends the stream. The connection goes to the pool only if it is sound, and holds nothing.
   *
   * @param runsAgain the stream's turn was thrown away, so it will want the schema again at once
   */
  public void giveBack(boolean sound, boolean runsAgain) {
    Bucket bucket = null;
    try {
      bucket = sound ? detach(runsAgain) : null;
    } finally {
      if (bucket == null) {
        pool.close(this);
      }
    }
    if (bucket != null) {
      pool.give(this, bucket);
    }
  }

  private @Nullable Bucket detach(boolean runsAgain) {
    Bucket blank = bucketWithoutSchema();
    if (!isFitForAnother(blank != null) || connection.hasTemporaryDatabase()) {
      return null;
    }
    dropStatement();
    rollBack();
    connection.forgetHistory();
    sandbox.guard().setForeignKeysOn(true);
    Bucket bucket = blank == null ? leaveSchema(runsAgain) : freshness.returnTo(blank);
    long nanos = sandbox.terms().checkedNanos();
    boolean isBusy = nanos - lastStreamNanos < BUSY_NANOS;
    lastStreamNanos = nanos;
    shed(pagesWorthKeeping(isBusy));
    if (dropsSchemaSoon() || (!isBusy && pool.isNearlyFull())) {
      // The next stream, of any connection, then finds this memory in the processor's cache.
      connection.setLookaside(Lookaside.NONE);
    }
    sandbox.trim();
    return bucket;
  }

  /**
   * Where a connection that has changed its schema can go without it. An account's next database is
   * likely to get the same first tables, or the same migration.
   */
  private @Nullable Bucket bucketWithoutSchema() {
    if (!sandbox.guard().hasAlteredTable()) {
      return emptyBucket;
    }
    return emptyBucket == null && freshness.schema().isPlain() ? freshness.spares() : null;
  }

  /**
   * With no header to read, SQLite goes by the format that it last had, and an upload may have
   * shown it any.
   */
  private boolean isFitForAnother(boolean dropsSchema) {
    return dropsSchema
        ? !file.hasMetOthersChange() && sandbox.guard().tryRenew()
        : !sandbox.guard().isSpent();
  }

  private @Nullable Bucket leaveSchema(boolean runsAgain) {
    Bucket bucket = freshness.detach();
    if (bucket == null || !poolEntry.hasVisitor || runsAgain) {
      return bucket;
    }
    // A read often follows a write, so after one the spare keeps the schema until the next miss.
    if (file.lastRead(firstContentId)) {
      freshness.unload(bucket.spares());
    }
    return bucket.spares();
  }

  /** Pages serve the next stream only if that is of the same database, and nobody else writes. */
  private int pagesWorthKeeping(boolean isBusy) {
    if (!foundSameContent) {
      // A hot database's version changes every few reads, and the next read is likely to share it.
      return isBusy ? IDLE_PAGES : 0;
    }
    return pool.hasRoom() ? IDLE_PAGES_WITH_ROOM : isBusy ? IDLE_PAGES_IF_BUSY : 0;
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
    execution.end();
  }

  /** Resetting a write zeroes {@code changes()}. */
  private void keepingHistory(Runnable reset) {
    Connection.History history = connection.history();
    reset.run();
    connection.setHistory(history);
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
        && whileCompiling(() -> test.test(Footprint.of(prepared.statement())));
  }

  /** Whether the latest statement, which was a DROP, has changed rows of this table. */
  public boolean hasDropChanged(String table) {
    Set<String> changed = connection.rowsByTable().names();
    return changed.contains(table)
        || changed.stream().anyMatch(name -> TableNames.isShadow(name, table::equals));
  }

  public boolean mayHaveIndexLists() {
    return freshness.schema().hasBacklog();
  }

  /** For a schema that is too large to read from its pages, a closer look that copies nothing. */
  public boolean isSeenToLackIndexLists() {
    return freshness.schema().isUnknown() && !whileCompiling(definitions::mayHaveIndexLists);
  }

  /** The definitions of the main database, with the open transaction's changes. */
  public List<Definition> definitions() {
    return whileCompiling(() -> {
      definitions.refresh(/* needsMain= */ true);
      return definitions.main();
    });
  }

  /** Takes full note of a change of the schema that this stream has committed. */
  public void reloadSchema() {
    freshness.onCutShort();
    var _ =
        whileCompiling(() -> {
          freshness.beforeStatement();
          return true;
        });
  }

  private <T> T whileCompiling(Supplier<T> work) {
    boolean wasInTransaction = beginCompiling();
    try {
      return work.get();
    } catch (SqliteException e) {
      throw failCompiling(e, wasInTransaction);
    } finally {
      endCompiling();
    }
  }

  public SchemaMemo schema() {
    return file.seenSchema();
  }

  public boolean isUpgradeDue() {
    int fleetLevel = file.fleetLevel();
    if (fleetLevel != lastFleetLevel && !inTransaction()) {
      // The schema may have changed since this stream's last statement.
      reloadSchema();
      lastFleetLevel = fleetLevel;
    }
    return schema().isUpgradeDue(fleetLevel);
  }

  /** Whether the next transactions are an upgrade's, which computes by the fleet's edition. */
  public void setUpgrading(boolean upgrading) {
    sandbox.terms().setUpkeep(upgrading);
    file.setUpgrading(upgrading);
  }

  /** Gets a statement ready for {@link #advance}. */
  public void start(StatementRequest request) {
    endLongHalt();
    boolean wasInTransaction = beginCompiling();
    Prepared prepared;
    try {
      freshness.beforeStatement();
      // A write has other Traits without its cascades, so the cache keeps the two apart.
      int hash = hasForeignKeys() ? request.textHash() : ~request.textHash();
      prepared = lost == null ? statements.get(request, hash) : null;
      if (prepared == null) {
        // Once the time is up, only a ROLLBACK is worth compiling.
        if (!inTransaction()) {
          sandbox.checkProgress();
        }
        prepared = lost == null ? compiler.single(request, hash) : compiler.inspect(request);
      }
    } catch (SqliteException e) {
      sandbox.terms().onRejected(StatementShape.of(new String(request.copyText(), UTF_8)));
      throw failCompiling(e, wasInTransaction);
    } finally {
      endCompiling();
    }
    admit(prepared, request);
  }

  public boolean hasForeignKeys() {
    return sandbox.guard().knowsForeignKeysAreOn() || connection.history().foreignKeys();
  }

  /** Gets a script's next statement ready for {@link #advance}. False at the script's end. */
  public boolean startNext(Script script) {
    endLongHalt();
    boolean wasInTransaction = beginCompiling();
    Prepared prepared;
    try {
      freshness.beforeStatement();
      prepared = compiler.next(script, lost == null);
    } catch (SqliteException e) {
      throw failCompiling(e, wasInTransaction);
    } finally {
      endCompiling();
    }
    if (prepared != null) {
      admit(prepared, null);
    }
    return prepared != null;
  }

  public DescribeResult describe(StatementRequest request) {
    sandbox.terms().checkBeforeStatement();
    Prepared prepared =
        whileCompiling(() -> {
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

  /**
   * Runs a write of ours that may edit the schema's table, fires no trigger and counts no row. The
   * open transaction must have the write lock, and must have raised the schema's version.
   */
  public void runUnchecked(String sql) {
    writeUnchecked(() -> connection.executeUnchecked(sql));
  }

  /** The same for a write of an ordinary table, which is cheaper in a large schema. */
  public void updateUnchecked(String sql) {
    writeUnchecked(() -> connection.updateUnchecked(sql));
  }

  public TransactionTally tally() {
    return tally;
  }

  public void noteChanged(String table) {
    tally.add(
        new TransactionTally.Effect(
            0,
            TransactionTally.Change.NONE,
            TransactionTally.Change.NONE,
            TableChanges.named(List.of(table))));
  }

  private void writeUnchecked(Runnable write) {
    beginCompiling();
    try {
      freshness.onDefining(/* inMain= */ true);
      write.run();
    } catch (SqliteException e) {
      throw failCompiling(e, /* wasInTransaction= */ true);
    } finally {
      sandbox.relax();
    }
  }

  public void withShortReals(Runnable work) {
    connection.withShortReals(work);
  }

  public void withFirstEdition(Runnable work) {
    connection.withFirstEdition(work);
  }

  /** Returns whether a transaction is open. */
  private boolean beginCompiling() {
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

  private void endCompiling() {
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

  private SqlFailure failCompiling(SqliteException error, boolean wasInTransaction) {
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

  private void admit(Prepared asked, @Nullable StatementRequest request) {
    Prepared prepared = asked;
    try {
      if (prepared.kind() != Kind.ROLLBACK) {
        if (lost != null) {
          throw lost;
        }
        if (halted != null && !prepared.kind().rollsBack()) {
          throw halted;
        }
        sandbox.terms().checkBeforeStatement();
        file.checkTemporaryEdition();
      }
      if (isTied() && prepared.definesTemporaryPattern()) {
        file.onTemporaryPattern();
      }
      if (prepared.needsWorker() || (prepared.isSlow() && !sandbox.terms().isAwaited())) {
        sandbox.terms().beforeLongWork();
      }
      Consumer<Footprint> innerCheck = checkRights(prepared);
      checkJsonIndexes(prepared);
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
    } catch (RuntimeException e) {
      sandbox.terms().onRejected(prepared.shape());
      prepared.release();
      throw e instanceof SqliteException error ? SqlFailure.of(error, limits) : e;
    }
  }

  private void checkJsonIndexes(Prepared prepared) {
    hasDefinedJson |= prepared.kind() == Kind.DEFINE && prepared.traits().usesJson();
    boolean mayMatter =
        freshness.schema().mayEmbedJson()
            || ((hasDefinedJson || prepared.traits().usesJson())
                && (freshness.isAheadOfSchema() || isTied()));
    if (mayMatter && prepared.kind().changesRows() && !prepared.keepsIndexesSound()) {
      sandbox.terms().beforeLongWork();
      // A migration's own definitions are far quicker to read than the programs of its writes.
      if (freshness.hasDefinedInMain() && !whileCompiling(definitions::mayEmbedJson)) {
        return;
      }
      var _ =
          whileCompiling(() -> {
            JsonIndexCheck.check(prepared, definitions);
            return true;
          });
      prepared.setKeepsIndexesSound();
    }
  }

  /** Gives the check of its functions' own queries, which only a token for tables has. */
  private @Nullable Consumer<Footprint> checkRights(Prepared prepared) {
    TableRules rules = sandbox.terms().tableRules();
    if (rules == null || prepared.kind().controlsTransaction()) {
      return null;
    }
    Needs needs = whileCompiling(() -> rights.check(prepared, rules));
    return query -> needs.checkInnerQuery(rules, query);
  }

  /** Runs the statement to its end, or else to a busy write lock, and then returns false. */
  public boolean advance() {
    Prepared prepared = execution.prepared();
    if (lost != null) {
      lost = null;
      halted = null;
      prepared.release();
      execution.end();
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
      finished = execution.advance(terms, sandbox.guard().mayRecurseInTriggers());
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
      halted = null;
      if (prepared.kind() == Kind.INSERT && connection.changes() == 0 && !terms.isUpkeep()) {
        sandbox.onInsertIgnored();
      }
      file.onFinished();
      keepEffect(/* mayHaveUncountedRows= */ false);
      tally.follow(prepared.traits());
      endStatement(/* succeeded= */ true);
    }
    try {
      settle();
    } catch (SqlFailure refusal) {
      // A large commit needs room on disk after SQLite has made it.
      if (wasInTransaction) {
        lose(refusal);
      }
      throw refusal;
    }
    return finished;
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

  public List<WriteKey> writeKeys() {
    return tally.keys();
  }

  /** The stream ends next, and {@link #detach} clears up after the statement. */
  private NeedsWorker giveUp(Prepared prepared, PipelineTerms terms) {
    prepared.onGaveUp(terms.nowNanos() - terms.checkedNanos());
    return NeedsWorker.INSTANCE;
  }

  private void endStatement(boolean succeeded) {
    Prepared prepared = execution.prepared();
    execution.end();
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
    settle();
    // OR ROLLBACK is the client's own wish, and leaves the stream in autocommit as in SQLite.
    boolean rolledBack = wasInTransaction && code != ResultCode.CONSTRAINT;
    if (connection.isAutocommit() ? rolledBack : mayHaveFinished || mayBeHalfDone) {
      lose(failure);
    }
    return failure;
  }

  private void settle() {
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

  public boolean isHalted() {
    return halted != null;
  }

  /** Refused statements keep the stream alive, but must not keep its write lock. */
  private void endLongHalt() {
    if (halted != null
        && sandbox.terms().nowNanos() - haltedNanos
            > MILLISECONDS.toNanos(limits.idleTransactionMillis())) {
      lose(TRANSACTION_LOST.because("its script or batch failed, and no ROLLBACK TO came in time"));
    }
  }

  /** Whether the client has a transaction to end, which may be a lost one. */
  public boolean inTransaction() {
    return lost != null || !connection.isAutocommit();
  }

  public void rollBack() {
    lost = null;
    halted = null;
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

  /** Sheds what a stream need not hold between its turns. The Backing has the pages cached. */
  public void rest(boolean finished) {
    if (finished && connection.isAutocommit()) {
      freshness.endTransaction();
      shed(IDLE_PAGES);
    }
    sandbox.trim();
  }

  private void shed(int allowedPages) {
    if (file.pagesCached() > allowedPages) {
      connection.releaseMemory();
      file.onCacheDropped();
    }
  }

  /** False if the stream has more on the connection than can be packed. */
  public boolean pack(StreamState.Builder state) {
    if (inTransaction() || isTied()) {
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
        .build();
  }

  public boolean isTied() {
    return sandbox.guard().tiesStream();
  }

  public boolean isSpent() {
    return sandbox.guard().isSpent();
  }

  public void unpack(StreamState state) {
    sandbox.guard().setForeignKeysOn(!state.getForeignKeysOff());
    connection.setHistory(
        new Connection.History(
            !state.getForeignKeysOff(),
            state.getLastInsertRowid(),
            state.getChanges(),
            state.getTotalChanges()));
  }

  /** For any thread. */
  public void abandon() {
    connection.abandon();
  }

  public long memoryBytes() {
    return OWN_HEAP_BYTES + sandbox.memoryBytes() + statements.heapBytes();
  }

  ConnectionPool.Entry poolEntry() {
    return poolEntry;
  }

  void close() {
    file.onRollingBack();
    try {
      if (execution.isUnderWay()) {
        execution.prepared().release();
      }
      statements.clear();
      connection.close();
    } finally {
      file.close();
      definitions.clear();
      sandbox.trim();
    }
  }
}
