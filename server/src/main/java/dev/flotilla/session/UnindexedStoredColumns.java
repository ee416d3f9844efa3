package dev.flotilla.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The stored columns of tables with no {@link ComputedIndexes}. They keep what an older SQLite
 * computed, and get {@link WriteStops} if an UPDATE would break something that rests on that.
 */
public final class UnindexedStoredColumns {
  private final UpkeepSql sql;

  /** With the positions of the columns that something rests on. */
  private final Map<GeneratedColumns, List<Integer>> suspects = new LinkedHashMap<>();

  /** Reads the schema, and no rows. */
  public UnindexedStoredColumns(UpkeepSql sql) {
    this.sql = sql;
    List<GeneratedColumns> tables = tables(sql);
    if (!tables.isEmpty()) {
      StoredValueCopies copies = new StoredValueCopies(sql);
      tables.forEach(table -> suspects.put(table, copies.unfollowedByUpdates(table)));
      suspects.values().removeIf(List::isEmpty);
    }
  }

  /** Only reads. If it is cut short, the tables that it had yet to scan count as stale. */
  public void findStale() {
    suspects.entrySet().removeIf(suspect -> !suspect.getKey().hasStale(suspect.getValue()));
  }

  /**
   * Also protects the tables that may get old values. Reads no rows. False if {@link #findStale}
   * has left nothing to protect.
   */
  public boolean protect() {
    suspects.forEach((table, at) -> new WriteStops(sql, table.table()).tryToProtect(at));
    new LaterStops(sql).protectCopies();
    return !suspects.isEmpty();
  }

  private static List<GeneratedColumns> tables(UpkeepSql sql) {
    List<GeneratedColumns> tables = GeneratedColumns.withStored(sql);
    if (tables.isEmpty()) {
      return tables;
    }
    Set<String> indexed = Set.copyOf(new ComputedIndexes(sql, /* maySetAside= */ false).tables());
    return tables.stream().filter(it -> !indexed.contains(it.table())).toList();
  }
}
