package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.ERROR;
import static dev.flotilla.sqlite.error.ResultCode.OK;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.TablePlanner;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A function that gives rows, as in {@code SELECT * FROM f(1, 2)}. To SQLite it is a read-only
 * virtual table that needs no definition, and whose hidden columns are the parameters.
 */
public final class TableFunction extends SqlFunction {
  /** The function's work. It may run queries of its own on the connection. */
  public interface Body {
    /** The caller may have left out the last arguments. */
    Rows open(Connection connection, FunctionArguments arguments);
  }

  /** The rows of one call. */
  public interface Rows {
    /** Moves to the first row, or to the next. False if there is none. */
    boolean next();

    /** Columns are numbered from 0, and the parameters follow them. */
    void column(int column, FunctionResult result);

    long rowid();

    default void close() {}
  }

  // A sqlite3_vtab ends with its error message. The function's number follows that.
  private static final int TABLE_MESSAGE = 2 * WORD_BYTES;
  private static final int TABLE_FUNCTION = 3 * WORD_BYTES;

  private static final NativeFunction CALLOC = NativeFunction.libc("calloc");
  private static final NativeFunction FREE = NativeFunction.libc("free");
  private static final long AS_IT_IS = Memory.constant("%s");
  private static final long MODULE = module();

  /** The rows of each cursor that has not come to its end, by the cursor's address. */
  private static final Map<Long, Rows> OPEN = new ConcurrentHashMap<>();

  private final long definition;
  private final TablePlanner planner;
  private final Body body;

  /** The {@code cost} of a call is in rows read. SQLite avoids repeating a costly one in a join. */
  public TableFunction(
      String name, List<String> columns, List<String> parameters, double cost, Body body) {
    super(name);
    this.definition =
        Memory.constant(
            Stream.concat(columns.stream(), parameters.stream().map(it -> it + " HIDDEN"))
                .collect(joining(", ", "CREATE TABLE x (", ")")));
    this.planner = new TablePlanner(columns.size(), parameters.size(), cost);
    this.body = body;
  }

  /** A {@code sqlite3_module}. */
  private static long module() {
    Upcalls upcalls = new Upcalls(MethodHandles.lookup());
    long[] fields = new long[25];
    fields[2] = upcalls.pointer("connect", ERROR);
    fields[3] = upcalls.pointer("bestIndex", ERROR);
    fields[4] = FREE.address().address(); // xDisconnect
    fields[6] = upcalls.pointer("open", ERROR);
    fields[7] = upcalls.pointer("close", ERROR);
    fields[8] = upcalls.pointer("filter", ERROR);
    fields[9] = upcalls.pointer("next", ERROR);
    fields[10] = upcalls.pointer("isAtEnd", 1);
    fields[11] = upcalls.pointer("column", ERROR);
    fields[12] = upcalls.pointer("rowid", ERROR);
    return Memory.constant(fields);
  }

  @Override
  void defineOn(Connection connection) {
    connection.check(connection.api().createModule.call(connection.handle(), name, MODULE, number));
  }

  static int connect(long database, long number, int count, long arguments, long result) {
    long definition = ((TableFunction) withNumber(number)).definition;
    int code = (int) CallingThread.caller().api().declareVtab.call(database, definition);
    if (code == OK) {
      long table = CALLOC.call(1, TABLE_FUNCTION + WORD_BYTES);
      Memory.putLong(table + TABLE_FUNCTION, number);
      Memory.putLong(result, table);
    }
    return code;
  }

  static int bestIndex(long table, long question) {
    return functionOf(table).planner.answer(question);
  }

  static int open(long table, long result) {
    Memory.putLong(result, CALLOC.call(1, WORD_BYTES));
    return OK;
  }

  static int close(long cursor) {
    int code = run(cursor, () -> endRows(cursor));
    FREE.call(cursor);
    return code;
  }

  static int filter(long cursor, int plan, long planText, int count, long values) {
    return run(
        cursor,
        () -> {
          endRows(cursor);
          Connection connection = CallingThread.caller();
          FunctionArguments arguments = new FunctionArguments(connection, count, values);
          OPEN.put(cursor, functionOf(tableOf(cursor)).body.open(connection, arguments));
          advance(cursor);
        });
  }

  static int next(long cursor) {
    return run(cursor, () -> advance(cursor));
  }

  static int isAtEnd(long cursor) {
    return OPEN.containsKey(cursor) ? 0 : 1;
  }

  static int column(long cursor, long context, int column) {
    FunctionResult result = new FunctionResult(CallingThread.caller().api(), context);
    return run(cursor, () -> rowsOf(cursor).column(column, result));
  }

  static int rowid(long cursor, long result) {
    return run(cursor, () -> Memory.putLong(result, rowsOf(cursor).rowid()));
  }

  private static void advance(long cursor) {
    if (!rowsOf(cursor).next()) {
      endRows(cursor);
    }
  }

  private static void endRows(long cursor) {
    Rows rows = OPEN.remove(cursor);
    if (rows != null) {
      rows.close();
    }
  }

  /** Does some of a function's work, and gives SQLite the code and message of its failure. */
  private static int run(long cursor, Runnable work) {
    Connection connection = CallingThread.caller();
    try {
      connection.runNested(work);
      return OK;
    } catch (RuntimeException | Error e) {
      SqliteException error = report(connection, e);
      connection.functionWork().onTableFunctionFailed();
      try (Arena arena = Arena.ofConfined()) {
        long message = arena.allocateFrom(error.getMessage()).address();
        Memory.putLong(
            tableOf(cursor) + TABLE_MESSAGE,
            connection.api().mprintf.callVariadic(AS_IT_IS, message, 0, 0));
      }
      return error.code();
    }
  }

  private static Rows rowsOf(long cursor) {
    return requireNonNull(OPEN.get(cursor));
  }

  private static long tableOf(long cursor) {
    return Memory.getLong(cursor);
  }

  private static TableFunction functionOf(long table) {
    return (TableFunction) withNumber(Memory.getLong(table + TABLE_FUNCTION));
  }
}
