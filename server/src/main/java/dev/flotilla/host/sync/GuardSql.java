package dev.flotilla.host.sync;

import dev.flotilla.sqlite.Quote;

/**
 * Pieces of the triggers that a replica gets. They keep their state in the client's table of
 * versions, since it records no change of that.
 */
final class GuardSql {
  /** A client before 0.7 writes no second mark, so there it stays true after the replay. */
  static final String IS_REPLAY = state("marks") + " = 1";

  private GuardSql() {}

  static String state(String name) {
    return state(name, "version");
  }

  static String state(String name, String column) {
    return "(SELECT %s FROM turso_cdc_version WHERE table_name = '%s')".formatted(column, name);
  }

  /** An UPDATE would abort the client's process, and the app's upsert makes a REPLACE fail. */
  static String set(String name, String value) {
    return ("INSERT INTO turso_cdc_version (table_name, version) VALUES ('%s', %s)"
            + " ON CONFLICT DO UPDATE SET version = excluded.version;")
        .formatted(name, value);
  }

  /** For a trigger on the marks. */
  static String setIf(String name, String value, String condition) {
    return "REPLACE INTO turso_cdc_version (table_name, version) SELECT '%s', %s WHERE %s;"
        .formatted(name, value, condition);
  }

  static String ofLastChange(String expression) {
    return "(SELECT %s FROM turso_cdc ORDER BY change_id DESC LIMIT 1)".formatted(expression);
  }

  /** SQLite's record of a note's four integers. */
  static String noteRecord(String id, String inserts, String highest, int tag) {
    return "unhex(printf('0506060606%s', %s, %s, %s, %s))"
        .formatted("%016x".repeat(4), id, inserts, highest, tag);
  }

  static String refuse(String message, String condition) {
    return "SELECT RAISE(ABORT, %s) WHERE %s;".formatted(Quote.text(message), condition);
  }
}
