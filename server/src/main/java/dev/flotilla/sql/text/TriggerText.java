package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of a {@code CREATE TRIGGER}.
 *
 * @param event {@code INSERT}, {@code UPDATE} or {@code DELETE}
 * @param head what lies between that and the first statement, with any {@code WHEN}
 */
public record TriggerText(String event, String head, List<String> statements) {
  public static TriggerText of(String definition) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAtAny("", "INSERT", "UPDATE", "DELETE")) {
      tokens.next();
    }
    String event = Ascii.toUpperCase(tokens.next());
    String head = textUpTo("BEGIN", tokens, definition);
    List<String> statements = new ArrayList<>();
    while (!tokens.isAtAny("", "END")) {
      statements.add(textUpTo(";", tokens, definition));
    }
    return new TriggerText(event, head, statements);
  }

  private static String textUpTo(String end, SqlTokens tokens, String definition) {
    int start = tokens.start();
    while (!tokens.isAtAny("", end)) {
      tokens.next();
    }
    String text = definition.substring(start, tokens.start());
    tokens.next();
    return text;
  }
}
