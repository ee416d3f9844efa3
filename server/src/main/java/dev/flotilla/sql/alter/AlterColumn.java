package dev.flotilla.sql.alter;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_ERROR;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQL_MANY_STATEMENTS;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.connection.StatementRequest;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Script;
import org.jspecify.annotations.Nullable;

/**
 * libSQL's {@code ALTER TABLE t ALTER COLUMN c TO c ...}, which replaces a column's definition.
 * This is the statement; {@link ColumnChange} does the work.
 *
 * @param isInMain whether the table was named with {@code main.}
 * @param definition the new one, from the column's name on
 * @param length of the statement in the text that it was found in, with its semicolon
 */
public record AlterColumn(
    String table, boolean isInMain, String column, String definition, int length)
    implements CompoundStatement {
  private static final int MAX_BYTES = 32 << 10;

  /** The request's statement, which SQLite failed to compile. Throws that on if it is not this. */
  public static AlterColumn inPlaceOf(SqlFailure failure, StatementRequest request) {
    if (!failure.isSyntaxError()) {
      throw failure;
    }
    try (Script script = request.script()) {
      AlterColumn found = inPlaceOf(failure, script);
      if (!new SqlTokens(script.peek(request.textBytes())).isAt("")) {
        throw SQL_MANY_STATEMENTS.because("SQL string contains more than one statement");
      }
      return found;
    }
  }

  /** The same for a script's statement, which it moves past. */
  public static AlterColumn inPlaceOf(SqlFailure failure, Script script) {
    // Twice the limit is read, so that a statement that was cut off is over it.
    String sql = failure.isSyntaxError() ? script.peek(2 * MAX_BYTES) : "";
    AlterColumn found = parse(sql);
    int bytes = found == null ? 0 : Utf8.encodedLength(sql.substring(0, found.length));
    if (found == null || bytes > MAX_BYTES) {
      throw failure;
    }
    script.skip(bytes);
    return found;
  }

  /** Null unless the text starts with such a statement. */
  public static @Nullable AlterColumn parse(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    while (tokens.isAt(";")) {
      tokens.next();
    }
    if (!tokens.skip("ALTER", "TABLE")) {
      return null;
    }
    String table = SqlTokens.unquote(tokens.next());
    boolean isInMain = Ascii.equalsIgnoreCase(table, "main") && tokens.skip(".");
    table = isInMain ? SqlTokens.unquote(tokens.next()) : table;
    if (!tokens.skip("ALTER", "COLUMN")) {
      return null;
    }
    String column = SqlTokens.unquote(tokens.next());
    if (!tokens.skip("TO")) {
      return null;
    }
    int start = tokens.start();
    if (!Ascii.equalsIgnoreCase(SqlTokens.unquote(tokens.next()), column)) {
      throw SQLITE_ERROR.because("ALTER COLUMN cannot rename a column; use RENAME COLUMN");
    }
    tokens.skipItem();
    String definition = sql.substring(start, tokens.previousEnd());
    return tokens.skip(";") || tokens.isAt("")
        ? new AlterColumn(table, isInMain, column, definition, tokens.previousEnd())
        : null;
  }

  @Override
  public boolean runParts(Runner runner, OwnStatements sql) {
    boolean locked = sql.tryRaiseSchemaVersion();
    if (locked) {
      apply(sql);
    }
    return locked;
  }

  /** If it fails, the caller must undo what it has done. */
  public void apply(SchemaEditor editor) {
    new ColumnChange(this, editor).run();
  }
}
