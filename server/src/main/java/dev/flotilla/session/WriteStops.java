package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Quote;
import java.util.ArrayList;
import java.util.List;

/**
 * Where only its owner can bring a table up to date, triggers refuse the writes that would do harm,
 * and say what to run. As part of the schema, they follow the table into branches and dumps.
 */
record WriteStops(UpkeepSql sql, String table) {
  private static final String OLD_STORED = "flotilla: old stored columns in ";
  private static final String ON_STORED =
      " FROM main.sqlite_schema WHERE type = 'trigger' AND name GLOB '%s*' AND tbl_name COLLATE NOCASE "
          .formatted(OLD_STORED);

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
      GeneratedColumns generated = new GeneratedColumns(sql, table);
      List<Integer> behind = generated.storedBehind(columns, definition);
      if (!behind.isEmpty() && stops.mayGetOldValues()) {
        stops.protect(generated.stored());
      } else if (generated.hasStale(behind)) {
        var _ = stops.protectStoredColumns();
      }
    }
  }

  /**
   * Between tables that are alike, {@code INSERT ... SELECT *} copies stored values as they are.
   * The source must have the target's indexes for that, so it has our trigger if it needs one.
   */
  private boolean mayGetOldValues() {
    List<String> layout = layout(table);
    return sql.apply("SELECT tbl_name" + ON_STORED + "!= " + Quote.text(table)).stream()
        .anyMatch(other -> layout(other).equals(layout));
  }

  private List<String> layout(String of) {
    return sql.apply(
        "SELECT hidden || '' FROM temp.pragma_table_xinfo(%s, 'main') ORDER BY cid"
            .formatted(Quote.text(of)));
  }

  /**
   * If a stored column now computes differently, any UPDATE of its row changes it, but tells its
   * indexes, keys and triggers only if it sets an input. False if there is no such row.
   */
  boolean protectStoredColumns() {
    List<Integer> stale = new GeneratedColumns(sql, table).stale();
    if (!stale.isEmpty()) {
      protect(stale);
    }
    return !stale.isEmpty();
  }

  /** Refuses no UPDATE of a row in which these stored columns are up to date. */
  void protect(List<Integer> positions) {
    GeneratedColumns generated = new GeneratedColumns(sql, table);
    List<String> names = generated.names();
    List<String> drifts = new ArrayList<>();
    for (int position : positions) {
      drifts.add(
          "NOT "
              + isUnchanged(names.get(position))
              + generated.inputs(TableText.of(generated.definition(), position)).stream()
                  .map(input -> " AND " + isUnchanged(input))
                  .collect(joining()));
    }
    // Not AFTER, which a trigger of the app's could skip. But BEFORE, SQLite computes the new row
    // from only those of its columns that a trigger names.
    String naming =
        generated.positions("hidden").stream()
            .flatMap(at -> generated.inputs(TableText.of(generated.definition(), at)).stream())
            .distinct()
            .map(input -> " AND typeof(new.%s) != ''".formatted(Quote.name(input)))
            .collect(joining());
    ownTriggers().forEach(old -> sql.run("DROP TRIGGER main." + Quote.name(old)));
    String trigger = Quote.name(freeName());
    stop(
        trigger,
        "BEFORE UPDATE",
        "(" + String.join(" OR ", drifts) + ")" + naming,
        "a stored column of %s in this row is as an older SQLite computed it. %s"
            .formatted(table, remedy(List.of(trigger))));
  }

  /** How the owner brings the table's stored columns up to date. */
  String remedy() {
    return remedy(ownTriggers().stream().map(Quote::name).toList());
  }

  private static String remedy(List<String> triggers) {
    return "In one transaction: %sUPDATE the table, setting to itself what the column depends on"
        .formatted(triggers.stream().map("DROP TRIGGER %s; then "::formatted).collect(joining()));
  }

  private List<String> ownTriggers() {
    return sql.apply("SELECT name" + ON_STORED + "= " + Quote.text(table));
  }

  /** A trigger keeps its name when its table is renamed. */
  private String freeName() {
    String taken =
        "SELECT '' FROM main.sqlite_schema WHERE type = 'trigger' AND name COLLATE NOCASE = ";
    String name = OLD_STORED + table;
    for (int number = 2; !sql.apply(taken + Quote.text(name)).isEmpty(); number++) {
      name = OLD_STORED + table + " " + number;
    }
    return name;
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
