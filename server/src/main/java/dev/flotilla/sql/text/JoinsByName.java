package dev.flotilla.sql.text;

import java.util.regex.Pattern;

/** Looks for the joins that pair columns by their names: {@code USING} and {@code NATURAL}. */
public final class JoinsByName {
  /** The pattern lets most prose in strings pass, but a comment may come between any two tokens. */
  private static final Pattern JOIN_BY_NAME =
      Pattern.compile(
          "(?:USING|NATURAL)[\\s\\uFEFF]*+(?:\\(|--|/\\*|JOIN|LEFT|RIGHT|FULL|INNER|OUTER|CROSS)");

  private JoinsByName() {}

  /** False only if this SQL, in upper case, has no {@code USING} join and no natural one. */
  public static boolean mayBeIn(String sql) {
    // The plain searches are many times faster than the pattern.
    return (sql.contains("USING") || sql.contains("NATURAL")) && JOIN_BY_NAME.matcher(sql).find();
  }
}
