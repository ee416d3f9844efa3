package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.text.Quote;
import java.util.List;
import java.util.stream.Stream;

/** A CREATE TABLE as the schema holds it, around the definition of one column. */
public record TableText(String head, String column, String tail) {
  private static final String[] CONSTRAINTS =
      "CONSTRAINT PRIMARY NOT NULL UNIQUE CHECK DEFAULT COLLATE REFERENCES GENERATED AS".split(" ");

  public static TableText of(String createTable, int position) {
    SqlTokens tokens = atFirstColumn(createTable);
    for (int skipped = 0; skipped < position; skipped++) {
      tokens.skipItem();
      tokens.next();
    }
    int start = tokens.start();
    tokens.skipItem();
    int end = tokens.previousEnd();
    return new TableText(
        createTable.substring(0, start),
        createTable.substring(start, end),
        createTable.substring(end));
  }

  public static SqlTokens atFirstColumn(String createTable) {
    SqlTokens tokens = new SqlTokens(createTable);
    while (!tokens.skip("(") && !tokens.isAt("")) {
      tokens.next();
    }
    return tokens;
  }

  public TableText withColumn(String definition) {
    return new TableText(head, definition, tail);
  }

  public String sql() {
    return head + column + tail;
  }

  /** Without the column's NOT NULL. */
  public TableText nullable() {
    SqlTokens tokens = new SqlTokens(column);
    while (!tokens.isAt("")) {
      int start = tokens.start();
      if (!tokens.isAt("NOT")) {
        if (tokens.next().equals("(")) {
          skipRestOfBracket(tokens);
        }
      } else if (tokens.skip("NOT", "NULL")) {
        // What is left, NULL with any ON CONFLICT, is a constraint that says nothing.
        return withColumn(
                column.substring(0, start) + "NULL" + column.substring(tokens.previousEnd()))
            .nullable();
      }
    }
    return this;
  }

  public TableText withType(String type) {
    SqlTokens tokens = new SqlTokens(column);
    String name = tokens.next();
    while (!tokens.isAt("") && Stream.of(CONSTRAINTS).noneMatch(tokens::isAt)) {
      tokens.next();
    }
    String constraints = tokens.isAt("") ? "" : " " + column.substring(tokens.start());
    return withColumn(name + " " + type + constraints);
  }

  /** With the column generated as NULL, and nothing else to it. */
  public TableText blank() {
    return withColumn(new SqlTokens(column).next() + " AS (NULL)");
  }

  /** With these stored columns as ordinary ones, which have the same places in a row. */
  public static String withOrdinary(String createTable, List<Integer> positions) {
    String plain = createTable;
    for (int position : positions) {
      plain = of(plain, position).ordinary().sql();
    }
    return plain;
  }

  private TableText ordinary() {
    SqlTokens tokens = new SqlTokens(column);
    int start = skipToExpression(tokens);
    tokens.next();
    skipRestOfBracket(tokens);
    tokens.next();
    // NULL is a constraint that says nothing.
    return withColumn(
        column.substring(0, start) + " NULL " + column.substring(tokens.previousEnd()));
  }

  /** A generated column's, with its brackets. */
  public String expression() {
    SqlTokens tokens = new SqlTokens(column);
    var _ = skipToExpression(tokens);
    int start = tokens.start();
    tokens.next();
    skipRestOfBracket(tokens);
    return column.substring(start, tokens.previousEnd());
  }

  /** Gives the start of the AS or GENERATED ALWAYS AS before it. */
  private static int skipToExpression(SqlTokens tokens) {
    tokens.next();
    int start = tokens.start();
    while (!tokens.isAt("") && !tokens.skip("AS")) {
      if (!tokens.isAt("GENERATED")) {
        if (tokens.next().equals("(")) {
          skipRestOfBracket(tokens);
        }
      } else if (tokens.skip("GENERATED", "ALWAYS", "AS")) {
        break;
      }
      start = tokens.start();
    }
    return start;
  }

  public static String withoutStrict(String createTable) {
    SqlTokens tokens = atFirstColumn(createTable);
    skipRestOfBracket(tokens);
    String body = createTable.substring(0, tokens.previousEnd());
    while (!tokens.isAt("") && !tokens.isAt("WITHOUT")) {
      tokens.next();
    }
    return tokens.isAt("") ? body : body + " WITHOUT ROWID";
  }

  /** With BINARY for each collation that SQLite does not have by itself. */
  public static String withoutAppCollations(String createTable) {
    StringBuilder plain = new StringBuilder();
    int copied = 0;
    for (SqlTokens tokens = new SqlTokens(createTable); !tokens.isAt(""); ) {
      if (Ascii.equalsIgnoreCase(tokens.next(), "COLLATE")) {
        int start = tokens.start();
        if (!SqlTokens.unquote(tokens.next()).matches("(?i)BINARY|NOCASE|RTRIM")) {
          plain.append(createTable, copied, start).append(" BINARY ");
          copied = tokens.previousEnd();
        }
      }
    }
    return plain.append(createTable, copied, createTable.length()).toString();
  }

  /** The column's, in upper case. */
  public String collation() {
    String collation = "BINARY";
    for (SqlTokens tokens = new SqlTokens(column); !tokens.isAt(""); ) {
      if (tokens.skip("COLLATE")) {
        collation = Ascii.toUpperCase(SqlTokens.unquote(tokens.next()));
      } else if (tokens.next().equals("(")) {
        skipRestOfBracket(tokens);
      }
    }
    return collation;
  }

  /**
   * Makes a table that stores rows alike, and takes the values of the stored columns at the
   * positions in {@code ordinary}. It has no CHECK, since one may name this table.
   */
  public String twin(String name, List<Integer> ordinary) {
    String sql = withOrdinary(sql(), ordinary);
    SqlTokens tokens = atFirstColumn(sql);
    StringBuilder twin = new StringBuilder("CREATE TABLE main." + Quote.name(name) + " (");
    int copied = tokens.start();
    while (!tokens.isAt("")) {
      if (!tokens.isAt("CHECK")) {
        tokens.next();
      } else if (tokens.skip("CHECK", "(")) {
        twin.append(sql, copied, tokens.previousEnd()).append("1)");
        skipRestOfBracket(tokens);
        copied = tokens.previousEnd();
      }
    }
    return twin.append(sql, copied, sql.length()).toString();
  }

  public static void skipRestOfBracket(SqlTokens tokens) {
    do {
      tokens.skipItem();
    } while (tokens.next().equals(","));
  }
}
