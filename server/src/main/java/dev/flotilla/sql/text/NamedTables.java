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

  /** Each that directly follows a {@code FROM}. */
  public static void forEachSource(String sql, Consumer<String> action) {
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      if (tokens.skip("FROM")) {
        action.accept(next(tokens));
      } else {
        tokens.next();
      }
    }
  }

  private static String next(SqlTokens tokens) {
    String name = tokens.nextName();
    return tokens.skip(".") ? tokens.nextName() : name;
  }
}
