package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The SET clause of an UPDATE or of an upsert. All names are in lower case.
 *
 * @param values the text of each column's value, or of the row that has it
 * @param toThemselves those that it sets as in {@code price = price}
 */
public record SetClause(String table, Map<String, String> values, Set<String> toThemselves) {
  private static final String[] ENDS = {
    "", ";", ",", "FROM", "WHERE", "RETURNING", "ORDER", "LIMIT", "ON"
  };

  /** All those of a statement or a trigger, which SQLite has accepted. */
  public static List<SetClause> in(String sql) {
    List<SetClause> clauses = new ArrayList<>();
    String table = "";
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      switch (Ascii.toUpperCase(tokens.next())) {
        // An upsert's DO UPDATE has the table of its INSERT.
        case "INTO", "UPDATE" -> table = tokens.isAt("SET") ? table : readTable(tokens);
        case "SET" -> clauses.add(read(table, tokens, sql));
        default -> {}
      }
    }
    return clauses;
  }

  public Set<String> columns() {
    return values.keySet();
  }

  private static String readTable(SqlTokens tokens) {
    if (tokens.skip("OR")) {
      tokens.next();
    }
    String name = tokens.nextName();
    return tokens.skip(".") ? tokens.nextName() : name;
  }

  private static SetClause read(String table, SqlTokens tokens, String sql) {
    Map<String, String> values = new HashMap<>();
    Set<String> toThemselves = new HashSet<>();
    do {
      List<String> columns = new ArrayList<>();
      int valueStart;
      if (tokens.skip("(")) {
        do {
          columns.add(tokens.nextName());
        } while (tokens.next().equals(","));
        valueStart = tokens.previousEnd();
      } else {
        String column = tokens.nextName();
        columns.add(column);
        tokens.next();
        valueStart = tokens.previousEnd();
        if (!tokens.isAt("(")
            && !tokens.isAtString()
            && tokens.nextName().equals(column)
            && tokens.isAtAny(ENDS)) {
          toThemselves.add(column);
        }
      }
      skipValue(tokens);
      String value = sql.substring(valueStart, tokens.previousEnd());
      columns.forEach(column -> values.put(column, value));
    } while (tokens.skip(","));
    return new SetClause(table, values, toThemselves);
  }

  private static void skipValue(SqlTokens tokens) {
    while (!tokens.isAtAny(ENDS)) {
      if (tokens.skip("DISTINCT")) {
        // The FROM of IS DISTINCT FROM ends nothing.
        tokens.next();
      } else if (tokens.next().equals("(")) {
        TableText.skipRestOfBracket(tokens);
      }
    }
  }
}
