package dev.flotilla.sql.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Random transactions on what a connection remembers: columns, views, statistics and virtual
 * tables. Many statements fail. Their results are deterministic.
 */
final class StatefulSql {
  private static final List<String> PLAIN =
      List.of(
          "CREATE TABLE users (id INTEGER PRIMARY KEY, a, b)",
          "CREATE INDEX by_a ON users (a)",
          "CREATE INDEX by_b ON users (b)",
          "CREATE TABLE notes (id INTEGER PRIMARY KEY, user REFERENCES users, body)");

  private static final List<String> VIRTUAL =
      List.of(
          "CREATE VIRTUAL TABLE f USING fts5 (a, b)",
          "CREATE VIRTUAL TABLE g USING fts4 (a)",
          "CREATE VIRTUAL TABLE r USING rtree (id, x0, x1)",
          """
          CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN
            INSERT INTO f VALUES (new.body, 'x'); INSERT INTO g VALUES (new.body);
            REPLACE INTO r VALUES (new.id, new.user, new.user + 1); END\
          """);

  private final RandomGenerator random;

  /** Some runs have only plain schemas, so that their databases share connections. */
  private final boolean analyzes;

  private final boolean hasVirtualTables;

  StatefulSql(RandomGenerator random) {
    this.random = random;
    int kind = random.nextInt(1 << 20) % 4;
    this.analyzes = kind % 2 == 1;
    this.hasVirtualTables = kind >= 2;
  }

  List<String> schema() {
    return Stream.of(PLAIN, List.of(view()), hasVirtualTables ? VIRTUAL : List.<String>of())
        .flatMap(List::stream)
        .toList();
  }

  /** It leaves no transaction open. */
  List<String> transaction() {
    if (random.nextInt(4) > 0) {
      return step();
    }
    List<String> statements = new ArrayList<>(List.of(pick("BEGIN", "BEGIN IMMEDIATE")));
    for (int left = random.nextInt(6); left >= 0; left--) {
      statements.addAll(
          random.nextInt(5) == 0 ? List.of(pick("SAVEPOINT s", "ROLLBACK TO s")) : step());
    }
    statements.add(pick("COMMIT", "ROLLBACK"));
    return statements;
  }

  private List<String> step() {
    int dice = random.nextInt(100);
    if (dice < 55) {
      return List.of(query());
    }
    if (dice < 82) {
      return List.of(write());
    }
    if (dice < 88) {
      return List.of(definition());
    }
    if (dice < 92) {
      return List.of("DROP VIEW rates", view());
    }
    return List.of(analyzes && dice < 96 ? "ANALYZE" : setting());
  }

  private String query() {
    return pick(
        "SELECT * FROM rates",
        "SELECT * FROM rates",
        "SELECT * FROM users ORDER BY id",
        "SELECT count(*), sum(user) FROM notes WHERE body LIKE 'x%'",
        "EXPLAIN QUERY PLAN SELECT * FROM users WHERE a = 0 AND b = 0",
        "SELECT rowid FROM f('x') ORDER BY rank, rowid LIMIT 3",
        "SELECT rowid FROM f('x') ORDER BY rank LIMIT 1",
        "SELECT count(*) FROM g WHERE g MATCH 'y'",
        "PRAGMA quick_check",
        "SELECT count(*) FROM r WHERE x0 < 4");
  }

  /** A transaction that changes the schema, up to its COMMIT. */
  List<String> migration() {
    List<String> statements = new ArrayList<>(List.of("BEGIN IMMEDIATE"));
    for (int left = random.nextInt(3); left >= 0; left--) {
      statements.add(
          pick("CREATE INDEX i%d ON notes (body)", "DROP INDEX i%d").formatted(random.nextInt(4)));
    }
    return statements;
  }

  /** Most of these fail, some only after SQLite has loaded the schema that they would make. */
  private String definition() {
    return pick(
        "ALTER TABLE notes ADD COLUMN d DEFAULT 1 CHECK (body IS NULL)",
        "ALTER TABLE users ADD COLUMN d CHECK (typo > 0)",
        "ALTER TABLE notes DROP COLUMN d",
        "ALTER TABLE users ALTER COLUMN b TO b DEFAULT " + key(),
        "ALTER TABLE notes ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT",
        "CREATE UNIQUE INDEX once ON notes (body)",
        "DROP INDEX once");
  }

  String write() {
    return pick(
        "INSERT OR IGNORE INTO users VALUES (%d, %d, %d)".formatted(key(), key() % 2, key()),
        pick("UPDATE users SET a = id, b = 0", "UPDATE users SET a = 0, b = id"),
        "DELETE FROM users WHERE id = " + key(),
        "INSERT INTO notes (user, body) VALUES (%d, '%s')".formatted(key(), pick("x", "y", "x x")),
        "INSERT %s INTO notes VALUES (NULL, %d, 'y'), (%d, %d, 'x')"
            .formatted(pick("", "OR FAIL"), key(), key(), key()),
        "INSERT INTO f VALUES ('%s', '%s')".formatted(pick("x", "y"), pick("x x", "y")),
        "DELETE FROM r WHERE id = " + key());
  }

  private String setting() {
    return pick(
        "INSERT INTO f (f, rank) VALUES ('rank', 'bm25(%s)')".formatted(pick("9, 1", "1, 9")),
        "INSERT INTO f (f, rank) VALUES ('rank', 'bm25(%s)')".formatted(pick("0, 1", "1, 0")),
        "ALTER TABLE users ADD COLUMN c DEFAULT 1",
        "ALTER TABLE users DROP COLUMN c");
  }

  private String view() {
    return "CREATE VIEW rates AS WITH v(x) AS (VALUES (%d)) SELECT * FROM v"
        .formatted(random.nextInt(2));
  }

  private int key() {
    return random.nextInt(1, 30);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
