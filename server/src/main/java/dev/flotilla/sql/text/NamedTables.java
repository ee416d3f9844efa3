package dev.flotilla.sql.text;

import java.util.Optional;
import java.util.function.Consumer;

/** The tables that a statement's text names, in lower case and without their schema. */
public final class NamedTables {
  private NamedTables() {}

  public static Optional<String> droppedBy(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("DROP", "TABLE")) {
      return Optional.empty();
    }
    var _ = tokens.skip("IF", "EXISTS");
    return Optional.of(next(tokens));
  }

  /** Those from which an {@code INSERT} or a {@code CREATE TABLE} selects its rows. */
  public static void forEachSource(String sql, Consumer<String> action) {
    if (!selectsRows(sql)) {
      return;
    }
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      boolean namesSource = tokens.isAtAny("FROM", "JOIN");
      do {
        tokens.next();
      } while (tokens.isAt("("));
      if (namesSource) {
        action.accept(next(tokens));
      }
    }
  }

  private static boolean selectsRows(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    while (!tokens.isAtAny("", "SELECT", "VIEW", "TRIGGER")) {
      if (tokens.next().equals("(")) {
        TableText.skipRestOfBracket(tokens);
      }
    }
    return tokens.isAt("SELECT");
  }

  private static String next(SqlTokens tokens) {
    String name = tokens.nextName();
    return tokens.skip(".") ? tokens.nextName() : name;
  }
}
