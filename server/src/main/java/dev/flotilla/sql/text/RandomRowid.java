package dev.flotilla.sql.text;

import dev.flotilla.sqlite.SqlFunction;

/**
 * libSQL's table option {@code RANDOM ROWID}. SQLite's rowids count up, and an app may rely on
 * nobody guessing them, so a table that asks for the option is refused.
 */
public final class RandomRowid {
  private RandomRowid() {}

  /** Throws if the statement is a {@code CREATE TABLE} with that option. */
  public static void refuseIn(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("CREATE") || !tokens.isAtAny("TABLE", "TEMP", "TEMPORARY")) {
      return;
    }
    String table = "";
    while (!tokens.skip("(") && !tokens.isAt("")) {
      table = tokens.next();
    }
    TableText.skipRestOfBracket(tokens);
    do {
      if (tokens.skip("RANDOM", "ROWID")) {
        throw SqlFunction.error(
            ("the table %s asks for RANDOM ROWID, but rowids here count up, and can be guessed."
                    + " Take the option out of its SQL, or out of a dump of its file. For ids that"
                    + " nobody can guess, use DEFAULT (uuid4())")
                .formatted(table));
      }
      tokens.skipItem();
    } while (tokens.skip(","));
  }
}
