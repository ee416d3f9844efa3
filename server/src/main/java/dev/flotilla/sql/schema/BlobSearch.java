package dev.flotilla.sql.schema;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sql.text.IndexText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.program.TextRanges.Range;
import dev.flotilla.sqlite.text.Quote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a blob in one column of an index. Blobs sort last, so that takes one seek in the first
 * column, and in a later column one for each group of rows that agree in the columns before it.
 */
public final class BlobSearch {
  /** With more groups, testing a pattern on each row of one is usually cheaper than this search. */
  private static final int MAX_GROUPS = 32;

  // The columns of PRAGMA index_xinfo.
  private static final int COLUMN_NUMBER = 1;
  private static final int COLUMN_NAME = 2;
  private static final int COLLATION = 4;
  private static final String EXPRESSION = "-2";

  private final Connection connection;
  private final Range range;
  private @Nullable Statement query;

  public BlobSearch(Connection connection, Range range) {
    this.connection = connection;
    this.range = range;
  }

  /** False only if it is certain that the column has no blob now. */
  public boolean mayFindOne() {
    try {
      return connection.withoutAuthorizer(this::search);
    } catch (SqliteException e) {
      if (e.code() != ResultCode.ERROR || e.getCause() != null) {
        throw e;
      }
      // SQLite does not see for every partial index that the index can answer the query.
      return true;
    }
  }

  private boolean search() {
    if (query == null) {
      query = prepare(sql());
    }
    try {
      return query.step() != Statement.Step.DONE;
    } finally {
      query.reset();
    }
  }

  /** A query that has a row if there is a blob, or if there are too many groups. */
  private String sql() {
    String schema = range.index().database() == 0 ? "main" : "temp";
    List<String> entry =
        rows("SELECT name, tbl_name, sql FROM %s.sqlite_schema WHERE rootpage = %s"
                .formatted(schema, range.index().rootPage()))
            .getFirst();
    String table = entry.get(1);
    boolean isTable = entry.getFirst().equals(table);
    String index = isTable ? primaryKey(schema, table) : entry.getFirst();
    IndexText text = IndexText.of(isTable ? "" : entry.get(2));
    List<String> columns = new ArrayList<>();
    for (List<String> column :
        rows("PRAGMA %s.index_xinfo(%s)".formatted(schema, Quote.text(index)))) {
      String value =
          column.get(COLUMN_NUMBER).equals(EXPRESSION)
              ? text.terms().get(columns.size())
              : Quote.name(column.get(COLUMN_NAME));
      columns.add("(%s) COLLATE %s".formatted(value, Quote.name(column.get(COLLATION))));
    }
    String source =
        "%s.%s INDEXED BY %s WHERE (%s)"
            .formatted(schema, Quote.name(table), Quote.name(index), text.condition());
    return sql(source, columns);
  }

  /**
   * For each earlier column, a recursive table steps from one of its values to the next. It ends
   * with a NULL, which is the one value that the steps leave out.
   */
  private String sql(String source, List<String> columns) {
    List<String> tables = new ArrayList<>();
    TextTally tally = new TextTally();
    String groups = "(SELECT 1)";
    String rows = source;
    String values = "";
    for (int position = 0; position < range.column(); position++) {
      String table = Quote.name("flotilla: groups " + position);
      String value = Quote.name("flotilla: value " + position);
      tables.add(
          """
          %1$s (%2$s %3$s) AS (
            SELECT %2$s (SELECT %4$s FROM %5$s AND %4$s NOTNULL ORDER BY 1 LIMIT 1) FROM %6$s
            UNION ALL
            SELECT %2$s (SELECT %4$s FROM %5$s AND %4$s > %3$s ORDER BY 1 LIMIT 1) FROM %1$s
            WHERE %3$s NOTNULL)
          """
              .formatted(table, values, value, columns.get(position), rows, groups));
      tally.add(tables.getLast());
      groups = table;
      rows += " AND %s IS %s".formatted(columns.get(position), value);
      values += value + ",";
    }
    String blobs = "SELECT 1 FROM %s AND %s >= x''".formatted(rows, columns.get(range.column()));
    return tables.isEmpty()
        ? blobs
        : """
        WITH RECURSIVE %1$s SELECT count(*) FROM (SELECT * FROM %2$s LIMIT %3$s + 1)
        HAVING count(*) > %3$s OR max(EXISTS (%4$s))
        """
            .formatted(String.join(",", tables), groups, MAX_GROUPS, blobs);
  }

  /** A table without rowids is the index of its primary key. */
  private String primaryKey(String schema, String table) {
    return rows("PRAGMA %s.index_list(%s)".formatted(schema, Quote.text(table))).stream()
        .filter(index -> index.get(/* origin */ 3).equals("pk"))
        .findAny()
        .orElseThrow()
        .get(/* name */ 1);
  }

  private List<List<String>> rows(String sql) {
    try (Statement statement = prepare(sql)) {
      return statement.textRows();
    }
  }

  private Statement prepare(String sql) {
    try (Script script = Script.of(sql)) {
      return requireNonNull(connection.prepareNext(script, /* keep= */ true));
    }
  }

  public void close() {
    if (query != null) {
      query.close();
    }
  }
}
