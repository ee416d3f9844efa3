package dev.flotilla.sql.schema;

import dev.flotilla.sqlite.text.Quote;

/**
 * Where only its owner can mend an index, triggers refuse the writes that would do harm, and say
 * what to run. As part of the schema, they follow the table into branches and dumps.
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
    String onInsert = Quote.name(sql.freeName("flotilla: no insert without " + index));
    String onUpdate = Quote.name(sql.freeName("flotilla: no update without " + index));
    String message =
        ("the index %s could not be rebuilt for a newer SQLite (%s), so its table takes only"
                + " deletes. In one transaction: DROP TRIGGER %s; DROP TRIGGER %s; %s; mend the"
                + " rows; %s")
            .formatted(index, cause, onInsert, onUpdate, dropIndex, definition);
    stop(onInsert, "BEFORE INSERT", message);
    stop(onUpdate, "BEFORE UPDATE", message);
  }

  private void stop(String trigger, String event, String message) {
    sql.run(
        "CREATE TRIGGER main.%s %s ON %s BEGIN SELECT RAISE(ABORT, %s); END"
            .formatted(trigger, event, Quote.name(table), Quote.text(message)));
  }
}
