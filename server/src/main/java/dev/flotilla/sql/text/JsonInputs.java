package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * While SQLite computes a row, it knows that a generated column's text is JSON, and a JSON function
 * embeds it as such. Read from the table, the same text is a string. So a query computes what a
 * write does only if it has that column's expression in place of its name.
 */
public final class JsonInputs {
  private static final Pattern MAY_GIVE_JSON = Pattern.compile("(?i)json|->");
  private static final Pattern EMBEDS =
      Pattern.compile("jsonb?_(array|array_insert|insert|object|quote|replace|set)|subtype");

  // Beside these, a word is no column, or is compared under the column's affinity and collation.
  private static final Pattern KEPT_AFTER =
      Pattern.compile("(?i)[=<>]|IS|NOT|BETWEEN|AND|CASE|AS|COLLATE");
  private static final Pattern KEPT_BEFORE = Pattern.compile("(?i)[=<>!(]|IS|IN|NOT|BETWEEN");

  /** Each column of a chain can double the text. */
  private static final int MAX_SPELLED_OUT = 100;

  private final String definition;
  private final Map<String, Integer> positions = new HashMap<>();
  private int spelledOut;

  public JsonInputs(String definition, List<String> names, List<Integer> generated) {
    this.definition = definition;
    generated.forEach(at -> positions.put(Ascii.toLowerCase(names.get(at)), at));
  }

  /** Whether these {@link SqlTokens#words} name a function that tells JSON from other text. */
  public static boolean mayEmbed(Set<String> words) {
    return words.stream().anyMatch(EMBEDS.asMatchPredicate());
  }

  public String spelledOutIn(String expression) {
    StringBuilder whole = new StringBuilder();
    int copied = 0;
    String previous = "";
    for (SqlTokens tokens = new SqlTokens(expression); !tokens.isAt(""); ) {
      int start = tokens.start();
      String word = tokens.next();
      if (!word.startsWith("'")
          && !KEPT_AFTER.matcher(previous).matches()
          && !tokens.isAt(KEPT_BEFORE)) {
        whole.append(expression, copied, start).append(spelledOut(word));
        copied = tokens.previousEnd();
      }
      previous = word;
    }
    return whole.append(expression, copied, expression.length()).toString();
  }

  private String spelledOut(String word) {
    String name = Ascii.toLowerCase(SqlTokens.unquote(word));
    // No column rests on itself, so within its expression its name is a keyword or a type.
    Integer position = spelledOut < MAX_SPELLED_OUT ? positions.remove(name) : null;
    if (position == null) {
      return word;
    }
    spelledOut++;
    String expression = spelledOutIn(TableText.of(definition, position).expression());
    positions.put(name, position);
    // What is no text has been converted by the column's affinity.
    return MAY_GIVE_JSON.matcher(expression).find()
        ? "(CASE typeof(%1$s) WHEN 'text' THEN CAST(%2$s AS TEXT) ELSE %1$s END)"
            .formatted(word, expression)
        : word;
  }
}
