package dev.flotilla.sql;

import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Random statements that do more when they run than compiling them shows, or that fail late. */
public final class UnusualSql {
  private final RandomGenerator random;
  private final boolean hasVirtualTables;

  public UnusualSql(RandomGenerator random) {
    this.random = random;
    this.hasVirtualTables = random.nextBoolean();
  }

  public String[] schema() {
    Stream<String> plain =
        Stream.of(
            "PRAGMA auto_vacuum = " + random.nextInt(3),
            "CREATE TABLE t (id INTEGER PRIMARY KEY, a UNIQUE CHECK (a NOT LIKE 'no%'))",
            "CREATE TABLE u (id INTEGER PRIMARY KEY, a UNIQUE REFERENCES t ON DELETE SET NULL)",
            "INSERT INTO t VALUES (1, 'x'), (2, 'y')");
    Stream<String> virtual = Stream.of("f", "g", "r").map(UnusualSql::virtualTable);
    return Stream.concat(plain, hasVirtualTables ? virtual : Stream.of()).toArray(String[]::new);
  }

  private static String virtualTable(String name) {
    String module =
        switch (name.charAt(name.length() - 1)) {
          case 'f' -> "fts5 (a)";
          case 'g' -> "fts4 (a)";
          default -> "rtree (id, a, b)";
        };
    return "CREATE VIRTUAL TABLE %s USING %s".formatted(name, module);
  }

  public String[] request() {
    return Stream.generate(this::statement).limit(random.nextInt(1, 7)).toArray(String[]::new);
  }

  private String statement() {
    return pick(query(), query(), write(), write(), definition(), control(), control(), pragma());
  }

  private String query() {
    return "SELECT %s FROM %s".formatted(value(), source());
  }

  private String value() {
    return pick(
        "1",
        "count(*)",
        "count(*) LIKE '0'",
        "abs(-9223372036854775807 - count(*))",
        "zeroblob(40000) IS NULL",
        "zeroblob(9000000)",
        "(SELECT optimize(g) FROM g)",
        "(SELECT count(*) FROM %s)".formatted(source()));
  }

  private String source() {
    return pick(
        table(),
        table(),
        "v",
        "f('x')",
        "dbstat",
        "sqlite_temp_master",
        "pragma_optimize(0x10002)",
        "pragma_" + pick("integrity_check", "quick_check", "foreign_key_check", "table_list"),
        "pragma_" + pick("data_version", "page_count", "journal_mode", "table_info('f')"));
  }

  private String write() {
    String conflict = pick("", "", "OR FAIL", "OR ROLLBACK", "OR REPLACE");
    return pick(
            "INSERT %s INTO %s (a) VALUES ('x'), (%d)".formatted(conflict, table(), number()),
            "INSERT %s INTO %s (a) %s LIMIT 2".formatted(conflict, table(), query()),
            "UPDATE %s %s SET a = (%s)".formatted(conflict, table(), query()),
            "DELETE FROM %s WHERE rowid > (%s)".formatted(table(), query()),
            "INSERT INTO %s (%<s) VALUES ('%s')"
                .formatted(pick("f", "g"), pick("optimize", "rebuild", "integrity-check")))
        + pick("", "", "", " RETURNING a");
  }

  private String definition() {
    return pick(
        "ALTER TABLE %s ADD COLUMN c DEFAULT 1 CHECK (%s)".formatted(table(), pick("0", "1", "no")),
        "ALTER TABLE %s DROP COLUMN c".formatted(table()),
        "ALTER TABLE %s RENAME TO %s".formatted(table(), table()),
        "ALTER TABLE %s ALTER COLUMN a TO a %s".formatted(table(), pick("UNIQUE", "DEFAULT 1")),
        "CREATE %s TABLE w AS SELECT (%s) AS a".formatted(pick("", "TEMP"), query()),
        "CREATE %s VIEW v AS %s".formatted(pick("", "TEMP"), query()),
        "CREATE %s TRIGGER fired AFTER %s ON %s BEGIN %s; END"
            .formatted(pick("", "TEMP"), pick("INSERT", "DELETE"), table(), pick(query(), write())),
        "CREATE UNIQUE INDEX i ON %s (length(a))".formatted(table()),
        virtualTable(pick("", "temp.") + pick("f", "g", "r")),
        "DROP " + pick("TABLE w", "TABLE " + table(), "VIEW v", "TRIGGER fired", "INDEX i"),
        pick("ANALYZE", "REINDEX", "VACUUM"));
  }

  private String control() {
    return pick(
        "BEGIN",
        "BEGIN IMMEDIATE",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT s",
        "ROLLBACK TO s",
        "RELEASE s");
  }

  private String pragma() {
    return "PRAGMA "
        + pick(
            "optimize(0x10002)",
            "integrity_check",
            "incremental_vacuum",
            "shrink_memory",
            "wal_checkpoint",
            "user_version = " + number(),
            pick("foreign_keys", "defer_foreign_keys", "query_only", "count_changes", "auto_vacuum")
                + " = "
                + random.nextInt(2));
  }

  private String table() {
    return pick("t", "t", "u", "u", "w", "f", "g", "r");
  }

  private int number() {
    return random.nextInt(1000);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
