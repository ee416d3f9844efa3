package dev.flotilla.transfer;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.text.IndexText;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.text.StoredTable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Refuses to dump rows that break a unique index, since that dump would not load. A newer SQLite
 * can compute one value for two rows, and ALTER COLUMN could leave them so in release 0.2.0.
 */
final class Duplicates {
  private static final String UNIQUE_INDEXES =
      """
      SELECT s.name, coalesce(s.sql, '') FROM temp.pragma_index_list(?, 'main') i, sqlite_schema s
      WHERE i."unique" AND s.type = 'index' AND s.name = i.name
      """;

  /** An expression's is empty. */
  private static final String TERMS =
      """
      SELECT iif(name ISNULL, '', printf('"%w" COLLATE "%w"', name, coll))
      FROM temp.pragma_index_xinfo(?, 'main') WHERE key
      """;

  private Duplicates() {}

  /**
   * @param isFar each search of an index would cost a round trip, and the disk has no room. So
   *     every table is scanned, and its keys are sorted in memory.
   */
  static void refuseIn(LocalDatabase database, boolean isFar) {
    if (isFar) {
      database.connection().execute("PRAGMA temp_store = MEMORY");
    }
    for (String table : database.tables()) {
      // A table that needs a function or a collation of the app's cannot be judged here.
      var _ = database.upkeep().succeeds(() -> refuseIn(database, table, isFar));
    }
  }

  private static void refuseIn(LocalDatabase database, String table, boolean isFar) {
    List<List<String>> indexes = database.rows(UNIQUE_INDEXES, table);
    String check = "PRAGMA integrity_check(" + Quote.text(table) + ")";
    if (indexes.isEmpty() || (!isFar && database.column(check).contains("ok"))) {
      return;
    }
    for (List<String> index : indexes) {
      IndexText text = IndexText.of(index.getLast());
      // A column may be written as a string, which a query would take for a constant.
      List<String> columns = database.column(TERMS, index.getFirst());
      List<String> terms =
          IntStream.range(0, columns.size())
              .mapToObj(at -> columns.get(at).isEmpty() ? text.terms().get(at) : columns.get(at))
              .toList();
      String query =
          "SELECT '' FROM %s WHERE (%s) AND (%s) NOTNULL GROUP BY %s HAVING count(*) > 1 LIMIT 1"
              .formatted(
                  StoredTable.of(database::column, table).source(),
                  text.condition(),
                  String.join(") NOTNULL AND (", terms),
                  String.join(", ", terms));
      if (!database.column(query).isEmpty()) {
        throw Code.BAD_REQUEST.because(
            "a dump of the database would not load, as two rows of %s have one value in the unique index %s; mend them, or export it as a file"
                .formatted(table, index.getFirst()));
      }
    }
  }
}
