package dev.flotilla.transfer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.text.StoredTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows as INSERTs. A rowid that is no column is spelled out wherever SQLite would not
 * choose it anyway, because full-text indexes and apps refer to rows by it.
 */
final class TableDump implements AutoCloseable {
  private final Statement rows;

  /** A query of their own, since the widest table leaves no room for one more column. */
  private final @Nullable Statement rowids;

  private final String insert;
  private final String insertWithRowid;
  private long previousRowid;

  /** Of the generated columns, it has only those at the positions in {@code generated}. */
  TableDump(LocalDatabase database, String name, List<Integer> generated) {
    StoredTable table = StoredTable.of(database::column, name);
    String columns =
        "SELECT name FROM temp.pragma_table_xinfo(?, 'main') WHERE NOT hidden OR cid IN (%s)"
            .formatted(Joiner.on(',').join(generated));
    String stored = database.column(columns, name).stream().map(Quote::name).collect(joining(","));
    String rowid = table.hiddenRowid();
    this.insert = "INSERT INTO " + Quote.name(name) + " VALUES(";
    this.insertWithRowid =
        "INSERT INTO %s(%s,%s) VALUES(".formatted(Quote.name(name), stored, rowid);
    String from = " FROM " + table.source() + (rowid.isEmpty() ? "" : " ORDER BY " + rowid);
    this.rows = database.prepare("SELECT " + stored + from);
    try {
      this.rowids = rowid.isEmpty() ? null : database.prepare("SELECT " + rowid + from);
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** Appends the next row. False if there is none. */
  boolean appendRow(StringBuilder out) {
    if (rows.step() != Statement.Step.ROW) {
      return false;
    }
    boolean withRowid = false;
    if (rowids != null) {
      checkState(rowids.step() == Statement.Step.ROW);
      long rowid = rowids.getLong(0);
      withRowid = rowid != previousRowid + 1;
      previousRowid = rowid;
    }
    out.append(withRowid ? insertWithRowid : insert);
    for (int column = 0, columns = rows.columnCount(); column < columns; column++) {
      out.append(column == 0 ? "" : ",").append(SqlText.value(rows, column));
    }
    out.append(withRowid ? "," + previousRowid : "").append(");\n");
    return true;
  }

  @Override
  public void close() {
    rows.close();
    if (rowids != null) {
      rowids.close();
    }
  }
}
