package dev.flotilla.session;

import java.util.ArrayList;
import java.util.List;

/**
 * The stored columns of tables with no {@link ComputedIndexes}. They keep what an older SQLite
 * computed, and get {@link WriteStops} if an UPDATE would break something that rests on that.
 */
public final class UnindexedStoredColumns {
  private final UpkeepSql sql;
  private final List<String> suspects = new ArrayList<>();

  public UnindexedStoredColumns(UpkeepSql sql) {
    this.sql = sql;
  }

  boolean exist() {
    return !tables().isEmpty();
  }

  /** Only reads. If it is cut short, the tables that it had yet to scan count as stale. */
  public void findStale() {
    suspects.addAll(tables().stream().filter(table -> !atRisk(table).isEmpty()).toList());
    for (String table : List.copyOf(suspects)) {
      if (!new GeneratedColumns(sql, table).hasStale(atRisk(table))) {
        suspects.remove(table);
      }
    }
  }

  /** Reads no rows. False if {@link #findStale} has left nothing to protect. */
  public boolean protect() {
    for (String table : suspects) {
      var _ = sql.succeedsOrIsUndone(() -> new WriteStops(sql, table).protect(atRisk(table)));
    }
    return !suspects.isEmpty();
  }

  private List<Integer> atRisk(String table) {
    return new StoredValueCopies(sql, table).unfollowedByUpdates();
  }

  private List<String> tables() {
    List<String> tables =
        new ArrayList<>(
            sql.apply(
                """
                SELECT name FROM main.sqlite_schema s
                WHERE CASE WHEN type = 'table' AND rootpage AND instr(lower(sql), 'stored') THEN
                  EXISTS (SELECT 1 FROM temp.pragma_table_xinfo(s.name, 'main') WHERE hidden = 3) END
                """));
    if (!tables.isEmpty()) {
      tables.removeAll(new ComputedIndexes(sql, /* maySetAside= */ false).tables());
    }
    return tables;
  }
}
