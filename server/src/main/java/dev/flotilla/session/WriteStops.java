package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.StoredTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Where only its owner can bring a table up to date, triggers refuse the writes that would do harm,
 * and say what to run. As part of the schema, they follow the table into branches and dumps.
 */
record WriteStops(UpkeepSql sql, String table) {
  /**
   * Replaces an index that cannot be rebuilt by one that is not unique, or else by none. Reads and
   * deletes are then right, and nothing can be written that the index would have refused.
   */
  void setAside(String index, String definition, String cause) {
    String dropIndex = "DROP INDEX IF EXISTS main." + Quote.name(index);
    sql.run(dropIndex);
    var _ = sql.succeeds(() -> sql.run(definition.replaceFirst("^CREATE UNIQUE ", "CREATE ")));
    String onInsert = Quote.name("flotilla: no insert without " + index);
    String onUpdate = Quote.name("flotilla: no update without " + index);
    String message =
        ("the index %s could not be rebuilt for a newer SQLite (%s), so its table takes only"
                + " deletes. In one transaction: DROP TRIGGER %s; DROP TRIGGER %s; %s; mend the"
                + " rows; %s")
            .formatted(index, cause, onInsert, onUpdate, dropIndex, definition);
    stop(onInsert, "BEFORE INSERT", "1", message);
    stop(onUpdate, "BEFORE UPDATE", "1", message);
  }

  /** Does {@link #protectStoredColumns} if this index may rest on one that is stale. */
  static void protectIndex(UpkeepSql sql, String index) {
    String row = " FROM main.sqlite_schema WHERE type = 'index' AND name = " + Quote.text(index);
    for (String table : sql.apply("SELECT tbl_name" + row)) {
      // That of a constraint has no definition.
      String definition = sql.apply("SELECT coalesce(sql, '')" + row).getFirst();
      List<String> columns =
          sql.apply(
              "SELECT name FROM temp.pragma_index_info(%s, 'main') WHERE name NOTNULL"
                  .formatted(Quote.text(index)));
      WriteStops stops = new WriteStops(sql, table);
      if (stops.hasStale(new GeneratedColumns(sql, table).storedBehind(columns, definition))) {
        var _ = stops.protectStoredColumns();
      }
    }
  }

  /**
   * If a stored column now computes differently, any UPDATE of its row changes it, but tells its
   * indexes, keys and triggers only if it sets an input. False if there is no such row.
   */
  boolean protectStoredColumns() {
    GeneratedColumns generated = new GeneratedColumns(sql, table);
    List<String> names = generated.names();
    List<String> drifts = new ArrayList<>();
    for (int position : generated.positions("hidden = 3")) {
      TableText column = TableText.of(generated.definition(), position);
      if (isStale(names.get(position), column.expression())) {
        drifts.add(
            "NOT "
                + isUnchanged(names.get(position))
                + generated.inputs(column).stream()
                    .map(input -> " AND " + isUnchanged(input))
                    .collect(joining()));
      }
    }
    if (drifts.isEmpty()) {
      return false;
    }
    // Not AFTER, which a trigger of the app's could skip. But BEFORE, SQLite computes the new row
    // from only those of its columns that a trigger names.
    String naming =
        generated.positions("hidden").stream()
            .flatMap(at -> generated.inputs(TableText.of(generated.definition(), at)).stream())
            .distinct()
            .map(input -> " AND typeof(new.%s) != ''".formatted(Quote.name(input)))
            .collect(joining());
    String trigger = Quote.name("flotilla: old stored columns in " + table);
    stop(
        trigger,
        "BEFORE UPDATE",
        "(" + String.join(" OR ", drifts) + ")" + naming,
        ("a stored column of %s in this row is as an older SQLite computed it. In one transaction:"
                + " DROP TRIGGER %s; then UPDATE the table, setting to itself what the column"
                + " depends on")
            .formatted(table, trigger));
    return true;
  }

  private boolean hasStale(List<Integer> positions) {
    GeneratedColumns generated = new GeneratedColumns(sql, table);
    return positions.stream()
        .anyMatch(at ->
            isStale(
                generated.names().get(at), TableText.of(generated.definition(), at).expression()));
  }

  /** Not if it needs a function of the app's, since nobody can then update the table here. */
  private boolean isStale(String column, String expression) {
    // A REAL column rounds a large integer, which a comparison does not.
    String query =
        """
        SELECT '' FROM %1$s WHERE %2$s COLLATE BINARY IS NOT +%3$s
          AND NOT (typeof(%2$s) = 'real' AND abs(%2$s) >= 1 << 53 AND %2$s IS CAST(%3$s AS REAL))
        LIMIT
        """
            .formatted(StoredTable.of(sql.query(), table).source(), Quote.name(column), expression);
    List<String> rows = new ArrayList<>();
    return sql.succeeds(() -> sql.run(query + 0))
        && !(sql.succeeds(() -> rows.addAll(sql.apply(query + 1))) && rows.isEmpty());
  }

  private static String isUnchanged(String column) {
    return "(old.%1$s IS new.%1$s COLLATE BINARY AND typeof(old.%1$s) = typeof(new.%1$s))"
        .formatted(Quote.name(column));
  }

  private void stop(String trigger, String event, String condition, String message) {
    sql.run("DROP TRIGGER IF EXISTS main." + trigger);
    sql.run(
        "CREATE TRIGGER main.%s %s ON %s WHEN %s BEGIN SELECT RAISE(ABORT, %s); END"
            .formatted(trigger, event, Quote.name(table), condition, Quote.text(message)));
  }
}
