package dev.flotilla.sql.text;

import java.util.Optional;

/**
 * libSQL's table option {@code RANDOM ROWID}, which keeps concurrent writers off each other's
 * pages. A database here has one writer at a time, so the option is dropped.
 */
public final class RandomRowid {
  private RandomRowid() {}

  /** A {@code CREATE TABLE} without that option. Empty for a statement that does not have it. */
  public static Optional<String> removeFrom(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("CREATE") || !tokens.isAtAny("TABLE", "TEMP", "TEMPORARY")) {
      return Optional.empty();
    }
    while (!tokens.skip("(") && !tokens.isAt("")) {
      tokens.next();
    }
    do {
      tokens.skipItem();
    } while (tokens.skip(","));
    if (!tokens.skip(")")) {
      return Optional.empty();
    }
    String definition = sql.substring(0, tokens.previousEnd());
    boolean isRandom = false;
    boolean isStrict = false;
    do {
      if (tokens.skip("STRICT")) {
        isStrict = true;
      } else if (tokens.skip("RANDOM", "ROWID")) {
        isRandom = true;
      } else {
        return Optional.empty();
      }
    } while (tokens.skip(","));
    return isRandom && tokens.isAtAny("", ";")
        ? Optional.of(isStrict ? definition + " STRICT" : definition)
        : Optional.empty();
  }
}
