package dev.flotilla.sql.text;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;

/** The tables that a statement's text names, in lower case and without their schema. */
public final class NamedTables {
  private static final String[] OTHER_LISTS = {
    "SELECT", "VALUES", "GROUP", "ORDER", "LIMIT", "SET", "RETURNING"
  };

  private NamedTables() {}

  public static Optional<String> droppedBy(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("DROP", "TABLE")) {
      return Optional.empty();
    }
    var _ = tokens.skip("IF", "EXISTS");
    return Optional.of(next(tokens));
  }

  public static Optional<String> viewCreatedBy(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    while (tokens.isAtAny("CREATE", "TEMP", "TEMPORARY")) {
      tokens.next();
    }
    if (!tokens.skip("VIEW")) {
      return Optional.empty();
    }
    var _ = tokens.skip("IF", "NOT", "EXISTS");
    return Optional.of(next(tokens));
  }

  /** Those from which an {@code INSERT}, a new table or a new view selects its rows. */
  public static void forEachSource(String sql, Consumer<String> action) {
    if (!selectsRows(sql)) {
      return;
    }
    // By the depth of brackets, whether a comma there comes between sources.
    BitSet inFrom = new BitSet();
    int depth = 0;
    boolean atSource = false;
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      if (tokens.skip("(")) {
        inFrom.set(++depth, atSource);
      } else if (tokens.skip(")")) {
        depth = Math.max(0, depth - 1);
      } else if (tokens.isAtAny("FROM", "JOIN") || tokens.isAtAny(OTHER_LISTS)) {
        atSource = tokens.isAtAny("FROM", "JOIN");
        inFrom.set(depth, atSource);
        tokens.next();
      } else if (atSource) {
        action.accept(next(tokens));
        atSource = false;
      } else {
        atSource = tokens.next().equals(",") && inFrom.get(depth);
      }
    }
  }

  private static boolean selectsRows(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    while (!tokens.isAtAny("", "SELECT", "TRIGGER")) {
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
