package dev.flotilla.sql.text;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Steps through the tokens of SQL text: for the little of libSQL's syntax that SQLite lacks, and to
 * show a statement without its data.
 */
public final class SqlTokens {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<skipped> [\\s\\uFEFF]++ | --[^\\n]*+ | /\\*.*?(?:\\*/|\\z) )
          | (?:'[^']*+')++ | (?:"[^"]*+")++ | (?:`[^`]*+`)++ | \\[[^]]*+]
          | [\\w$\\P{ASCII}]++ | .\
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  /** Each new matcher would copy the names of the groups. */
  private static final int SKIPPED = requireNonNull(TOKEN.namedGroups().get("skipped"));

  private static final int SHOWN_CHARS = 500;

  private final Matcher matcher;
  private final TextWork work = TextWork.current();
  private String token = "";
  private int start;
  private int end;
  private int previousEnd;

  public SqlTokens(String sql) {
    this.matcher = TOKEN.matcher(sql);
    next();
  }

  /** Starts past the empty statements that may come first. */
  public static SqlTokens ofStatement(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    while (tokens.isAt(";")) {
      tokens.next();
    }
    return tokens;
  }

  /**
   * The start of a statement, on one line, with no comment and a question mark for each literal.
   */
  public static String withoutLiterals(String sql) {
    boolean cut = sql.length() > SHOWN_CHARS;
    return cut
        ? StatementShape.withoutLiterals(sql.substring(0, SHOWN_CHARS)) + StatementShape.CUT
        : StatementShape.withoutLiterals(sql);
  }

  /**
   * The first statement of a text, up to its semicolon, which must be no trigger. Empty if the text
   * may have been cut off before that.
   */
  public static Optional<String> firstStatement(String sql, boolean isWhole) {
    SqlTokens tokens = ofStatement(sql);
    if (tokens.skipPastSemicolon()) {
      return Optional.of(sql.substring(0, tokens.previousEnd()));
    }
    return isWhole ? Optional.of(sql) : Optional.empty();
  }

  /**
   * Moves to the start of a script's next statement, and says if there is one. It must stand at a
   * statement's start, or in one that is no trigger.
   */
  public boolean skipStatement() {
    var _ = skip("EXPLAIN", "QUERY", "PLAN");
    boolean isTrigger = false;
    if (skip("CREATE")) {
      var _ = skip("TEMP") || skip("TEMPORARY");
      isTrigger = isAt("TRIGGER");
    }
    while (isTrigger && skipPastSemicolon()) {
      isTrigger = !isAt("END");
    }
    if (!skipPastSemicolon()) {
      return false;
    }
    while (isAt(";")) {
      next();
    }
    return !isAt("");
  }

  /**
   * False if the text ends first, or has a quote that nothing closes, which is a token by itself.
   */
  private boolean skipPastSemicolon() {
    while (token.length() > 1 || !(token.isEmpty() || ";'\"`[".contains(token))) {
      next();
    }
    return skip(";");
  }

  /** Moves on, and gives the token that it leaves. Past the last, tokens are empty. */
  public String next() {
    String left = token;
    previousEnd = end;
    token = "";
    start = end;
    while (token.isEmpty() && end < matcher.regionEnd() && matcher.find()) {
      start = matcher.start();
      end = matcher.end();
      token = matcher.start(SKIPPED) < 0 ? matcher.group() : "";
      // A bracket is a token by itself only after a search of all the rest for its end.
      work.step((token.equals("[") ? matcher.regionEnd() : end) - start);
    }
    return left;
  }

  public boolean isAt(String word) {
    return Ascii.equalsIgnoreCase(token, word);
  }

  public boolean isAtAny(String... words) {
    return Arrays.stream(words).anyMatch(this::isAt);
  }

  public boolean isAtString() {
    return token.startsWith("'");
  }

  /** Moves past a name, and gives it unquoted and in lower case. */
  public String nextName() {
    return Ascii.toLowerCase(unquote(next()));
  }

  boolean isAt(Pattern pattern) {
    return pattern.matcher(token).matches();
  }

  /** Moves past these keywords or signs, as far as they are there, and says if all were. */
  public boolean skip(String... words) {
    for (String word : words) {
      if (!isAt(word)) {
        return false;
      }
      next();
    }
    return true;
  }

  /** Moves to the next comma, semicolon or closing bracket that no bracket on the way encloses. */
  public void skipItem() {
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

  public int start() {
    return start;
  }

  public int previousEnd() {
    return previousEnd;
  }

  /** Every token of a text, unquoted and in lower case. */
  public static Set<String> words(String sql) {
    Set<String> words = new HashSet<>();
    TextTally tally = new TextTally();
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      String word = tokens.nextName();
      if (words.add(word)) {
        tally.add(word);
      }
    }
    return words;
  }

  /** A name as it is meant, whichever way it was quoted. */
  public static String unquote(String name) {
    if (name.length() < 2 || "'\"`[".indexOf(name.charAt(0)) < 0) {
      return name;
    }
    String quote = name.substring(name.length() - 1);
    return name.substring(1, name.length() - 1).replace(quote + quote, quote);
  }
}
