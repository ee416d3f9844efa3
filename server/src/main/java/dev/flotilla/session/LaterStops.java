package dev.flotilla.session;

import static java.util.stream.Collectors.toSet;

import dev.flotilla.sqlite.Quote;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Keeps the {@link WriteStops} of stored columns in step with the schema. It scans a table only for
 * the columns that a new definition rests on.
 */
record LaterStops(UpkeepSql sql) {
  void afterIndex(String index) {
    String tables = "SELECT tbl_name FROM main.sqlite_schema WHERE type = 'index' AND name = ";
    for (String table : sql.apply(tables + Quote.text(index))) {
      GeneratedColumns generated = new GeneratedColumns(sql, table);
      List<Integer> behind = generated.storedBehindIndex(index);
      if (!behind.isEmpty()) {
        protectIfStale(generated, behind);
        protectCopies();
      }
    }
  }

  /** {@code addition} is the text of what the table got. */
  void afterAlter(String table, String addition) {
    for (GeneratedColumns generated : GeneratedColumns.withStored(sql, table)) {
      protectIfStale(generated, generated.storedBehind(List.of(), TableText.checks(addition)));
      protectCopies();
    }
  }

  void afterVirtualTable(String virtualTable) {
    StoredValueCopies copies = new StoredValueCopies(sql);
    for (GeneratedColumns generated : GeneratedColumns.withStored(sql)) {
      if (copies.mayRead(virtualTable, generated.table())) {
        protectIfStale(generated, copies.unfollowedInVirtualTables(generated));
      }
    }
  }

  /** A trigger on UPDATE may keep a virtual table up, or fail to. */
  void afterTrigger(String table, String trigger) {
    List<String> virtualTables =
        sql.apply(
            "SELECT lower(name) FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0");
    if (Collections.disjoint(SqlTokens.words(trigger), virtualTables)) {
      return;
    }
    for (GeneratedColumns generated : GeneratedColumns.withStored(sql, table)) {
      StoredValueCopies copies = new StoredValueCopies(sql);
      if (copies.unfollowedByUpdates(generated).isEmpty() && !indexed().contains(table)) {
        new WriteStops(sql, table).release();
      } else {
        protectIfStale(generated, copies.unfollowedInVirtualTables(generated));
      }
    }
  }

  /**
   * Between tables that are alike, {@code INSERT ... SELECT *} copies stored values as they are.
   * The source must have the target's indexes and CHECKs for that, so it is protected if it needs
   * to be. Reads no rows.
   */
  void protectCopies() {
    Set<String> stopped = WriteStops.protectedTables(sql);
    if (stopped.isEmpty()) {
      return;
    }
    Set<List<String>> layouts = stopped.stream().map(this::layout).collect(toSet());
    StoredValueCopies copies = new StoredValueCopies(sql);
    for (GeneratedColumns generated : GeneratedColumns.withStored(sql)) {
      String table = generated.table();
      if (!stopped.contains(table)
          && layouts.contains(layout(table))
          && !hasUniqueConstraint(table)
          && (!generated.storedBehindIndexes().isEmpty()
              || !copies.unfollowedByUpdates(generated).isEmpty())) {
        new WriteStops(sql, table).tryToProtect(generated.stored());
      }
    }
  }

  /** A table that has the trigger may have it for other columns, and may yet get old values. */
  private void protectIfStale(GeneratedColumns generated, List<Integer> positions) {
    if (!positions.isEmpty()
        && (WriteStops.protectedTables(sql).contains(generated.table())
            || generated.hasStale(positions))) {
      new WriteStops(sql, generated.table()).protect(generated.stored());
    }
  }

  /**
   * SQLite then also compiles a plain INSERT, which has no place for the stored values, and fails.
   */
  private boolean hasUniqueConstraint(String table) {
    return !sql.apply(
            "SELECT '' FROM temp.pragma_index_list(%s, 'main') WHERE origin != 'c'"
                .formatted(Quote.text(table)))
        .isEmpty();
  }

  private Set<String> indexed() {
    return Set.copyOf(new ComputedIndexes(sql, /* maySetAside= */ false).tables());
  }

  private List<String> layout(String table) {
    return sql.apply(
        "SELECT hidden || '' FROM temp.pragma_table_xinfo(%s, 'main') ORDER BY cid"
            .formatted(Quote.text(table)));
  }
}
