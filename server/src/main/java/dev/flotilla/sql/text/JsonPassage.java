package dev.flotilla.sql.text;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Where an expression takes a column's text on with SQLite's note that it is JSON. Each set has
 * names in lower case, and may have other words too.
 *
 * @param embedded the columns that reach a function which tells JSON from other text
 * @param passed those that reach the expression's own value
 */
public record JsonPassage(Set<String> embedded, Set<String> passed) {
  /** A bracket after one of these gives a value from within it, unchanged. */
  private static final Pattern PASSES =
      Pattern.compile(
          "|[(,+]|then|else|cast|coalesce|ifnull|nullif|i?if|min|max|(un)?likely|likelihood");

  /** Beside one of these, a value is used up. */
  private static final Pattern OPERATOR =
      Pattern.compile("(?i)[-|=<>!*/%&~]|is|in|not|like|glob|isnull|notnull|and|or");

  private static final Pattern EDITS_FIRST_ARGUMENT = Pattern.compile(".*_(insert|replace|set)");

  public static JsonPassage in(String expression) {
    JsonPassage found = new JsonPassage(new HashSet<>(), new HashSet<>());
    // What becomes of a value in each open bracket.
    Deque<Set<String>> fates = new ArrayDeque<>();
    fates.push(found.passed);
    String previous = "";
    for (SqlTokens tokens = new SqlTokens(expression); !tokens.isAt(""); ) {
      if (tokens.skip("(")) {
        boolean embeds = JsonInputs.mayEmbed(Set.of(previous));
        fates.push(
            embeds
                ? found.embedded
                : PASSES.matcher(previous).matches() ? fates.getFirst() : new HashSet<>());
        previous = embeds && EDITS_FIRST_ARGUMENT.matcher(previous).matches() ? "=" : "(";
      } else if (tokens.skip(")")) {
        fates.pop();
        previous = ")";
      } else {
        boolean mayBeColumn = !tokens.isAtString() && !OPERATOR.matcher(previous).matches();
        previous = tokens.nextName();
        if (mayBeColumn && !tokens.isAt("(") && !tokens.isAt(OPERATOR)) {
          fates.getFirst().add(previous);
        }
      }
    }
    return found;
  }
}
