package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_ERROR;
import static dev.flotilla.session.SqlFailure.Code.SQL_MANY_STATEMENTS;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import dev.flotilla.sqlite.Script;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * libSQL's {@code ALTER TABLE t ALTER COLUMN c TO c ...}, which replaces a column's definition in
 * the schema's text. As there, the rows that exist are not checked or converted. Unlike there, a
 * change that would not fit the stored b-trees is refused, and no row's value ever changes.
 *
 * @param isInMain whether the table was named with {@code main.}
 * @param definition the new one, from the column's name on
 * @param length of the statement in the text that it was found in, with its semicolon
 */
record AlterColumn(String table, boolean isInMain, String column, String definition, int length) {
  private static final int MAX_BYTES = 32 << 10;
  private static final String SAVEPOINT = "\"flotilla: alter column\"";

  /** The request's statement, which SQLite failed to compile. Throws that on if it is not this. */
  static AlterColumn inPlaceOf(SqlFailure failure, StatementRequest request) {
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
  static AlterColumn inPlaceOf(SqlFailure failure, Script script) {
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

  private static @Nullable AlterColumn parse(String sql) {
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

  /** Makes the change whole or not at all. False if the write lock is busy: run it again later. */
  boolean run(Runner runner, Terms terms) {
    terms.beforeLongWork();
    OwnStatements sql = new OwnStatements(runner, terms);
    boolean outermost = !runner.inTransaction();
    sql.run("SAVEPOINT " + SAVEPOINT);
    try {
      boolean locked = sql.tryRaiseSchemaVersion();
      if (locked) {
        change(runner, sql);
      }
      sql.run("RELEASE " + SAVEPOINT);
      return locked;
    } catch (SqlFailure failure) {
      if (outermost) {
        runner.rollBack();
      } else {
        undo(runner, sql, failure);
      }
      throw failure;
    }
  }

  private static void undo(Runner runner, OwnStatements sql, SqlFailure cause) {
    try {
      sql.run("ROLLBACK TO " + SAVEPOINT);
      sql.run("RELEASE " + SAVEPOINT);
    } catch (SqlFailure _) {
      runner.lose(cause);
    }
  }

  private void change(Runner runner, OwnStatements sql) {
    checkTable(sql);
    List<String> position = sql.column(aboutColumn("cid || ''"));
    if (position.isEmpty()) {
      throw SQLITE_ERROR.because("no such ordinary column: " + column);
    }
    List<String> layout = layout(sql);
    String oldType = sql.column(aboutColumn("type")).getFirst();
    String row = "type = 'table' AND name = %s COLLATE NOCASE".formatted(literal(table));
    String before = sql.column("SELECT sql FROM main.sqlite_schema WHERE " + row).getFirst();
    String after = replaceDefinition(before, Integer.parseInt(position.getFirst()));
    String touch = "UPDATE OR IGNORE main.%s SET %s = %<s".formatted(name(table), name(column));
    String oldDefault = sql.column(aboutColumn("quote(dflt_value)")).getFirst();
    String rewrite = "UPDATE main.sqlite_schema SET sql = %s WHERE %s";

    runner.runUnchecked(rewrite.formatted(literal(after), row));
    if (!hasLayout(sql, layout)) {
      throw SQLITE_ERROR.because(
          "ALTER COLUMN cannot add, drop or change PRIMARY KEY, UNIQUE or GENERATED; make a new"
              + " table and copy the rows");
    }
    sql.check(touch);
    sql.check("INSERT INTO main.%s DEFAULT VALUES".formatted(name(table)));
    // A row from before ADD COLUMN stores no value, and would show the new default for the old.
    if (!sql.column(aboutColumn("quote(dflt_value)")).getFirst().equals(oldDefault)) {
      runner.runUnchecked(rewrite.formatted(literal(before), row));
      runner.runUnchecked(touch);
      runner.runUnchecked(rewrite.formatted(literal(after), row));
    }
    // An index's entries depend on the column's type and collation.
    if (!Ascii.equalsIgnoreCase(sql.column(aboutColumn("type")).getFirst(), oldType)
        || Ascii.toUpperCase(before + definition).contains("COLLATE")) {
      sql.run("REINDEX main." + name(table));
    }
  }

  private void checkTable(OwnStatements sql) {
    List<String> found =
        sql.column(
            "SELECT schema || ' ' || type FROM pragma_table_list(%s) WHERE schema = 'main' OR NOT %b"
                .formatted(literal(table), isInMain));
    if (found.isEmpty()) {
      throw SQLITE_ERROR.because("no such table: " + table);
    }
    if (!found.equals(List.of("main table")) || Ascii.toLowerCase(table).startsWith("sqlite_")) {
      throw SQLITE_ERROR.because("ALTER COLUMN needs an ordinary table, and " + table + " is none");
    }
  }

  private String aboutColumn(String expression) {
    return "SELECT %s FROM pragma_table_xinfo(%s, 'main') WHERE name = %s COLLATE NOCASE AND NOT hidden"
        .formatted(expression, literal(table), literal(column));
  }

  private boolean hasLayout(OwnStatements sql, List<String> layout) {
    try {
      return layout(sql).equals(layout);
    } catch (SqlFailure failure) {
      // SQLite takes a definition that it cannot load for a damaged database.
      String reason = failure.getMessage();
      if (!reason.startsWith("malformed database schema")) {
        throw failure;
      }
      if (reason.endsWith("orphan index")) {
        return false;
      }
      throw SQLITE_ERROR.because(
          "error in the new definition of " + column + reason.replaceFirst(".*?\\) -", ":"));
    }
  }

  /** What the table's own b-trees depend on. */
  private List<String> layout(OwnStatements sql) {
    return sql.column(
        """
        SELECT json_array(cid, lower(name), pk, hidden) FROM pragma_table_xinfo(%1$s, 'main')
        UNION ALL
        SELECT json_array(i.name, i.origin, c.cid, c.desc, c.coll)
        FROM pragma_index_list(%1$s, 'main') AS i, pragma_index_xinfo(i.name, 'main') AS c
        WHERE i.origin != 'c' ORDER BY 1\
        """
            .formatted(literal(table)));
  }

  private String replaceDefinition(String createTable, int position) {
    SqlTokens tokens = new SqlTokens(createTable);
    while (!tokens.skip("(") && !tokens.isAt("")) {
      tokens.next();
    }
    for (int skipped = 0; skipped < position; skipped++) {
      tokens.skipItem();
      tokens.next();
    }
    int start = tokens.start();
    tokens.skipItem();
    return createTable.substring(0, start)
        + definition
        + createTable.substring(tokens.previousEnd());
  }

  private static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
