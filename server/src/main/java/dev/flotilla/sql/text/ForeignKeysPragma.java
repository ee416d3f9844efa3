package dev.flotilla.sql.text;

import com.google.common.collect.ImmutableSet;
import java.util.Optional;

/** Reads a statement that sets {@code PRAGMA foreign_keys}. */
public final class ForeignKeysPragma {
  private static final ImmutableSet<String> OFF = ImmutableSet.of("off", "0", "false", "no");

  private ForeignKeysPragma() {}

  /** Empty for any other statement. */
  public static Optional<Boolean> turnsOn(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    if (!tokens.skip("PRAGMA")) {
      return Optional.empty();
    }
    var _ = tokens.skip("main", ".");
    return tokens.nextName().equals("foreign_keys") && (tokens.skip("=") || tokens.skip("("))
        ? Optional.of(!OFF.contains(tokens.nextName()))
        : Optional.empty();
  }
}
