package dev.flotilla.check.workload;

import static java.util.stream.Collectors.joining;

import dev.flotilla.client.Sql;
import java.util.List;

/**
 * The workload's SQL. The log takes appends and is read at its end. Its index and a table of
 * rewritten rows, some with overflow pages, spread each transaction over the database's pages.
 */
final class LogSchema {
  private static final int SLOTS = 16;

  /** Up to 9,000 characters that depend on the row's value alone. */
  private static final String PAD =
      "substr(replace(hex(zeroblob(value % 900)), '0', value), 1, value % 9000)";

  static final List<Sql> TABLES =
      List.of(
          Sql.of("CREATE TABLE IF NOT EXISTS log (position INTEGER PRIMARY KEY, value INTEGER)"),
          Sql.of("CREATE INDEX IF NOT EXISTS by_value ON log (value)"),
          Sql.of("CREATE TABLE IF NOT EXISTS scratch (slot INTEGER PRIMARY KEY, value, pad)"));

  /** It finds the last row again through the index, so the two must be of one moment. */
  static final Sql READ =
      Sql.of(
          """
          SELECT position, value FROM log INDEXED BY by_value
          WHERE value = (SELECT value FROM log ORDER BY position DESC LIMIT 1)\
          """);

  static final Sql HAS_LOG = Sql.of("SELECT count(*) FROM sqlite_schema WHERE name = 'log'");

  static final Sql WHOLE_LOG = Sql.of("SELECT value FROM log ORDER BY position");

  static final Sql DAMAGED_SLOTS =
      Sql.of(
          "SELECT 'slot ' || slot FROM scratch WHERE pad IS NOT "
              + PAD
              + " OR value NOT IN (SELECT value FROM log)");

  private LogSchema() {}

  /** It counts as no changed row. */
  static Sql ballast(int megabytes) {
    return Sql.of(
        """
        CREATE TABLE IF NOT EXISTS ballast AS
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %s)
        SELECT randomblob(100000) AS pad FROM n\
        """
            .formatted(10 * megabytes));
  }

  static Sql append(long value) {
    return Sql.of("INSERT INTO log (value) VALUES (?) RETURNING position, value", value);
  }

  /** A database whose log holds the value, and which is too large to travel in one piece. */
  static String dump(long value) {
    return TABLES.stream().map(table -> table.text() + ";\n").collect(joining())
        + "CREATE TABLE filler (pad);\n"
        + "INSERT INTO filler VALUES (randomblob(1500000));\n"
        + "INSERT INTO log (value) VALUES (%s);\n".formatted(value);
  }

  /** Changes one row. */
  static Sql scribble(long value) {
    return Sql.of(
        "INSERT INTO scratch SELECT value % "
            + SLOTS
            + ", value, "
            + PAD
            + " FROM (SELECT ? AS value) WHERE true"
            + " ON CONFLICT DO UPDATE SET value = excluded.value, pad = excluded.pad",
        value);
  }
}
