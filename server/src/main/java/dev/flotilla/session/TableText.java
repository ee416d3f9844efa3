package dev.flotilla.session;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.Quote;

/** A CREATE TABLE as the schema holds it, around the definition of one column. */
record TableText(String head, String column, String tail) {
  static TableText of(String createTable, int position) {
    SqlTokens tokens = atFirstColumn(createTable);
    for (int skipped = 0; skipped < position; skipped++) {
      tokens.skipItem();
      tokens.next();
    }
    int start = tokens.start();
    tokens.skipItem();
    int end = tokens.previousEnd();
    return new TableText(
        createTable.substring(0, start),
        createTable.substring(start, end),
        createTable.substring(end));
  }

  private static SqlTokens atFirstColumn(String createTable) {
    SqlTokens tokens = new SqlTokens(createTable);
    while (!tokens.skip("(") && !tokens.isAt("")) {
      tokens.next();
    }
    return tokens;
  }

  TableText withColumn(String definition) {
    return new TableText(head, definition, tail);
  }

  String sql() {
    return head + column + tail;
  }

  /** The column's, in upper case. */
  String collation() {
    String collation = "BINARY";
    for (SqlTokens tokens = new SqlTokens(column); !tokens.isAt(""); ) {
      if (tokens.skip("COLLATE")) {
        collation = Ascii.toUpperCase(SqlTokens.unquote(tokens.next()));
      } else if (tokens.next().equals("(")) {
        skipRestOfBracket(tokens);
      }
    }
    return collation;
  }

  /** Makes a table that stores rows alike. It has no CHECK, since one may name this table. */
  String twin(String name) {
    String sql = sql();
    SqlTokens tokens = atFirstColumn(sql);
    StringBuilder twin = new StringBuilder("CREATE TABLE main." + Quote.name(name) + " (");
    int copied = tokens.start();
    while (!tokens.isAt("")) {
      if (!tokens.isAt("CHECK")) {
        tokens.next();
      } else if (tokens.skip("CHECK", "(")) {
        twin.append(sql, copied, tokens.previousEnd()).append("1)");
        skipRestOfBracket(tokens);
        copied = tokens.previousEnd();
      }
    }
    return twin.append(sql, copied, sql.length()).toString();
  }

  private static void skipRestOfBracket(SqlTokens tokens) {
    do {
      tokens.skipItem();
    } while (tokens.next().equals(","));
  }
}
