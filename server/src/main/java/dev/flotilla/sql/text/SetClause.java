package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The SET clause of an UPDATE or of an upsert. All names are in lower case.
 *
 * @param columns all that it sets
 * @param toThemselves those that it sets as in {@code price = price}
 */
public record SetClause(String table, Set<String> columns, Set<String> toThemselves) {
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
        case "SET" -> clauses.add(read(table, tokens));
        default -> {}
      }
    }
    return clauses;
  }

  private static String readTable(SqlTokens tokens) {
    if (tokens.skip("OR")) {
      tokens.next();
    }
    String name = tokens.nextName();
    return tokens.skip(".") ? tokens.nextName() : name;
  }

  private static SetClause read(String table, SqlTokens tokens) {
    Set<String> columns = new HashSet<>();
    Set<String> toThemselves = new HashSet<>();
    do {
      if (tokens.skip("(")) {
        do {
          columns.add(tokens.nextName());
        } while (tokens.next().equals(","));
      } else {
        String column = tokens.nextName();
        columns.add(column);
        tokens.next();
        if (!tokens.isAt("(")
            && !tokens.isAtString()
            && tokens.nextName().equals(column)
            && tokens.isAtAny(ENDS)) {
          toThemselves.add(column);
        }
      }
      skipValue(tokens);
    } while (tokens.skip(","));
    return new SetClause(table, columns, toThemselves);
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
