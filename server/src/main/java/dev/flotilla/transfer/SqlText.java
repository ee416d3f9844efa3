package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.flotilla.sqlite.Statement;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.HexFormat;

/** Names and values as SQL that any SQLite reads back exactly. No value spans lines. */
final class SqlText {
  /**
   * Older versions of SQLite parse with too little precision for the shortest digits that identify
   * a number, which may lie almost half-way to its neighbour.
   */
  private static final MathContext REAL_DIGITS = new MathContext(18);

  /**
   * Far outside this range, SQLite 3.40 and 3.51 misread the last bit, however many digits they are
   * given.
   */
  private static final double TINY = 0x1p-200;

  private static final double HUGE = 1 / TINY;

  private SqlText() {}

  static String value(Statement row, int column) {
    return switch (row.type(column)) {
      case NULL -> "NULL";
      case INTEGER -> Long.toString(row.getLong(column));
      case FLOAT -> real(row.getDouble(column));
      case TEXT -> text(row.getText(column));
      case BLOB -> blob(row.getBlob(column));
    };
  }

  private static String real(double value) {
    if (Double.isInfinite(value)) {
      return value > 0 ? "1e999" : "-1e999";
    }
    if (value == 0) {
      return Double.toString(value);
    }
    double size = Math.abs(value);
    if (size < TINY || size > HUGE) {
      // Scaling by a power of two is exact.
      double factor = size < TINY ? TINY : HUGE;
      return real(value / factor) + "*" + real(factor);
    }
    String digits = new BigDecimal(value).round(REAL_DIGITS).toString();
    return digits.contains(".") ? digits : digits + ".0";
  }

  static String text(byte[] utf8) {
    String text = new String(utf8, UTF_8);
    boolean hasLines = text.contains("\n") || text.contains("\r");
    boolean escapesClash = hasLines && (text.contains("\\n") || text.contains("\\r"));
    if (escapesClash || text.contains("\0") || !Utf8.isWellFormed(utf8)) {
      return "CAST(" + blob(utf8) + " AS TEXT)";
    }
    String literal = "'" + text.replace("'", "''") + "'";
    return escape(escape(literal, "\n", "\\n"), "\r", "\\r");
  }

  private static String escape(String sql, String character, String escape) {
    if (!sql.contains(character)) {
      return sql;
    }
    return "replace(%s,'%s',char(%s))"
        .formatted(sql.replace(character, escape), escape, (int) character.charAt(0));
  }

  private static String blob(byte[] bytes) {
    return "X'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
