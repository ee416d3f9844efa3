package dev.flotilla.sql.text;

import com.google.common.collect.ImmutableSet;
import java.util.regex.Pattern;

/** Reads the calls of regular expressions in a definition. */
public final class RegularCalls {
  public static final ImmutableSet<String> FUNCTIONS =
      ImmutableSet.of("regexp", "regexp_like", "regexp_substr", "regexp_capture", "regexp_replace");

  /** The editions differ only in Unicode's classes, in ignoring case, and in alternatives. */
  private static final Pattern CHANGED = Pattern.compile("\\\\[pP]|\\(\\?[msU]*i|\\|");

  private static final int MAX_CALL_CHARS = 4 << 10;

  private RegularCalls() {}

  /** False only if each has a literal pattern that matches alike in both editions. */
  public static boolean mayChangeIn(String sql) {
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      String name = tokens.nextName();
      if (FUNCTIONS.contains(name)) {
        int start = tokens.previousEnd();
        String rest =
            sql.length() - start > MAX_CALL_CHARS
                ? sql.substring(start, start + MAX_CALL_CHARS)
                : sql.substring(start) + "\n;";
        if (mayChange(name, new SqlTokens(rest))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayChange(String function, SqlTokens rest) {
    if (rest.skip("(") && !function.equals("regexp")) {
      rest.skipItem();
      rest.next();
    }
    if (!rest.isAtString() || CHANGED.matcher(rest.next()).find()) {
      return true;
    }
    // The literal may be only the start of the operand.
    return rest.isAtAny("", "'", "|", "-", "COLLATE")
        || (function.equals("regexp") && rest.skip(")") && rest.isAtAny("", "|", "-", "COLLATE"));
  }
}
