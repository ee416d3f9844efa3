package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sql.text.LimitedWrite;
import dev.flotilla.sql.text.RandomRowid;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.DeclaredColumn;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.text.Quote;
import java.util.List;
import java.util.Optional;

/** Translates the statements that Turso or D1 runs, and that our SQLite's parser refuses. */
public final class ForeignSyntax {
  private ForeignSyntax() {}

  /** Whether a statement that failed to compile in this way may be one of them. */
  public static boolean mayExplain(SqliteException error) {
    return error.code() == ResultCode.ERROR
        && (error.getMessage().endsWith(": syntax error")
            || error.getMessage().startsWith("unknown table option"));
  }

  /** Empty if the statement is none of them. The text must end with the statement. */
  public static Optional<String> translate(Connection connection, String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (tokens.skip("BEGIN", "CONCURRENT")) {
      return Optional.of("BEGIN " + sql.substring(tokens.previousEnd()));
    }
    return RandomRowid.in(sql)
        .map(create -> ifTableExists(connection, create))
        .or(() -> LimitedWrite.parse(sql).map(write -> withSubquery(connection, write)));
  }

  /** Release 0.4.0 made such tables, and apps repeat {@code IF NOT EXISTS} at each start. */
  private static String ifTableExists(Connection connection, RandomRowid create) {
    if (DeclaredColumn.find(connection, create.schema(), create.table(), "rowid").isEmpty()) {
      throw create.refusal();
    }
    return create.definition();
  }

  private static String withSubquery(Connection connection, LimitedWrite write) {
    List<String> key = RowKey.of(connection, write.schema(), write.table());
    if (key.isEmpty()) {
      throw SqlFunction.error(
          "LIMIT needs a rowid or a primary key, and " + write.table() + " has neither");
    }
    String schema = write.schema().isEmpty() ? schemaOf(connection, write.table()) : write.schema();
    // A column's own collation may take two of the key's values for one.
    return write.withSubquery(
        schema, key.stream().map(it -> it + " COLLATE BINARY").collect(joining(", ")));
  }

  private static String schemaOf(Connection connection, String table) {
    if (!connection.hasTemporaryDatabase()) {
      return "main";
    }
    String query =
        "SELECT 1 FROM temp.sqlite_schema WHERE type = 'table' AND name = %s COLLATE NOCASE"
            .formatted(Quote.text(table));
    try (Statement found = connection.prepare(query)) {
      return found.step() == Statement.Step.ROW ? "temp" : "main";
    }
  }
}
