package dev.flotilla.sql.text;

import java.util.Optional;

/** A {@code PRAGMA} that is given a value. Both are unquoted, and in lower case. */
public record PragmaSetting(String name, String value) {
  /** Empty for any other statement. It moves past a part of it, if that is a PRAGMA. */
  public static Optional<PragmaSetting> at(SqlTokens tokens) {
    if (!tokens.skip("PRAGMA")) {
      return Optional.empty();
    }
    String name = tokens.nextName();
    if (tokens.skip(".")) {
      name = tokens.nextName();
    }
    if (!tokens.isAtAny("=", "(")) {
      return Optional.empty();
    }
    while (tokens.isAtAny("=", "(", "+")) {
      tokens.next();
    }
    return Optional.of(new PragmaSetting(name, tokens.nextName()));
  }
}
