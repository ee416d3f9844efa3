package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sqlite.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Where only its owner can bring a table up to date, triggers refuse the writes that would do harm,
 * and say what to run. As part of the schema, they follow the table into branches and dumps.
 */
record WriteStops(UpkeepSql sql, String table) {
  private static final String OLD_STORED = "flotilla: old stored columns in ";
  private static final String IS_OLD = " in this row is as an older SQLite computed it. ";
  private static final String ON_STORED =
      " FROM main.sqlite_schema WHERE type = 'trigger' AND name GLOB '%s*' AND sql GLOB '*%s*' AND tbl_name COLLATE NOCASE "
          .formatted(OLD_STORED, IS_OLD);
  private static final String OR_JSON =
      ". Or it embeds an input x that was written as JSON, which that would turn into a string:"
          + " to keep it, have each UPDATE set x = json(x)";

  /**
   * Replaces an index that cannot be rebuilt by one that is not unique, or else by none. Reads and
   * deletes are then right, and nothing can be written that the index would have refused.
   */
  void setAside(String index, String definition, String cause) {
    String dropIndex = "DROP INDEX IF EXISTS main." + Quote.name(index);
    sql.run(dropIndex);
    var _ = sql.succeeds(() -> sql.run(definition.replaceFirst("^CREATE UNIQUE ", "CREATE ")));
    String onInsert = Quote.name(sql.freeName("flotilla: no insert without " + index));
    String onUpdate = Quote.name(sql.freeName("flotilla: no update without " + index));
    String message =
        ("the index %s could not be rebuilt for a newer SQLite (%s), so its table takes only"
                + " deletes. In one transaction: DROP TRIGGER %s; DROP TRIGGER %s; %s; mend the"
                + " rows; %s")
            .formatted(index, cause, onInsert, onUpdate, dropIndex, definition);
    stop(onInsert, "BEFORE INSERT", "1", message);
    stop(onUpdate, "BEFORE UPDATE", "1", message);
  }

  /** Those that have the trigger for stored columns. */
  static Set<String> protectedTables(UpkeepSql sql) {
    return Set.copyOf(sql.apply("SELECT tbl_name" + ON_STORED + "NOTNULL"));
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
    GeneratedColumns generated =
        new GeneratedColumns(sql, table, new GeneratedColumns(sql, table).definition());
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
    release();
    // A trigger keeps its name when its table is renamed.
    String trigger = Quote.name(sql.freeName(OLD_STORED + table));
    stop(
        trigger,
        "BEFORE UPDATE",
        "(" + String.join(" OR ", drifts) + ")" + naming,
        "a stored column of "
            + table
            + IS_OLD
            + remedy(List.of(trigger))
            + (JsonInputs.mayEmbed(SqlTokens.words(generated.definition())) ? OR_JSON : ""));
  }

  /** Changes nothing if SQLite refuses the trigger, as it does a very long condition. */
  void tryToProtect(List<Integer> positions) {
    var _ = sql.succeedsOrIsUndone(() -> protect(positions));
  }

  void release() {
    ownTriggers().forEach(old -> sql.run("DROP TRIGGER main." + Quote.name(old)));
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

  private static String isUnchanged(String column) {
    return "(old.%1$s IS new.%1$s COLLATE BINARY AND typeof(old.%1$s) = typeof(new.%1$s))"
        .formatted(Quote.name(column));
  }

  private void stop(String trigger, String event, String condition, String message) {
    sql.run(
        "CREATE TRIGGER main.%s %s ON %s WHEN %s BEGIN SELECT RAISE(ABORT, %s); END"
            .formatted(trigger, event, Quote.name(table), condition, Quote.text(message)));
  }
}
