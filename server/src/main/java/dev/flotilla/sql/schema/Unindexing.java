package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.flotilla.sql.text.SqlTokens;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A trigger whose only inserts into a table are FTS5's command to take a row out of its index:
 * {@code INSERT INTO search (search, ...) VALUES ('delete', ...)}. Both names are in lower case.
 */
public record Unindexing(String trigger, String table) {
  public static List<Unindexing> in(String trigger, String sql) {
    Set<String> commanded = new HashSet<>();
    Set<String> filled = new HashSet<>();
    SqlTokens tokens = new SqlTokens(sql);
    while (!tokens.isAt("")) {
      if (Ascii.equalsIgnoreCase(tokens.next(), "INTO")) {
        String table = tokens.nextName();
        (isCommand(tokens, table) ? commanded : filled).add(table);
      }
    }
    return Sets.difference(commanded, filled).stream()
        .map(table -> new Unindexing(trigger, table))
        .toList();
  }

  private static boolean isCommand(SqlTokens tokens, String table) {
    if (!tokens.skip("(") || !tokens.nextName().equals(table)) {
      return false;
    }
    skipItems(tokens);
    if (!tokens.skip(")", "VALUES", "(", "'delete'") || !tokens.isAt(",")) {
      return false;
    }
    skipItems(tokens);
    return tokens.skip(")", ";");
  }

  private static void skipItems(SqlTokens tokens) {
    while (tokens.skip(",")) {
      tokens.skipItem();
    }
  }
}
