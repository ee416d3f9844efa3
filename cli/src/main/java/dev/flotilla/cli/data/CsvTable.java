package dev.flotilla.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import dev.flotilla.sqlite.text.Quote;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a SQLite file of one table from a CSV file. It reads the rows twice, first for the types.
 */
final class CsvTable {
  /** From the narrowest. A column has the first that keeps all of its values. */
  private enum Type {
    NONE,
    INTEGER,
    REAL,
    TEXT
  }

  private static final String ADVICE =
      "; if a title comes before the header, pass --skip with its number of lines";

  /** An exponent needs its sign, since 2E3 is more likely a code than a number. */
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9]\\d*)(\\.\\d+)?([eE][-+]\\d\\d?)?");

  /** Where semicolons part the fields, such a point most likely parts the thousands. */
  private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}\\.\\d{3}");

  /** No program prints a real at greater length. */
  private static final int MAX_REAL_CHARS = 32;

  private final CsvRows rows;
  private final List<String> names = new ArrayList<>();
  private final List<Type> types = new ArrayList<>();

  /** The columns that have an integer which a real would round. */
  private final Set<Integer> withLongIntegers = new HashSet<>();

  private long headerLine;

  CsvTable(CsvRows rows) throws IOException {
    this.rows = rows;
    rows.forEach((fields, line) -> {
      if (names.isEmpty()) {
        readHeader(fields, line);
      } else {
        readRow(fields, line);
      }
    });
    checkArgument(!names.isEmpty(), "the file is empty");
  }

  /** The definitions of the columns, as SQL. */
  String columns() {
    List<String> columns = new ArrayList<>();
    for (int column = 0; column < names.size(); column++) {
      Type type = types.get(column);
      boolean isText =
          type == Type.NONE || (type == Type.REAL && withLongIntegers.contains(column));
      columns.add(Quote.name(names.get(column)) + " " + (isText ? Type.TEXT : type));
    }
    return String.join(", ", columns);
  }

  void writeTo(Path database, String table) throws IOException {
    String marks = String.join(", ", Collections.nCopies(names.size(), "?"));
    // The driver would otherwise compile a query for the new rowid after each insert.
    String url = "jdbc:sqlite:" + database.toUri() + "?jdbc.get_generated_keys=false";
    try (Connection connection = DriverManager.getConnection(url);
        Statement create = connection.createStatement()) {
      connection.setAutoCommit(false);
      create.execute("CREATE TABLE %s (%s)".formatted(Quote.name(table), columns()));
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO %s VALUES (%s)".formatted(Quote.name(table), marks))) {
        rows.forEach((fields, line) -> {
          if (line > headerLine) {
            insert(insert, fields);
          }
        });
      }
      connection.commit();
    } catch (SQLException e) {
      throw new IOException("cannot make the table " + table + ": " + e.getMessage(), e);
    }
  }

  /** Each column's type turns the text into its own kind of value. */
  private void insert(PreparedStatement insert, List<String> fields) throws SQLException {
    for (int column = 0; column < names.size(); column++) {
      insert.setString(column + 1, fields.get(column).isEmpty() ? null : fields.get(column));
    }
    insert.executeUpdate();
  }

  private void readHeader(List<String> fields, long line) {
    headerLine = line;
    fields.forEach(name -> names.add(name.strip()));
    // A spreadsheet saves the columns that once had something in them too.
    while (names.getLast().isEmpty()) {
      names.removeLast();
    }
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      checkArgument(
          !name.isEmpty(),
          "line %s: column %s has no name, so give it one%s",
          line,
          seen.size() + 1,
          ADVICE);
      checkArgument(
          name.indexOf('\0') < 0, "line %s has a zero byte; give the file's --encoding", line);
      checkArgument(
          seen.add(Ascii.toLowerCase(name)),
          "line %s: two columns are named %s%s",
          line,
          name,
          ADVICE);
      types.add(Type.NONE);
    }
  }

  private void readRow(List<String> fields, long line) {
    checkArgument(
        fields.size() >= names.size()
            && fields.stream().skip(names.size()).allMatch(String::isBlank),
        "line %s has %s fields, and the header on line %s names %s%s",
        line,
        fields.size(),
        headerLine,
        names.size(),
        ADVICE);
    for (int column = 0; column < names.size(); column++) {
      String value = fields.get(column);
      types.set(column, Comparators.max(types.get(column), typeOf(value)));
      if (typeOf(value) == Type.INTEGER && !fitsInReal(value.strip())) {
        withLongIntegers.add(column);
      }
    }
  }

  private Type typeOf(String value) {
    if (value.isEmpty()) {
      return Type.NONE;
    }
    Matcher number = NUMBER.matcher(CharMatcher.is(' ').trimFrom(value));
    if (!number.matches()
        || (rows.delimiter() == ';' && THOUSANDS.matcher(number.group()).matches())) {
      return Type.TEXT;
    }
    if (number.group(1) == null && number.group(2) == null) {
      return Longs.tryParse(number.group()) != null ? Type.INTEGER : Type.TEXT;
    }
    return fitsInReal(number.group()) ? Type.REAL : Type.TEXT;
  }

  /** Whether the nearest real has every digit that was written. */
  private static boolean fitsInReal(String number) {
    if (number.length() > MAX_REAL_CHARS) {
      return false;
    }
    BigDecimal written = new BigDecimal(number);
    return new BigDecimal(written.doubleValue())
            .round(new MathContext(written.precision()))
            .compareTo(written)
        == 0;
  }
}
