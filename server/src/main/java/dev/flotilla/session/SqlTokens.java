package dev.flotilla.session;

import com.google.common.base.Ascii;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Steps through the tokens of SQL text, for the little of libSQL's syntax that SQLite lacks. */
final class SqlTokens {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<skipped> [\\s\\uFEFF]++ | --[^\\n]*+ | /\\*.*?(?:\\*/|\\z) )
          | (?:'[^']*+')++ | (?:"[^"]*+")++ | (?:`[^`]*+`)++ | \\[[^]]*+]
          | [\\w$\\P{ASCII}]++ | .\
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private final Matcher matcher;
  private String token = "";
  private int start;
  private int end;
  private int previousEnd;

  SqlTokens(String sql) {
    this.matcher = TOKEN.matcher(sql);
    next();
  }

  /** Moves on, and gives the token that it leaves. Past the last, tokens are empty. */
  String next() {
    String left = token;
    previousEnd = end;
    token = "";
    start = end;
    while (token.isEmpty() && end < matcher.regionEnd() && matcher.find()) {
      start = matcher.start();
      end = matcher.end();
      token = matcher.start("skipped") < 0 ? matcher.group() : "";
    }
    return left;
  }

  boolean isAt(String word) {
    return Ascii.equalsIgnoreCase(token, word);
  }

  /** Moves past these keywords or signs, as far as they are there, and says if all were. */
  boolean skip(String... words) {
    for (String word : words) {
      if (!isAt(word)) {
        return false;
      }
      next();
    }
    return true;
  }

  /** Moves to the next comma, semicolon or closing bracket that no bracket on the way encloses. */
  void skipItem() {
    for (int depth = 0;
        !isAt("") && !isAt(";") && (depth > 0 || !(isAt(",") || isAt(")")));
        next()) {
      if (isAt("(")) {
        depth++;
      } else if (isAt(")")) {
        depth--;
      }
    }
  }

  int start() {
    return start;
  }

  int previousEnd() {
    return previousEnd;
  }

  /** A name as it is meant, whichever way it was quoted. */
  static String unquote(String name) {
    if (name.length() < 2 || "'\"`[".indexOf(name.charAt(0)) < 0) {
      return name;
    }
    String quote = name.substring(name.length() - 1);
    return name.substring(1, name.length() - 1).replace(quote + quote, quote);
  }
}
