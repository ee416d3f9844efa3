package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_ERROR;
import static dev.flotilla.session.SqlFailure.Code.SQLITE_TOOBIG;
import static dev.flotilla.session.SqlFailure.Code.SQL_MANY_STATEMENTS;
import static dev.flotilla.session.SqlFailure.Code.SQL_NO_STATEMENT;
import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.ResultCode;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.SqliteException;
import dev.flotilla.sqlite.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Turns a tenant's text into statements. SQLite applies many PRAGMAs as it compiles them, so those
 * compile as nothing until it is certain that they are to run.
 */
final class Compiler {
  private final Connection connection;
  private final Guard guard;
  private final Limits limits;
  private final StatementCache cache;

  Compiler(Connection connection, Guard guard, StatementCache cache, Limits limits) {
    this.connection = connection;
    this.guard = guard;
    this.cache = cache;
    this.limits = limits;
  }

  static Script script(String sql) {
    if (sql.indexOf('\0') >= 0) {
      throw SQLITE_ERROR.because("the SQL text holds a NUL character; pass it in an argument");
    }
    return Script.of(sql);
  }

  /** The one statement of a text, to be run. */
  Prepared single(String sql) {
    Prepared cached = cache.get(sql);
    if (cached != null) {
      return cached;
    }
    Prepared prepared = inspect(sql);
    if (prepared.traits().hasDeferredSetting()) {
      prepared.release();
      try (Script script = script(sql)) {
        return requireNonNull(next(script, /* applySettings= */ true));
      }
    }
    if (prepared.traits().areLasting() && !prepared.isExplain()) {
      cache.offer(sql, prepared);
    }
    return prepared;
  }

  /** The one statement of a text, compiled afresh and with no effect. */
  Prepared inspect(String sql) {
    try (Script script = script(sql)) {
      Prepared prepared = next(script, /* applySettings= */ false);
      if (prepared == null) {
        throw SQL_NO_STATEMENT.because("SQL string does not contain any statement");
      }
      if (hasStatement(script)) {
        prepared.release();
        throw SQL_MANY_STATEMENTS.because("SQL string contains more than one statement");
      }
      return prepared;
    }
  }

  private boolean hasStatement(Script script) {
    try {
      Prepared extra = compile(script, /* applySettings= */ false);
      if (extra != null) {
        extra.release();
      }
      return extra != null;
    } catch (SqliteException | SqlFailure e) {
      return true;
    }
  }

  /** The script's next statement, or null at its end. */
  @Nullable Prepared next(Script script, boolean applySettings) {
    Prepared prepared = compile(script, applySettings);
    if (prepared != null && prepared.traits().mayIncludeRtreeSetup()) {
      prepared.release();
      script.stepBack();
      prepared = compile(script, applySettings);
    }
    if (prepared == null) {
      return null;
    }
    String substitute = prepared.traits().substitute();
    if (substitute == null) {
      return prepared;
    }
    prepared.release();
    try (Script other = Script.of(substitute)) {
      return compile(other, applySettings);
    }
  }

  private @Nullable Prepared compile(Script script, boolean applySettings) {
    if (script.isFinished()) {
      return null;
    }
    Traits traits = guard.beginCompiling(applySettings);
    try {
      Statement statement = connection.prepareNext(script);
      return statement == null ? null : new Prepared(statement, traits);
    } catch (SqliteException e) {
      if (e.code() == ResultCode.TOOBIG) {
        throw SQLITE_TOOBIG.because(
            "statement too long: the limit for one statement is "
                + SqlFailure.size(limits.statementBytes()));
      }
      throw e;
    } finally {
      guard.endCompiling();
    }
  }

  long heapBytes() {
    return cache.heapBytes();
  }

  void close() {
    cache.clear();
  }
}
