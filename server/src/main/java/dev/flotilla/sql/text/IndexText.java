package dev.flotilla.sql.text;

import java.util.ArrayList;
import java.util.List;

/**
 * The parts of a {@code CREATE INDEX}.
 *
 * @param terms the indexed expressions, without {@code ASC} or {@code DESC}
 * @param condition that of a partial index, or one that every row meets
 */
public record IndexText(List<String> terms, String condition) {
  /** The index of a constraint has an empty definition, and so no terms. */
  public static IndexText of(String definition) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAt("") && !tokens.isAt("(")) {
      tokens.next();
    }
    List<String> terms = new ArrayList<>();
    while (tokens.skip("(") || tokens.skip(",")) {
      int start = tokens.start();
      tokens.skipItem();
      terms.add(withoutOrder(definition.substring(start, tokens.previousEnd())));
    }
    if (!tokens.skip(")", "WHERE")) {
      return new IndexText(terms, "1");
    }
    int start = tokens.start();
    tokens.skipItem();
    return new IndexText(terms, definition.substring(start, tokens.previousEnd()));
  }

  private static String withoutOrder(String term) {
    SqlTokens tokens = new SqlTokens(term);
    int end = 0;
    while (!tokens.isAt("")) {
      end = tokens.isAt("ASC") || tokens.isAt("DESC") ? tokens.previousEnd() : term.length();
      tokens.next();
    }
    return term.substring(0, end);
  }
}
