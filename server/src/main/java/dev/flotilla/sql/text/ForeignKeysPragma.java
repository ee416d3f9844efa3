package dev.flotilla.sql.text;

import com.google.common.collect.ImmutableSet;
import java.util.Optional;

/** Reads a statement that sets {@code PRAGMA foreign_keys}. */
public final class ForeignKeysPragma {
  public static final String NAME = "foreign_keys";

  /** SQLite takes any other word for off. */
  public static final ImmutableSet<String> ON = ImmutableSet.of("on", "1", "true", "yes");

  /** How to have foreign keys off, as the end of an error's message. */
  public static final String REMEDY =
      "use a token that was minted with foreign_keys=off (flotilla token create NAME"
          + " --foreign-keys-off), or send one script that begins with PRAGMA foreign_keys = OFF,"
          + " before any BEGIN, and ends with PRAGMA foreign_keys = ON";

  private ForeignKeysPragma() {}

  /** Empty for any other statement. */
  public static Optional<Boolean> turnsOn(String sql) {
    return turnsOn(SqlTokens.ofStatement(sql));
  }

  /** The same, at the start of a statement. It moves past a part of it, if that is a PRAGMA. */
  public static Optional<Boolean> turnsOn(SqlTokens tokens) {
    return PragmaSetting.at(tokens)
        .filter(setting -> setting.name().equals(NAME))
        .map(setting -> ON.contains(setting.value()));
  }
}
