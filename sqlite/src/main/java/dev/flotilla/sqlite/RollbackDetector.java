package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.ERROR;
import static dev.flotilla.sqlite.error.ResultCode.OK;
import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;
import static java.util.Objects.requireNonNull;

import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/**
 * Sees whether SQLite undid a statement that failed, as under {@code ABORT}, or kept its changes,
 * as under {@code FAIL}. SQLite tells that only to the virtual tables that the transaction has
 * written to, so this is one. It holds nothing.
 */
public final class RollbackDetector {
  private static final long NAME = Memory.constant("sqlite_witness");
  private static final long DEFINITION = Memory.constant("CREATE TABLE x (x)");

  /** Any write sets {@code changes()}, so this one writes as many rows as that already says. */
  private static final String JOIN =
      "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT ?)"
          + " INSERT INTO main.sqlite_witness SELECT * FROM n";

  private static final int NO_SAVEPOINT = Integer.MIN_VALUE;
  private static final int TABLE_WORDS = 3;
  private static final NativeFunction CALLOC = NativeFunction.libc("calloc");
  private static final Upcalls UPCALLS = new Upcalls(MethodHandles.lookup());
  private static final long MODULE = module();

  private final Connection connection;
  private @Nullable Statement join;
  private boolean joining;
  private int statementSavepoint = NO_SAVEPOINT;
  private boolean undone;

  RollbackDetector(Connection connection) {
    this.connection = connection;
  }

  /** A {@code sqlite3_module}. No query can be planned, so it needs no cursors. */
  private static long module() {
    long[] fields = new long[23];
    fields[0] = 2; // iVersion
    fields[2] = UPCALLS.pointer("connect", ERROR);
    fields[3] = UPCALLS.pointer("bestIndex", ERROR);
    fields[4] = NativeFunction.libc("free").address().address(); // xDisconnect
    fields[13] = UPCALLS.pointer("update", ERROR);
    fields[14] = UPCALLS.pointer("begin", ERROR);
    fields[20] = UPCALLS.pointer("savepoint", ERROR);
    fields[22] = UPCALLS.pointer("rollBackTo", ERROR);
    return Memory.constant(fields);
  }

  /**
   * Joins the open transaction, until it ends, and leaves SQLite's counters as they were.
   *
   * @param changes what {@link Connection#changes} gave before the first try
   * @return false if the write lock is busy
   */
  public boolean join(long changes) {
    Statement statement = join != null ? join : prepare();
    long lastInsertRowid = connection.lastInsertRowid();
    long totalChanges = connection.totalChanges();
    joining = true;
    try {
      statement.bindLong(1, changes);
      return statement.step() != Statement.Step.BUSY;
    } finally {
      joining = false;
      statement.reset();
      connection.setCounters(lastInsertRowid, totalChanges);
    }
  }

  private Statement prepare() {
    connection.enter();
    connection.check(connection.api().createModule.call(connection.handle(), NAME, MODULE, NULL));
    try (Script script = Script.of(JOIN)) {
      join = requireNonNull(connection.prepareNext(script));
      return join;
    }
  }

  /** Turns to the statement that is about to run. */
  public void watchNext() {
    statementSavepoint = NO_SAVEPOINT;
    undone = false;
  }

  /** Whether SQLite undid that statement alone. A rollback of the transaction is not seen. */
  public boolean sawUndo() {
    return undone;
  }

  void close() {
    if (join != null) {
      join.close();
      join = null;
    }
  }

  static int connect(long database, long context, int count, long arguments, long result) {
    int code = (int) CallingThread.caller().api().declareVtab.call(database, DEFINITION);
    if (code == OK) {
      Memory.putLong(result, CALLOC.call(TABLE_WORDS, WORD_BYTES));
    }
    return code;
  }

  static int bestIndex() {
    return ERROR;
  }

  static int update() {
    return CallingThread.caller().rollbackDetector().joining ? OK : ERROR;
  }

  static int begin() {
    return OK;
  }

  /** A statement's own savepoint is its first. Later ones are those of SQL that it runs inside. */
  static int savepoint(long table, int level) {
    RollbackDetector rollbackDetector = CallingThread.caller().rollbackDetector();
    if (rollbackDetector.statementSavepoint == NO_SAVEPOINT) {
      rollbackDetector.statementSavepoint = level;
    }
    return OK;
  }

  static int rollBackTo(long table, int level) {
    RollbackDetector rollbackDetector = CallingThread.caller().rollbackDetector();
    rollbackDetector.undone |= level == rollbackDetector.statementSavepoint;
    return OK;
  }
}
