package dev.flotilla.sql.text;

import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.Optional;

/**
 * libSQL's table option {@code RANDOM ROWID}. SQLite's rowids count up, and an app may rely on
 * nobody guessing them, so a table that asks for the option is refused.
 *
 * @param definition the statement without its options
 */
public record RandomRowid(String schema, String table, String definition) {
  /** Empty unless the statement is a {@code CREATE TABLE} with that option. */
  public static Optional<RandomRowid> in(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("CREATE") || !tokens.isAtAny("TABLE", "TEMP", "TEMPORARY")) {
      return Optional.empty();
    }
    String schema = tokens.isAt("TABLE") ? "main" : "temp";
    String table = "";
    while (!tokens.skip("(") && !tokens.isAt("")) {
      schema = tokens.skip(".") ? table : schema;
      table = SqlTokens.unquote(tokens.next());
    }
    TableText.skipRestOfBracket(tokens);
    String definition = sql.substring(0, tokens.previousEnd());
    do {
      if (tokens.skip("RANDOM", "ROWID")) {
        return Optional.of(new RandomRowid(schema, table, definition));
      }
      tokens.skipItem();
    } while (tokens.skip(","));
    return Optional.empty();
  }

  public SqliteException refusal() {
    return SqlFunction.error(
        ("the table %s asks for RANDOM ROWID, but rowids here count up, and can be guessed. Take"
             + " the option out of its SQL, or out of a dump of its file. For ids that nobody can"
             + " guess, use DEFAULT (uuid4())")
            .formatted(table));
  }
}
