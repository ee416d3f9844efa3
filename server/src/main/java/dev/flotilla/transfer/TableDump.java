package dev.flotilla.transfer;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Statement;
import java.util.List;
import java.util.stream.Stream;

/**
 * One table's rows as INSERTs. A rowid that is no column is spelled out wherever SQLite would not
 * choose it anyway, because full-text indexes and apps refer to rows by it.
 */
final class TableDump implements AutoCloseable {
  private final Statement rows;
  private final int columns;
  private final boolean hasHiddenRowid;
  private final String insert;
  private final String insertWithRowid;
  private long previousRowid;

  TableDump(LocalDatabase database, String table) {
    String stored =
        database.column("SELECT name FROM pragma_table_info(?)", table).stream()
            .map(SqlText::name)
            .collect(joining(","));
    String rowid = hiddenRowid(database, table);
    String quoted = SqlText.name(table);
    this.hasHiddenRowid = !rowid.isEmpty();
    this.insert = "INSERT INTO " + quoted + " VALUES(";
    this.insertWithRowid = "INSERT INTO %s(%s,%s) VALUES(".formatted(quoted, stored, rowid);
    this.rows =
        database.prepare(
            hasHiddenRowid
                ? "SELECT %s,%s FROM %s ORDER BY %2$s".formatted(stored, rowid, quoted)
                : "SELECT %s FROM %s NOT INDEXED".formatted(stored, quoted));
    this.columns = rows.columnCount() - (hasHiddenRowid ? 1 : 0);
  }

  /** A name for the table's rowid, or empty if it has none or a column stands for it. */
  private static String hiddenRowid(LocalDatabase database, String table) {
    // A primary key with no index is the rowid. A WITHOUT ROWID table is its own index.
    String isHidden =
        """
        SELECT NOT EXISTS (SELECT 1 FROM pragma_index_info(?1))
          AND (NOT EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE pk)
            OR EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk'))
        """;
    if (database.number(isHidden, table) == 0) {
      return "";
    }
    List<String> taken = database.column("SELECT lower(name) FROM pragma_table_xinfo(?)", table);
    return Stream.of("rowid", "_rowid_", "oid")
        .filter(name -> !taken.contains(name))
        .findFirst()
        .orElse("");
  }

  /** Appends the next row. False if there is none. */
  boolean appendRow(StringBuilder out) {
    if (rows.step() != Statement.Step.ROW) {
      return false;
    }
    boolean withRowid = false;
    if (hasHiddenRowid) {
      long rowid = rows.getLong(columns);
      withRowid = rowid != previousRowid + 1;
      previousRowid = rowid;
    }
    out.append(withRowid ? insertWithRowid : insert);
    for (int column = 0; column < columns + (withRowid ? 1 : 0); column++) {
      out.append(column == 0 ? "" : ",").append(SqlText.value(rows, column));
    }
    out.append(");\n");
    return true;
  }

  @Override
  public void close() {
    rows.close();
  }
}
