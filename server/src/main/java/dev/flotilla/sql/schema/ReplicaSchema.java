package dev.flotilla.sql.schema;

import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Statement;

/** How the schema of a replica of Turso's sync engine differs from its database's. */
public final class ReplicaSchema {
  /**
   * Release 0.5.0 gave each replica this table, and <em>guards</em>: triggers that write to it. A
   * pull takes the guards away, but their notes stay among the replica's unsent changes.
   */
  public static final String NOTES = "turso_sync_note";

  private static final String IS_GUARD =
      "type IN ('trigger', 'view') AND name GLOB '__turso_internal_flotilla_*'";

  private ReplicaSchema() {}

  /**
   * Changes a content that is being pulled.
   *
   * @param mayHoldNotes the replica then needs their table, to apply them again
   */
  public static void applyTo(Connection content, boolean mayHoldNotes) {
    // A replica's file may have been uploaded, with a log of changes that are not this replica's.
    content.execute("DROP TABLE IF EXISTS turso_cdc");
    content.execute("DROP TABLE IF EXISTS turso_cdc_version");
    if (mayHoldNotes) {
      content.execute(
          "CREATE TABLE IF NOT EXISTS %s (id INTEGER PRIMARY KEY, inserts, added, tag TEXT)"
              .formatted(NOTES));
    }
    hideVirtualTables(content);
  }

  /** Changes a file that is being uploaded, which may be a replica's. */
  public static void removeFrom(Connection content) {
    changeIfAny("DELETE FROM sqlite_schema", IS_GUARD, content);
    changeIfAny("UPDATE sqlite_schema SET type = lower(type)", "type != lower(type)", content);
  }

  /**
   * The client fails at a virtual table, and reads the schema no further. It passes over a type in
   * capitals, which is all the same to SQLite. A later trigger may need that table.
   */
  private static void hideVirtualTables(Connection content) {
    String isVirtual = "lower(type) = 'table' AND rootpage = 0";
    changeIfAny(
        "UPDATE sqlite_schema SET type = upper(type)",
        "%1$s OR type = 'trigger' AND rowid > (SELECT min(rowid) FROM sqlite_schema WHERE %1$s)"
            .formatted(isVirtual),
        content);
  }

  private static void changeIfAny(String change, String condition, Connection content) {
    try (Statement any = content.prepare("SELECT 1 FROM sqlite_schema WHERE " + condition)) {
      if (any.step() != Statement.Step.ROW) {
        return;
      }
    }
    content.executeUnchecked(change + " WHERE " + condition);
  }
}
