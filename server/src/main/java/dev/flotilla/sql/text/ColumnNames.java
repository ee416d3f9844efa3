package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the columns that a generated column's expression reads. A column may share its name with a
 * function, a type or a keyword, so only a word in the place of an operand counts.
 */
public final class ColumnNames {
  private static final Pattern BEFORE_OPERAND =
      Pattern.compile("(?i)NOT|CASE|WHEN|DISTINCT|FROM|ALL|[-+~(,=<>|!*]");
  private static final Pattern AFTER_OPERAND =
      Pattern.compile("(?i)NOT|NULL|ISNULL|NOTNULL|END|\\)");
  private static final Pattern NO_NAME = Pattern.compile("(?is)NULL|[0-9')].*");
  private static final Pattern FRACTION = Pattern.compile("\\w+");

  private ColumnNames() {}

  /** The names are in lower case. Such an expression has no subquery and no qualified name. */
  public static Set<String> in(String expression) {
    Set<String> names = new HashSet<>();
    boolean expectsOperand = true;
    for (SqlTokens tokens = new SqlTokens(expression); !tokens.isAt(""); ) {
      String token = tokens.next();
      if (token.equals(".")) {
        skipFraction(tokens);
        expectsOperand = false;
      } else if (!expectsOperand) {
        expectsOperand = skipOperator(token, tokens);
      } else if (!BEFORE_OPERAND.matcher(token).matches() && !startsBlob(token, tokens)) {
        expectsOperand = false;
        if (!tokens.isAt("(") && !NO_NAME.matcher(token).matches()) {
          names.add(Ascii.toLowerCase(SqlTokens.unquote(token)));
        }
      }
    }
    return names;
  }

  /** Moves past the name of a collation or a type, and says whether an operand comes next. */
  private static boolean skipOperator(String operator, SqlTokens tokens) {
    if (Ascii.equalsIgnoreCase(operator, "COLLATE")) {
      tokens.next();
      return false;
    }
    if (Ascii.equalsIgnoreCase(operator, "AS")) {
      tokens.skipItem();
      return false;
    }
    return !AFTER_OPERAND.matcher(operator).matches();
  }

  private static void skipFraction(SqlTokens tokens) {
    if (tokens.start() == tokens.previousEnd() && tokens.isAt(FRACTION)) {
      tokens.next();
    }
  }

  private static boolean startsBlob(String token, SqlTokens tokens) {
    return Ascii.equalsIgnoreCase(token, "x") && tokens.isAtString();
  }
}
