package dev.flotilla.sql;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random statements over a few tables, many of which fail. Their results are deterministic. */
public final class RandomSql {
  public static final String SCHEMA =
      """
      CREATE TABLE tick (n); INSERT INTO tick VALUES (0);
      CREATE TABLE parent (id INTEGER PRIMARY KEY, a, b UNIQUE);
      CREATE TABLE child (id INTEGER PRIMARY KEY, a REFERENCES parent ON DELETE CASCADE, b);
      CREATE TABLE keyed (id PRIMARY KEY, a CHECK (a IS NOT 7), b) WITHOUT ROWID;
      CREATE TABLE late (id INTEGER PRIMARY KEY, a REFERENCES parent DEFERRABLE INITIALLY DEFERRED, b);
      CREATE TRIGGER copied AFTER UPDATE ON child BEGIN REPLACE INTO keyed (id, a, b) VALUES (new.id, 0, new.b); END;
      """;

  private final RandomGenerator random;

  public RandomSql(RandomGenerator random) {
    this.random = random;
  }

  public String next(boolean inTransaction) {
    int dice = random.nextInt(100);
    if (dice < 30) {
      return query();
    }
    if (dice < 68) {
      return write();
    }
    if (dice < 76) {
      return definition();
    }
    if (dice < 78) {
      return pick("PRAGMA foreign_keys = ", "PRAGMA recursive_triggers = ") + random.nextInt(2);
    }
    if (!inTransaction) {
      return pick("BEGIN", "BEGIN", "BEGIN IMMEDIATE", "ROLLBACK", "SELECT 1");
    }
    return dice < 88
        ? pick("SAVEPOINT ", "SAVEPOINT ", "RELEASE ", "ROLLBACK TO ") + pick("x", "y", "X")
        : pick("COMMIT", "COMMIT", "ROLLBACK");
  }

  private String query() {
    return pick(
        "SELECT * FROM %s ORDER BY id".formatted(table()),
        "SELECT * FROM %s WHERE id = %d".formatted(table(), key()),
        "SELECT count(*), sum(length(b)) FROM %s".formatted(table()),
        "SELECT x.id, y.id FROM %s x JOIN %s y ON x.a = y.id ORDER BY 1, 2"
            .formatted(table(), table()),
        "SELECT instr(%s, %s), replace(%1$s, %2$s, 1), rtrim(%1$s, %2$s)".formatted(word(), word()),
        "SELECT last_insert_rowid(), total_changes()",
        "SELECT name FROM sqlite_schema ORDER BY name",
        "SELECT name FROM pragma_table_info('%s')".formatted(table()),
        "PRAGMA user_version");
  }

  private String write() {
    String conflict = pick("", "", "OR IGNORE", "OR REPLACE", "OR FAIL", "OR ROLLBACK");
    return pick(
        "INSERT %s INTO %s (id, a, b) VALUES %s".formatted(conflict, table(), row()),
        "INSERT %s INTO %s (id, a, b) VALUES %s, %s".formatted(conflict, table(), row(), row()),
        "INSERT INTO %s VALUES %s RETURNING id".formatted(table(), row()),
        "INSERT INTO %s (id, a, b) VALUES %s ON CONFLICT (id) DO UPDATE SET b = excluded.b"
            .formatted(table(), row()),
        "UPDATE %s %s SET b = %s WHERE id = %d".formatted(conflict, table(), value(), key()),
        "UPDATE %s SET a = %d WHERE id %% 3 = %d".formatted(table(), key(), random.nextInt(3)),
        "DELETE FROM %s WHERE id %s %d".formatted(table(), pick("=", "=", ">"), key()));
  }

  /**
   * What to send straight after a statement. Both sides ignore a transaction's wish to have foreign
   * keys off, but Flotilla then refuses cascades until the wish is taken back.
   */
  public static List<String> sequelsOf(String sql, boolean inTransaction) {
    return inTransaction && sql.equals("PRAGMA foreign_keys = 0")
        ? List.of("PRAGMA foreign_keys", "PRAGMA foreign_keys = 1")
        : List.of();
  }

  private String definition() {
    return pick(
        "CREATE %s TABLE extra (id INTEGER PRIMARY KEY, a, b)".formatted(pick("", "", "TEMP")),
        "DROP TABLE extra",
        "ALTER TABLE %s ADD COLUMN c DEFAULT 1".formatted(table()),
        "ALTER TABLE %s DROP COLUMN c".formatted(table()),
        "CREATE INDEX by_a ON child (a, b)",
        "DROP INDEX IF EXISTS by_a",
        "PRAGMA user_version = " + random.nextInt(),
        "VACUUM");
  }

  private String row() {
    return "(%d, %d, %s)".formatted(key(), key(), value());
  }

  private String value() {
    return pick(
        "NULL",
        "" + random.nextLong(),
        key() + ".5",
        "'é" + key() + "'",
        "x'00ff'",
        "hex(zeroblob(%d))".formatted(random.nextInt(6000)));
  }

  private String word() {
    // No empty text, for which the type of replace()'s result depends on the version.
    return pick("NULL", "'é'", "'1é1'", "11", "1.5", "x'31'");
  }

  private int key() {
    return random.nextInt(1, 16);
  }

  private String table() {
    return pick("parent", "parent", "child", "keyed", "late", "extra");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
