package dev.flotilla.sqlite;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A function of SQL that is written in Java. A connection has those that its {@link Supervisor}
 * lists. Each lasts as long as the process and serves all threads, so make it a constant.
 */
public abstract sealed class SqlFunction permits AggregateFunction, ScalarFunction, TableFunction {
  private static final List<SqlFunction> ALL = new CopyOnWriteArrayList<>();

  /** A C string, in lower case. */
  final long name;

  /** SQLite passes this to the callbacks, which find the function by it. */
  final int number;

  SqlFunction(String name) {
    this.name = Memory.constant(name);
    ALL.add(this);
    this.number = ALL.indexOf(this);
  }

  /** What a function throws to fail its statement with {@code SQLITE_ERROR}. */
  public static SqliteException error(String message) {
    return new SqliteException(ResultCode.ERROR, message, null);
  }

  /** Like {@link #error}, with {@code SQLITE_AUTH}. */
  public static SqliteException refusal(String message) {
    return new SqliteException(ResultCode.AUTH, message, null);
  }

  static SqlFunction withNumber(long number) {
    return ALL.get((int) number);
  }

  abstract void defineOn(Connection connection);

  /**
   * The error to give SQLite for what a function threw. Anything but an error of SQL, such as a
   * supervisor's refusal, interrupts the statement and becomes the cause of its failure.
   */
  static SqliteException report(Connection connection, Throwable thrown) {
    SqliteException error =
        thrown instanceof SqliteException own
            ? own
            : new SqliteException(ResultCode.INTERRUPT, "interrupted", thrown);
    Throwable cause = error.getCause();
    if (cause != null) {
      connection.callbackFailed(cause);
    }
    return error;
  }
}
