package dev.flotilla.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;

/**
 * A statement on one line, with no comment and a question mark for each literal. Every statement
 * that is compiled needs one, so it is made in one pass with no pattern.
 *
 * @param hash tells it from the other shapes of one database
 */
public record StatementShape(String text, long hash) {
  /** Ends a text that is not whole. */
  public static final String CUT = "...";

  private static final int MAX_CHARS = 4_000;

  public static StatementShape of(String sql) {
    String text = withoutLiterals(sql);
    return new StatementShape(
        text, Hashing.farmHashFingerprint64().hashBytes(text.getBytes(UTF_8)).asLong());
  }

  static String withoutLiterals(String sql) {
    StringBuilder shape = new StringBuilder(Math.min(sql.length(), MAX_CHARS));
    for (int at = 0, end; at < sql.length() && shape.length() <= MAX_CHARS; at = end) {
      if ((end = endOfSpace(sql, at)) > at) {
        shape.append(' ');
      } else if ((end = endOfLiteral(sql, at)) > at) {
        shape.append('?');
      } else {
        end = endOfName(sql, at);
        shape.append(sql, at, Math.min(end, at + MAX_CHARS + 1));
      }
    }
    return shape.length() > MAX_CHARS
        ? shape.substring(0, MAX_CHARS).strip() + CUT
        : shape.toString().strip();
  }

  /** Comments are space too. */
  private static int endOfSpace(String sql, int start) {
    int at = start;
    while (at < sql.length()) {
      char next = sql.charAt(at);
      if (next <= ' ' || next == '\uFEFF') {
        at++;
      } else if (next == '-' && charAt(sql, at + 1) == '-') {
        at = after("\n", sql, at);
      } else if (next == '/' && charAt(sql, at + 1) == '*') {
        at = after("*/", sql, at + 2);
      } else {
        break;
      }
    }
    return at;
  }

  private static int endOfLiteral(String sql, int start) {
    char first = sql.charAt(start);
    int at = start;
    if (isDigit(first) || (first == '.' && isDigit(charAt(sql, at + 1)))) {
      do {
        at++;
      } while (isInName(charAt(sql, at)) || charAt(sql, at) == '.' || isExponentsSign(sql, at));
      return at;
    }
    if ((first == 'x' || first == 'X') && charAt(sql, at + 1) == '\'') {
      at++;
    }
    while (charAt(sql, at) == '\'') {
      at = after("'", sql, at + 1);
    }
    return at;
  }

  private static boolean isExponentsSign(String sql, int at) {
    return (charAt(sql, at) == '-' || charAt(sql, at) == '+')
        && Ascii.toLowerCase(sql.charAt(at - 1)) == 'e';
  }

  /** A name, a keyword or a parameter, or else one character. */
  private static int endOfName(String sql, int start) {
    char first = sql.charAt(start);
    int at = start + 1;
    return switch (first) {
      case '"' -> after("\"", sql, at);
      case '`' -> after("`", sql, at);
      case '[' -> after("]", sql, at);
      default -> {
        boolean isNamedParameter = "$:@#".indexOf(first) >= 0;
        while ((isInName(first) || isNamedParameter || first == '?') && isInName(charAt(sql, at))) {
          at++;
        }
        // As in Tcl, a parameter's name may end in brackets, where a quote opens no string.
        yield isNamedParameter && charAt(sql, at) == '(' ? after(")", sql, at) : at;
      }
    };
  }

  private static int after(String closer, String sql, int from) {
    int found = sql.indexOf(closer, from);
    return found < 0 ? sql.length() : found + closer.length();
  }

  private static char charAt(String sql, int at) {
    return at < sql.length() ? sql.charAt(at) : ' ';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isInName(char character) {
    return character > Ascii.MAX
        || Character.isLetterOrDigit(character)
        || character == '_'
        || character == '$';
  }
}
