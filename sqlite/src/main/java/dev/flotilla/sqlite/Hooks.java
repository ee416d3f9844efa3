package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.OK;

import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.ffi.Memory;
import java.lang.invoke.MethodHandles;

/** The callbacks that are set on each connection. */
final class Hooks {
  private static final int DENY = 1;
  private static final int IGNORE = 2;
  private static final int STOP = 1;
  private static final Upcalls UPCALLS = new Upcalls(MethodHandles.lookup());

  static final long AUTHORIZE = UPCALLS.pointer("authorize", DENY);
  static final long PROGRESS = UPCALLS.pointer("progress", STOP);
  static final long ROW_CHANGING = UPCALLS.pointer("rowChanging");
  static final long REFUSE_COMMIT = UPCALLS.pointer("refuseCommit", STOP);
  static final long LAST_ROWID = UPCALLS.pointer("lastRowid");
  static final long CHANGES = UPCALLS.pointer("changes");
  static final long TOTAL_CHANGES = UPCALLS.pointer("totalChanges");

  private Hooks() {}

  static int authorize(
      long context, int code, long subject, long detail, long schema, long trigger) {
    Connection connection = CallingThread.caller();
    Supervisor supervisor = connection.supervisor();
    Action action = Action.of(code);
    if (!connection.beforeAuthorizing(action)) {
      return OK;
    }
    try {
      boolean writes =
          action == Action.INSERT || action == Action.UPDATE || action == Action.DELETE;
      if (writes && trigger != Memory.NULL) {
        supervisor.authorize(Action.TRIGGERED_WRITE, Memory.getString(trigger), "", "");
      }
      // A statement reads many columns, and only their table matters.
      boolean wanted =
          action == Action.READ
              ? supervisor.authorize(action, Memory.getString(subject), "", "")
              : supervisor.authorize(
                  action,
                  Memory.getString(subject),
                  detail(action, detail),
                  Memory.getString(schema));
      // Told to ignore a DELETE, SQLite takes the rows one by one, so that the hook sees them.
      boolean goesByRow = action == Action.DELETE && trigger != Memory.NULL;
      return wanted && !goesByRow ? OK : IGNORE;
    } catch (RuntimeException refusal) {
      connection.denied(refusal);
      return DENY;
    }
  }

  /** Keeps {@code PRAGMA name = ''}, which sets something, apart from {@code PRAGMA name}. */
  private static String detail(Action action, long address) {
    String detail = Memory.getString(address);
    return action == Action.PRAGMA && address != Memory.NULL && detail.isEmpty() ? "''" : detail;
  }

  static int progress() {
    CallingThread.caller().onLoop();
    return OK;
  }

  static void rowChanging(long context, long database, int code, long schema, long table) {
    boolean inMain = Memory.getByte(schema) == 'm';
    Connection connection = CallingThread.caller();
    Action action = Action.of(code);
    connection.rowCounts().add(action, inMain);
    if (inMain) {
      connection.rowsByTable().add(action, table);
    }
    if (action == Action.UPDATE) {
      connection.rowUpdate().showToSupervisor(inMain, table);
    }
  }

  static int refuseCommit() {
    return STOP;
  }

  static void lastRowid(long context) {
    Connection connection = CallingThread.caller();
    FunctionResult result = new FunctionResult(connection.api(), context);
    try {
      long rowid = connection.lastInsertRowid();
      connection.supervisor().checkLastRowid(rowid);
      result.setLong(rowid);
    } catch (RuntimeException | Error e) {
      result.setError(SqlFunction.report(connection, e));
    }
  }

  static void changes(long result) {
    Connection connection = CallingThread.caller();
    connection.api().resultInt64.call(result, connection.changesInSql());
  }

  static void totalChanges(long result) {
    Connection connection = CallingThread.caller();
    connection.api().resultInt64.call(result, connection.totalChanges());
  }
}
