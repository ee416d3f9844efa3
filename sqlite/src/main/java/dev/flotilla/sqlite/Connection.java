package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.OK;
import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.action.RowCounts;
import dev.flotilla.sqlite.action.RowsByTable;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.SqliteApi;
import dev.flotilla.sqlite.file.OpenFiles;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQLite connection, hardened for untrusted SQL. One thread uses it at a time, though not always
 * the same one. Failures are {@link SqliteException}s.
 */
public final class Connection implements AutoCloseable {
  /** The run-time limits that can be set. */
  public enum Limit {
    VALUE_BYTES(0),
    STATEMENT_BYTES(1),
    COLUMNS(2),
    PATTERN_BYTES(8),
    PARAMETERS(9),
    TRIGGER_DEPTH(10),
    HELPER_THREADS(11);

    final int code;

    Limit(int code) {
      this.code = code;
    }
  }

  /** Read, write and create, with no mutex. */
  static final int OPEN_FLAGS = 0x2 | 0x4 | 0x8000;

  private static final int UTF8_INNOCUOUS = 0x1 | 0x200000;

  /** What a client's statements leave on a connection, that can be read and put back. */
  public record History(
      boolean foreignKeys, long lastInsertRowid, long changes, long totalChanges) {
    static final History NONE = new History(true, 0, 0, 0);

    public History withoutForeignKeys() {
      return new History(false, lastInsertRowid, changes, totalChanges);
    }
  }

  private static final int DBCONFIG_LOOKASIDE = 1001;
  private static final int DBCONFIG_ENABLE_FKEY = 1002;
  private static final int DBCONFIG_ENABLE_TRIGGER = 1003;
  private static final int DBCONFIG_ENABLE_FTS3_TOKENIZER = 1004;
  private static final int DBCONFIG_ENABLE_LOAD_EXTENSION = 1005;
  private static final int DBCONFIG_ENABLE_QPSG = 1007;
  private static final int DBCONFIG_DEFENSIVE = 1010;
  private static final int DBCONFIG_WRITABLE_SCHEMA = 1011;
  private static final int DBCONFIG_DQS_DML = 1013;
  private static final int DBCONFIG_DQS_DDL = 1014;
  private static final int DBCONFIG_LEGACY_FILE_FORMAT = 1016;
  private static final int DBCONFIG_FP_DIGITS = 1023;
  private static final int TXN_WRITE = 2;
  private static final int SHORT_REAL_DIGITS = 15;
  private static final int REAL_DIGITS = 17;

  /** Matching takes time in proportion to pattern times text, and cannot be interrupted. */
  private static final int MAX_PATTERN_BYTES = 1024;

  private static final int INSTRUCTIONS_PER_CHECK = 1000;
  private static final int BRIEF_INSTRUCTIONS_PER_CHECK = 200;
  private static final int ALLOCATIONS_PER_CHECK = 256;

  /** A block of many times this counts as that many allocations. */
  private static final int ALLOCATION_BYTES = 256;

  private static final int PREPARE_PERSISTENT = 1;
  private static final long NOT_INHERITED = -1;
  private static final String COUNTED = "temp.\"flotilla: changes\"";
  private static final String LONG_PATTERN = "LIKE or GLOB pattern too complex";

  private static final long DATABASE_NAME = Memory.constant(Vfs.DATABASE_NAME);
  private static final long SCHEMA_TABLE = Memory.constant("sqlite_master");
  private static final long TEMP = Memory.constant("temp");
  private static final long CHANGES = Memory.constant("changes");
  private static final long LAST_ROWID = Memory.constant("last_insert_rowid");
  private static final long TOTAL_CHANGES = Memory.constant("total_changes");

  /** The virtual tables that stay. Others show raw pages, or the statements of earlier users. */
  private static final long MODULES =
      Memory.constant(
          LongStream.concat(
                  Stream.of(
                          """
                          fts3 fts4 fts4aux fts3tokenize fts5 fts5vocab rtree rtree_i32 geopoly
                          json_each json_tree jsonb_each jsonb_tree dbstat\
                          """
                              .split("\\s"))
                      .mapToLong(Memory::constant),
                  LongStream.of(NULL))
              .toArray());

  private final SqliteApi api;
  private final long patternMatcher;
  private final Supervisor supervisor;
  private final OpenFiles files = new OpenFiles();
  private final RowCounts rowCounts = new RowCounts();
  private final RowsByTable rowsByTable = new RowsByTable();
  private final CostlyFunctions costlyFunctions;
  private final RollbackDetector rollbackDetector;
  private final RowUpdate rowUpdate;
  private final FunctionWork functionWork;
  private final BitSet definedFunctions = new BitSet(0);
  private @Nullable PatternFunctions patterns;
  private boolean isAuthorizing = true;
  private long handle;
  private @Nullable Throwable callbackFailure;
  private @Nullable RuntimeException denial;
  private long allocationsUntilCheck = ALLOCATIONS_PER_CHECK;
  private long forgottenChanges;

  /** While {@link #totalChanges} gives this, SQLite's own count of changes is not the stream's. */
  private long inheritedAsOf;

  private long inheritedChanges;
  private Lookaside lookaside = Lookaside.NONE;
  private boolean brief;
  private int usualValueLimit;
  private @Nullable UncheckedRun run;
  private int instructionsPerCheck = INSTRUCTIONS_PER_CHECK;
  private boolean usesFirstEdition;
  private boolean admitsDumps;
  private volatile boolean isAbandoned;

  private Connection(SqliteApi api, long patternMatcher, Supervisor supervisor) {
    this.api = api;
    this.patternMatcher = patternMatcher;
    this.supervisor = supervisor;
    this.costlyFunctions = new CostlyFunctions(this, api);
    this.rollbackDetector = new RollbackDetector(this);
    this.rowUpdate = new RowUpdate(this, api);
    this.functionWork = new FunctionWork(supervisor);
  }

  static Connection open(SqliteApi api, long patternMatcher, Supervisor supervisor) {
    Connection connection = new Connection(api, patternMatcher, supervisor);
    try {
      connection.connect();
      return connection;
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Opens a connection of the same library. Afterward, {@link #enter} this one again. */
  public Connection openAnother(Supervisor other) {
    return open(api, patternMatcher, other);
  }

  private void connect() {
    long result = enter().scratch.address();
    long code = api.open.call(DATABASE_NAME, result, OPEN_FLAGS, NULL);
    handle = Memory.getLong(result);
    check(code);
    setLimit(Limit.PATTERN_BYTES, MAX_PATTERN_BYTES);
    setLimit(Limit.HELPER_THREADS, 0);
    usualValueLimit = valueLimit();
    configure(DBCONFIG_DEFENSIVE, true);
    configure(DBCONFIG_ENABLE_FTS3_TOKENIZER, false);
    configure(DBCONFIG_ENABLE_LOAD_EXTENSION, false);
    // Builds differ in these defaults, and a database must behave the same on every node.
    configure(DBCONFIG_ENABLE_FKEY, true);
    configure(DBCONFIG_DQS_DML, true);
    configure(DBCONFIG_DQS_DDL, true);
    check(api.dropModules.call(handle, MODULES));
    costlyFunctions.define();
    defineFunction(LAST_ROWID, 0, Hooks.LAST_ROWID);
    // SQLite cannot reset these two counters, so the SQL functions read ours.
    defineFunction(CHANGES, 0, Hooks.CHANGES);
    defineFunction(TOTAL_CHANGES, 0, Hooks.TOTAL_CHANGES);
    PatternFunctions.define(api, handle, patternMatcher);
    // Only now, because each function that is defined would keep two of these blocks for good.
    setLookaside(Lookaside.FOR_RUNNING);
    execute("PRAGMA secure_delete = OFF");
    api.progressHandler.call(handle, INSTRUCTIONS_PER_CHECK, Hooks.PROGRESS, NULL);
    check(api.setAuthorizer.call(handle, Hooks.AUTHORIZE, NULL));
  }

  private void configure(int option, boolean on) {
    check(api.dbConfig.callVariadic(handle, option, on ? 1 : 0, NULL));
  }

  private void defineFunction(long name, int arguments, long body) {
    defineFunction(name, arguments, 0, NULL, body);
  }

  void defineFunction(long name, int arguments, int flags, long data, long body) {
    check(
        api.createFunction.call(
            handle, name, arguments, UTF8_INNOCUOUS | flags, data, body, NULL, NULL));
  }

  void defineAggregate(long name, int arguments, long data, long step, long finish) {
    check(
        api.createFunction.call(handle, name, arguments, UTF8_INNOCUOUS, data, NULL, step, finish));
  }

  /** SQLite allows this within its callbacks too, since no function is replaced. */
  void defineIfNew(ImmutableSet<SqlFunction> functions) {
    for (SqlFunction function : functions) {
      if (!definedFunctions.get(function.number)) {
        function.defineOn(this);
        definedFunctions.set(function.number);
      }
    }
  }

  /**
   * Admits what dumps hold: direct writes to the schema and to the tables behind virtual ones, with
   * which SQL can corrupt its own database, and {@code unistr()}, which SQLite has only from 3.50.
   */
  public void admitDumps() {
    enter();
    admitsDumps = true;
    configure(DBCONFIG_DEFENSIVE, false);
    defineFunction(Unistr.NAME, 1, Unistr.BODY);
  }

  /**
   * Has VACUUM keep a file in the format of before SQLite 3.3, if it is in that. Otherwise a DESC
   * index, which that format ignores, differs in the copy, and its table's rows get new rowids.
   */
  public void keepFileFormat() {
    enter();
    configure(DBCONFIG_LEGACY_FILE_FORMAT, true);
    // SQLite turns that off again as it loads the schema of a file in the present format.
    forgetSchema();
    checkSchema();
  }

  /** No virtual table of the schema can be used afterward, and an integrity check skips them. */
  public void dropVirtualTableModules() {
    enter();
    check(api.dropModules.call(handle, NULL));
  }

  /**
   * Whether SQLite plans a statement once for all arguments, and not again for each set. No
   * statement may be running, since a change has all of them compiled again.
   */
  public void setStablePlans(boolean stable) {
    configure(DBCONFIG_ENABLE_QPSG, stable);
  }

  /**
   * Does work in which SQLite may plan to search an index for the fixed start of a LIKE or a GLOB.
   * Such a search skips blobs, so the caller must check the {@code TextRanges} of each statement
   * that is compiled here, whenever it is to run.
   */
  public <T extends @Nullable Object> T withIndexedPatterns(Supplier<T> work) {
    PatternFunctions functions = requireNonNull(patterns);
    functions.restoreAfterPragma();
    functions.setMayUseIndexes(true);
    try {
      return work.get();
    } finally {
      functions.setMayUseIndexes(false);
    }
  }

  /** Has each statement compiled again before its next run, as setting an authorizer does. */
  public void expireStatements() {
    check(api.setAuthorizer.call(handle, Hooks.AUTHORIZE, NULL));
  }

  /** Does work of our own, whose actions the supervisor neither judges nor hears of. */
  public boolean withoutAuthorizer(BooleanSupplier work) {
    isAuthorizing = false;
    try {
      return work.getAsBoolean();
    } finally {
      isAuthorizing = true;
    }
  }

  /** SQLite is about to compile this action. False if the supervisor is not to be asked. */
  boolean beforeAuthorizing(Action action) {
    if (action == Action.PRAGMA && patterns != null) {
      patterns.beforePragma();
    }
    return isAuthorizing;
  }

  public void setLimit(Limit limit, int value) {
    api.limit.call(handle, limit.code, value);
    if (limit == Limit.VALUE_BYTES) {
      usualValueLimit = valueLimit();
    }
  }

  /** The limit that was set, whatever has lowered it since. */
  int usualValueLimit() {
    return usualValueLimit;
  }

  int valueLimit() {
    return (int) api.limit.call(handle, Limit.VALUE_BYTES.code, -1);
  }

  /** This method does not undo an {@link #abandon} that came in between. */
  synchronized void replaceValueLimit(int expected, int bytes) {
    if (valueLimit() == expected) {
      api.limit.call(handle, Limit.VALUE_BYTES.code, bytes);
    }
  }

  /**
   * Stops the running statement at its next loop, or its next read of a long value from a row or an
   * argument. SQLite may then fail anywhere, so nothing that the connection still does may be kept.
   * For any thread.
   */
  public synchronized void abandon() {
    if (handle != NULL) {
      isAbandoned = true;
      api.limit.call(handle, Limit.VALUE_BYTES.code, 0);
      api.interrupt.call(handle);
    }
  }

  void setRun(@Nullable UncheckedRun current) {
    run = current;
  }

  /** SQLite is about to have a block of this size, which may hold a value. */
  void beforeBlock(long bytes) {
    if (run != null && run.noteValue(bytes)) {
      supervisor.beforeUncheckedWork(run.nanos());
    }
  }

  /** Has SQLite report progress at least this often, from its next report or step on. */
  void checkWithin(int instructions) {
    int wanted =
        Math.min(instructions, brief ? BRIEF_INSTRUCTIONS_PER_CHECK : INSTRUCTIONS_PER_CHECK);
    if (wanted != instructionsPerCheck) {
      instructionsPerCheck = wanted;
      api.progressHandler.call(handle, wanted, Hooks.PROGRESS, NULL);
    }
  }

  void onLoop() {
    supervisor.beforeUncheckedWork(run == null ? 0 : run.nanos());
  }

  /**
   * A brief connection reports progress more often, and asks {@link Supervisor#beforeLongWork} in
   * place of any LIKE or GLOB, which must refuse.
   */
  public void setBrief(boolean wanted) {
    if (brief != wanted) {
      brief = wanted;
      checkWithin(Integer.MAX_VALUE);
      setLimit(Limit.PATTERN_BYTES, wanted ? 0 : MAX_PATTERN_BYTES);
    }
  }

  /** Compiles the script's next statement. Null if only space and comments were left. */
  public @Nullable Statement prepareNext(Script script) {
    return prepareNext(script, /* keep= */ false);
  }

  /** A statement to {@code keep} for long is slower to compile, and leaves the lookaside alone. */
  public @Nullable Statement prepareNext(Script script, boolean keep) {
    long result = enter().scratch.address();
    long tail = result + Memory.WORD_BYTES;
    defineIfNew(script.mentions(supervisor.functions()));
    check(
        api.prepare.call(
            handle, script.beginStatement(), -1, keep ? PREPARE_PERSISTENT : 0, result, tail));
    script.endStatement(Memory.getLong(tail));
    long statement = Memory.getLong(result);
    if (hasFailedCallback()) {
      // SQLite carried on regardless, as it does when it cannot load a schema's statistics.
      SqliteException failure = error(ResultCode.INTERRUPT);
      api.finalizeStatement.call(statement);
      CallingThread.current().settleMemory();
      throw failure;
    }
    return statement == NULL ? null : new Statement(this, statement);
  }

  /** Compiles one statement of our own. */
  public Statement prepare(String sql) {
    try (Script script = Script.of(sql)) {
      return requireNonNull(prepareNext(script));
    }
  }

  /** Runs one statement of our own, which takes no lock that could be busy. */
  public void execute(String sql) {
    try (Script script = Script.of(sql);
        Statement statement = requireNonNull(prepareNext(script))) {
      if (statement.step() == Statement.Step.BUSY) {
        throw error(ResultCode.BUSY);
      }
    }
  }

  /** Whether {@code PRAGMA defer_foreign_keys} is on, as it is only until the transaction ends. */
  public boolean defersForeignKeys() {
    try (Script script = Script.of("PRAGMA defer_foreign_keys");
        Statement statement = requireNonNull(prepareNext(script))) {
      return statement.step() == Statement.Step.ROW && statement.getLong(0) != 0;
    }
  }

  /**
   * Has SQLite load the schema again if it has changed. It compiles against the one that it last
   * read, and often does not check it. An unknown table does make it check, and unlike a query that
   * pins no snapshot in an open transaction.
   */
  public void checkSchema() {
    try {
      execute("SELECT 1 FROM main.sqlite_no_such_table");
    } catch (SqliteException e) {
      if (e.code() != ResultCode.ERROR || e.getCause() != null) {
        throw e;
      }
    }
  }

  /**
   * Reads the schema unless it has one. If that fails, a part of it may have been loaded. No
   * tenant's statement may be compiled until this has succeeded once.
   */
  public void loadSchema() {
    enter();
    // Asking about a table compiles no statement.
    check(api.tableColumnMetadata.call(handle, NULL, SCHEMA_TABLE, NULL, 0, 0, 0, 0, 0));
    if (hasFailedCallback()) {
      // SQLite carries on when it cannot load the statistics.
      throw error(ResultCode.INTERRUPT);
    }
    if (patterns == null) {
      patterns = new PatternFunctions(api, handle, patternMatcher);
    }
  }

  /** Drops the schema with its statistics, and the virtual tables that no statement still uses. */
  public void forgetSchema() {
    check(api.setAuthorizer.call(handle, NULL, NULL));
    try {
      execute("PRAGMA writable_schema = RESET");
    } finally {
      check(api.setAuthorizer.call(handle, Hooks.AUTHORIZE, NULL));
    }
  }

  /**
   * Runs a write of our own that may edit the schema's table, and heeds none of the database's
   * triggers and foreign keys. SQL's counters stay as they were, and the schema is loaded again.
   */
  public void executeUnchecked(String sql) {
    updateUnchecked(sql);
    forgetSchema();
  }

  /**
   * Like {@link #executeUnchecked}, for a write of an ordinary table, after which the loaded schema
   * is kept.
   */
  public void updateUnchecked(String sql) {
    History before = history();
    enter();
    setUnchecked(true);
    configure(DBCONFIG_ENABLE_FKEY, false);
    try {
      execute(sql);
      if (!isAutocommit()) {
        // Has full-text tables store what they hold in memory. Once the schema is forgotten, FTS4
        // no longer does so at a savepoint, but still drops it when any statement is undone.
        execute("SAVEPOINT stored");
        execute("RELEASE stored");
      }
    } finally {
      setUnchecked(false);
      setHistory(before);
    }
  }

  /** Does work during which a real number's text has 15 digits, as it had in SQLite 3.40. */
  public void withShortReals(Runnable work) {
    if ((int) api.libversionNumber.call(0) < Sqlite.FIRST_WITH_LONG_REALS) {
      work.run();
      return;
    }
    check(api.dbConfig.callVariadic(handle, DBCONFIG_FP_DIGITS, SHORT_REAL_DIGITS, NULL));
    try {
      work.run();
    } finally {
      check(api.dbConfig.callVariadic(handle, DBCONFIG_FP_DIGITS, REAL_DIGITS, NULL));
    }
  }

  /** Does work during which the functions compute as they did in release 0.4.0. */
  public void withFirstEdition(Runnable work) {
    usesFirstEdition = true;
    try {
      work.run();
    } finally {
      usesFirstEdition = false;
    }
  }

  Edition edition() {
    return usesFirstEdition ? Edition.FIRST : supervisor.edition();
  }

  private void setUnchecked(boolean unchecked) {
    configure(DBCONFIG_DEFENSIVE, !unchecked && !admitsDumps);
    configure(DBCONFIG_WRITABLE_SCHEMA, unchecked);
    configure(DBCONFIG_ENABLE_TRIGGER, !unchecked);
  }

  public boolean isAutocommit() {
    return (int) api.getAutocommit.callLeaf(handle, 0) != 0;
  }

  /** Whether it has the write lock of the main database or of the temporary one. */
  public boolean isWriting() {
    return (int) api.txnState.call(handle, NULL) == TXN_WRITE;
  }

  /** The rows that the last INSERT, UPDATE or DELETE changed itself. */
  public long changes() {
    return totalChanges() == inheritedAsOf ? 0 : api.changes64.callLeaf(handle, 0);
  }

  /**
   * What SQL's {@code changes()} gives, whose last statement may have run on another connection.
   */
  long changesInSql() {
    return totalChanges() == inheritedAsOf ? inheritedChanges : changes();
  }

  /**
   * Makes SQLite's own count of changes the stream's. Within a statement, SQLite sets that count at
   * each step of a trigger and puts it back afterward, which no copy of ours can follow. It can be
   * set only by a write, which changes no page, and commits unless a transaction is open.
   *
   * @param inMain whether that write may take the main database's lock
   * @return false if the lock is busy
   */
  public boolean adoptChanges(boolean inMain) {
    long changes = changesInSql();
    if (changes != api.changes64.callLeaf(handle, 0)) {
      if (!inMain) {
        writeTemporaryRows(changes);
      } else if (!rollbackDetector.join(changes)) {
        return false;
      }
    }
    inheritedAsOf = NOT_INHERITED;
    return true;
  }

  private void writeTemporaryRows(long rows) {
    long lastInsertRowid = lastInsertRowid();
    long totalChanges = totalChanges();
    execute("CREATE TABLE IF NOT EXISTS " + COUNTED + " (x)");
    try {
      execute(
          "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT %s) REPLACE INTO %s (rowid) SELECT * FROM n"
              .formatted(rows, COUNTED));
    } finally {
      setCounters(lastInsertRowid, totalChanges);
    }
    execute("DROP TABLE " + COUNTED);
  }

  /**
   * Runs statements that may have a full-text table write what it holds in memory, and keeps those
   * writes out of {@code last_insert_rowid()} and {@code changes()}.
   */
  public void executeFlushing(String... statements) {
    keepingLastChange(() -> Stream.of(statements).forEach(this::execute));
  }

  /** Does work that must not show in {@code last_insert_rowid()} and {@code changes()}. */
  void keepingLastChange(Runnable work) {
    long rowid = lastInsertRowid();
    long changes = changesInSql();
    work.run();
    setLastInsertRowid(rowid);
    inheritedAsOf = totalChanges();
    inheritedChanges = changes;
  }

  /** Call it after each INSERT, UPDATE or DELETE, even one that changed nothing. */
  public void onRowsChanged() {
    inheritedChanges = 0;
  }

  /** All rows changed, by triggers and cascades too, and whether or not they were rolled back. */
  public long totalChanges() {
    return api.totalChanges64.callLeaf(handle, 0) - forgottenChanges;
  }

  public long lastInsertRowid() {
    return api.lastInsertRowid.callLeaf(handle, 0);
  }

  private void setLastInsertRowid(long rowid) {
    api.setLastInsertRowid.callLeaf(handle, rowid);
  }

  /** Makes the change counters, the last rowid and {@code foreign_keys} as on a new connection. */
  public void forgetHistory() {
    setHistory(History.NONE);
  }

  public History history() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment foreignKeys = arena.allocate(JAVA_INT);
      check(api.dbConfig.callVariadic(handle, DBCONFIG_ENABLE_FKEY, -1, foreignKeys.address()));
      return new History(
          foreignKeys.get(JAVA_INT, 0) != 0, lastInsertRowid(), changesInSql(), totalChanges());
    }
  }

  public void setHistory(History history) {
    setCounters(history);
    setForeignKeys(history.foreignKeys());
  }

  /** Unlike the PRAGMA, it works in a transaction too. A change expires all statements. */
  public void setForeignKeys(boolean on) {
    configure(DBCONFIG_ENABLE_FKEY, on);
  }

  /** Sets all of a history but {@code foreign_keys}. */
  public void setCounters(History history) {
    setCounters(history.lastInsertRowid(), history.totalChanges());
    inheritedAsOf = history.totalChanges();
    inheritedChanges = history.changes();
  }

  void setCounters(long lastInsertRowid, long totalChanges) {
    setLastInsertRowid(lastInsertRowid);
    forgottenChanges += totalChanges() - totalChanges;
  }

  public RollbackDetector rollbackDetector() {
    return rollbackDetector;
  }

  public boolean hasTemporaryDatabase() {
    return api.dbFilename.callLeaf(handle, TEMP) != NULL;
  }

  /**
   * Starts or stops adding to {@link #rowCounts} and calling {@link Supervisor#beforeUpdate}, which
   * costs an upcall for each row.
   */
  public void countRows(boolean on) {
    api.preupdateHook.call(handle, on ? Hooks.ROW_CHANGING : NULL, NULL);
  }

  public RowCounts rowCounts() {
    return rowCounts;
  }

  public RowsByTable rowsByTable() {
    return rowsByTable;
  }

  /** The error of a step that has just given {@link Statement.Step#BUSY}. */
  public SqliteException busyError() {
    return error(ResultCode.BUSY);
  }

  /** It keeps the one that it has if any of its blocks is in use. No statement may be running. */
  public void setLookaside(Lookaside wanted) {
    if (lookaside != wanted) {
      enter();
      long code =
          api.dbConfig.callVariadic(
              handle, DBCONFIG_LOOKASIDE, NULL, Lookaside.SLOT_BYTES, wanted.slots);
      if ((int) code != ResultCode.BUSY) {
        check(code);
        lookaside = wanted;
      }
    }
  }

  /** Frees the cached pages that are not in use. */
  public void releaseMemory() {
    enter();
    check(api.dbReleaseMemory.call(handle));
  }

  /** Rolls back any transaction. Every statement must have been closed. */
  @Override
  public synchronized void close() {
    CallingThread thread = enter();
    rollbackDetector.close();
    check(api.close.call(handle));
    costlyFunctions.close();
    patterns = null;
    handle = NULL;
    thread.settleMemory();
    thread.connection = null;
  }

  /** Must come before any call in which SQLite may allocate, free or touch a file. */
  public CallingThread enter() {
    CallingThread thread = CallingThread.current();
    if (!equals(thread.connection)) {
      thread.settleMemory();
      thread.connection = this;
    }
    if (patterns != null) {
      patterns.restoreAfterPragma();
    }
    callbackFailure = null;
    denial = null;
    return thread;
  }

  /** For the result of a call that has just returned. */
  void check(long result) {
    CallingThread.current().settleMemory();
    if ((int) result != OK) {
      throw error((int) result);
    }
  }

  SqliteException error(int code) {
    String message = Memory.getString(api.errmsg.call(handle));
    CallingThread.current().settleMemory();
    try {
      if (isAbandoned) {
        supervisor.checkProgress();
      } else if (brief && message.contains(LONG_PATTERN)) {
        supervisor.beforeLongWork();
      }
    } catch (RuntimeException realReason) {
      callbackFailed(realReason);
    }
    Throwable cause = callbackFailure != null ? callbackFailure : denial;
    return new SqliteException(code, message, cause, functionWork.takeTableFunctionFailed());
  }

  /** Lets a callback run statements, without forgetting why the outer statement is to fail. */
  void runNested(Runnable work) {
    Throwable earlier = callbackFailure;
    try {
      work.run();
    } finally {
      callbackFailure = earlier != null ? earlier : callbackFailure;
    }
  }

  public FunctionWork functionWork() {
    return functionWork;
  }

  boolean hasFailedCallback() {
    return callbackFailure != null;
  }

  /** Unlike a failure, a denial is one that SQLite may rightly get over. */
  void denied(RuntimeException reason) {
    if (denial == null) {
      denial = reason;
    }
  }

  void callbackFailed(Throwable thrown) {
    if (callbackFailure == null) {
      callbackFailure = thrown;
    }
  }

  /**
   * SQLite reports no progress while it compiles, or within a run of function calls, and does not
   * bound its recursion through views and triggers. But in all of these it allocates.
   */
  void beforeAllocating(long bytes) {
    allocationsUntilCheck -= 1 + Math.max(bytes, 0) / ALLOCATION_BYTES;
    if (allocationsUntilCheck <= 0) {
      allocationsUntilCheck = ALLOCATIONS_PER_CHECK;
      if (CallingThread.current().isTooDeep()) {
        allocationsUntilCheck = 0;
        throw new SqliteException(
            ResultCode.ERROR, "views, subqueries or triggers are nested too deeply", null);
      }
      supervisor.checkProgress();
    }
    supervisor.checkAllocation(bytes);
  }

  SqliteApi api() {
    return api;
  }

  long handle() {
    return handle;
  }

  public Supervisor supervisor() {
    return supervisor;
  }

  CostlyFunctions costlyFunctions() {
    return costlyFunctions;
  }

  public RowUpdate rowUpdate() {
    return rowUpdate;
  }

  OpenFiles files() {
    return files;
  }
}
