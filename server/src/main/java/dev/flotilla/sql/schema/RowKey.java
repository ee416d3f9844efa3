package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.DeclaredColumn;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.text.Quote;
import java.util.List;
import java.util.stream.IntStream;

/** What tells a table's rows apart. */
public final class RowKey {
  private static final ImmutableList<String> ROWID_NAMES =
      ImmutableList.of("rowid", "_rowid_", "oid");

  private RowKey() {}

  /** For a part of a key. A column that has such a name is quoted there. */
  public static boolean isRowid(String part) {
    return ROWID_NAMES.contains(part);
  }

  /**
   * A name of its rowid, or else the columns of its primary key, as SQL. A view has neither. It
   * uses no pragma, which would keep the connection from serving another stream.
   *
   * @param schema empty to look for the table as a query would
   */
  public static List<String> of(Connection connection, String schema, String table) {
    String name = (schema.isEmpty() ? "" : Quote.name(schema) + ".") + Quote.name(table);
    List<String> columns;
    TextTally tally = new TextTally();
    try (Statement all = connection.prepare("SELECT * FROM " + name)) {
      columns =
          IntStream.range(0, all.columnCount())
              .mapToObj(column -> Ascii.toLowerCase(tally.add(all.columnName(column))))
              .toList();
    }
    return ROWID_NAMES.stream()
        .filter(rowid -> !columns.contains(rowid))
        .filter(rowid -> DeclaredColumn.find(connection, schema, table, rowid).isPresent())
        .findFirst()
        .map(List::of)
        .orElseGet(() ->
            columns.stream()
                .filter(column ->
                    DeclaredColumn.find(connection, schema, table, column)
                        .filter(DeclaredColumn::isInPrimaryKey)
                        .isPresent())
                .map(Quote::name)
                .toList());
  }
}
