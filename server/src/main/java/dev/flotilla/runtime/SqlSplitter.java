package dev.flotilla.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Finds where statements end, in text that arrives a line at a time. A semicolon ends one, unless
 * it is in quotes, in a comment or in a trigger's body. Whether they are valid is SQLite's affair.
 */
public final class SqlSplitter {
  private static final Pattern TRIGGER =
      Pattern.compile("(EXPLAIN (QUERY PLAN )?)?CREATE (TEMP |TEMPORARY )?TRIGGER ");
  private static final int LONGEST_OPENING_TOKENS = 6;

  private final StringBuilder statement = new StringBuilder();
  private final StringBuilder opening = new StringBuilder();
  private int tokens;
  private String lastToken = "";
  private String tokenBeforeLast = "";

  /** What ends the quote or comment that is open, or empty. */
  private String closer = "";

  /** Gives the statements that this line completes. */
  public List<String> feed(String line) {
    List<String> complete = new ArrayList<>();
    String text = line + "\n";
    for (int at = 0; at < text.length(); ) {
      boolean ends = endsAt(text, at);
      int next = ends ? at + 1 : skip(text, at);
      statement.append(text, at, next);
      at = next;
      if (ends) {
        complete.addAll(finish());
      }
    }
    return complete;
  }

  /** Whether a statement, quote or comment has begun and not ended. */
  public boolean isMidStatement() {
    return tokens > 0 || !closer.isEmpty();
  }

  /** What would end the quote or block comment in which the last line ended, or empty. */
  public String closer() {
    return closer;
  }

  /** The length of a text's first statement with its semicolon, or -1 if it has not ended. */
  public static int lengthOfFirst(String script) {
    SqlSplitter splitter = new SqlSplitter();
    String text = script + "\n";
    for (int at = 0; at < text.length(); at = splitter.skip(text, at)) {
      if (splitter.endsAt(text, at)) {
        return at + 1;
      }
    }
    return -1;
  }

  /** Gives the last statement if it has no semicolon, and starts afresh. */
  public List<String> finish() {
    List<String> rest = tokens == 0 ? List.of() : List.of(statement.toString().strip());
    statement.setLength(0);
    opening.setLength(0);
    tokens = 0;
    lastToken = "";
    closer = "";
    return rest;
  }

  private boolean endsAt(String text, int at) {
    return closer.isEmpty() && text.charAt(at) == ';' && !isInTriggerBody();
  }

  private boolean isInTriggerBody() {
    return TRIGGER.matcher(opening).lookingAt()
        && !(tokenBeforeLast.equals(";") && lastToken.equals("END"));
  }

  /** Steps over one token, one space, or a part of a quote or comment. */
  private int skip(String text, int at) {
    if (!closer.isEmpty()) {
      int found = text.indexOf(closer, at);
      if (found < 0) {
        return text.length();
      }
      int end = found + closer.length();
      closer = "";
      return end;
    }
    if (text.startsWith("--", at) || text.startsWith("/*", at)) {
      closer = text.charAt(at) == '-' ? "\n" : "*/";
      return at + 2;
    }
    char first = text.charAt(at);
    int end = at + 1;
    while (isWordPart(first) && isWordPart(text.charAt(end))) {
      end++;
    }
    if (isWordPart(first) || !Character.isWhitespace(first)) {
      onToken(text.substring(at, end).toUpperCase(Locale.ROOT));
    }
    closer =
        switch (first) {
          case '\'', '"', '`' -> String.valueOf(first);
          case '[' -> "]";
          default -> "";
        };
    return end;
  }

  private void onToken(String token) {
    if (tokens++ < LONGEST_OPENING_TOKENS) {
      opening.append(token).append(' ');
    }
    tokenBeforeLast = lastToken;
    lastToken = token;
  }

  private static boolean isWordPart(char c) {
    return c > 127 || c == '_' || c == '$' || Character.isLetterOrDigit(c);
  }
}
