package dev.flotilla.sql.text;

import com.google.common.base.Ascii;
import java.util.stream.Stream;

/** What SQLite turns a column's values into as it stores them. */
public enum Affinity {
  NONE("0"),
  TEXT("typeof(%1$s) = 'real' AND CAST(CAST(%1$s AS TEXT) AS REAL) != %1$s"),
  /** INTEGER too, which stores the same. Text compares below infinity only if it is a number. */
  NUMERIC(
      """
      typeof(%1$s) = 'text' AND %1$s <= CAST(1e999 AS REAL)
        AND %1$s COLLATE BINARY != CAST(CAST(%1$s AS INTEGER) AS TEXT)
        AND (%1$s COLLATE BINARY != CAST(CAST(%1$s AS REAL) AS TEXT)
          OR CAST(%1$s AS REAL) = CAST(CAST(%1$s AS REAL) AS INTEGER))\
      """),
  REAL(
      """
      CASE typeof(%1$s) WHEN 'integer' THEN CAST(%1$s AS REAL) != %1$s WHEN 'text' THEN
        %1$s <= CAST(1e999 AS REAL) AND %1$s COLLATE BINARY != CAST(CAST(%1$s AS REAL) AS TEXT) END\
      """);

  private final String loses;

  Affinity(String loses) {
    this.loses = loses;
  }

  public static Affinity of(String declaredType, boolean isStrict) {
    String type = Ascii.toUpperCase(declaredType);
    if (type.contains("INT")) {
      return NUMERIC;
    }
    if (Stream.of("CHAR", "CLOB", "TEXT").anyMatch(type::contains)) {
      return TEXT;
    }
    if (type.isEmpty() || type.contains("BLOB") || (isStrict && type.equals("ANY"))) {
      return NONE;
    }
    return Stream.of("REAL", "FLOA", "DOUB").anyMatch(type::contains) ? REAL : NUMERIC;
  }

  /** SQL that is true if a column's value would be stored as one that does not convert back. */
  public String loses(String quotedColumn) {
    return loses.formatted("+" + quotedColumn);
  }
}
