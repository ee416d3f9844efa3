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

  /** SQLite's record of a note. The type of its text is a varint of four bytes. */
  static String noteRecord(String id, String inserts, String added, int tag) {
    String type = "(13 + 2 * length(%s))".formatted(added);
    String varint =
        "0x80808000 + (%1$s >> 21 << 24) + ((%1$s >> 14 & 127) << 16) + ((%1$s >> 7 & 127) << 8) + (%1$s & 127)"
            .formatted(type);
    return "unhex(printf('080606%%08x06%%016x%%016x%%s%%016x', %s, %s, %s, hex(%s), %s))"
        .formatted(varint, id, inserts, added, tag);
  }

  static String refuse(String message, String condition) {
    return "SELECT RAISE(ABORT, %s) WHERE %s;".formatted(Quote.text(message), condition);
  }
}
