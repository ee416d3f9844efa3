package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.wire.hrana.StreamResult;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random writes to a table whose stored column holds, in every other row, what its expression no
 * longer gives. After each of them, all indexes, constraints, foreign keys and full-text indexes
 * must be sound. Set {@code -Dseeds} for a longer run.
 */
class StoredColumnPropertyTest extends SessionFixture {
  private static final int SEEDS = Integer.getInteger("seeds", 120);
  private static final int STATEMENTS = 40;
  private static final String ROWS = "SELECT * FROM t ORDER BY id";
  private static final String UNINDEX =
      "INSERT INTO search (search, rowid, s) VALUES ('delete', old.id, old.s);";
  private static final String INDEX = "INSERT INTO search (rowid, s) VALUES (new.id, new.s);";

  @TempDir Path files;
  private SplittableRandom random;
  private boolean hasSearch;
  private int refusals;
  private int writes;

  @Test
  void nothingIsPartedFromAnOlderStoredValue() throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      run(seed, /* hasOlderValues= */ true);
    }

    assertThat(refusals).isBetween(SEEDS, writes);
  }

  @Test
  void noWriteIsRefusedWhereAllValuesAreUpToDate() throws Exception {
    for (int seed = 0; seed < SEEDS / 3; seed++) {
      run(seed, /* hasOlderValues= */ false);
    }

    assertThat(refusals).isZero();
    assertThat(writes).isGreaterThan(SEEDS);
  }

  private void run(int seed, boolean hasOlderValues) throws Exception {
    random = new SplittableRandom(seed);
    List<String> log = new ArrayList<>(List.of("seed " + seed, schema(hasOlderValues)));
    load(files.resolve(seed + ".db"), log.getLast());
    Client client = connect();
    Client other = connect();
    // Without this, the rows that REPLACE deletes would stay in the full-text index.
    client.run("PRAGMA recursive_triggers = ON");
    for (int count = 0; count < STATEMENTS; count++) {
      String committed = other.query(ROWS);
      log.add(statement());
      StreamResult result = client.send(Requests.execute(log.getLast()));
      writes += result.getOk().getExecute().getResult().getAffectedRowCount() > 0 ? 1 : 0;
      if (result.getError().getMessage().contains("stored column")) {
        refusals++;
        assertThat(client.send(Requests.execute("COMMIT")).hasError()).as("%s", log).isTrue();
        var _ = client.send(Requests.execute("ROLLBACK"));
        assertThat(client.query(ROWS)).as("%s", log).isEqualTo(committed);
      }
      assertThat(findings(client)).as("%s", log).isEqualTo("ok");
    }
    client.session.close();
    other.session.close();
  }

  private String findings(Client client) {
    String check = "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)";
    return client.query("PRAGMA integrity_check")
        + client.query("PRAGMA foreign_key_check")
        + (hasSearch ? client.send(Requests.execute(check)).getError().getMessage() : "");
  }

  /** Changes the expression behind SQLite's back, and marks the file as needing no upgrade. */
  private void load(Path file, String script) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      connection
          .createStatement()
          .executeUpdate(
              """
              PRAGMA synchronous = OFF; BEGIN; %s
              PRAGMA writable_schema = ON;
              UPDATE sqlite_schema SET sql = replace(sql, '* 100', '* 000');
              COMMIT
              """
                  .formatted(script));
    }
    int mark = WriterVersion.of(Sqlite.load()).value();
    database = new MemoryDatabase();
    database.load(ByteBuffer.wrap(Files.readAllBytes(file)).putInt(96, mark).array());
  }

  private String schema(boolean hasOlderValues) {
    String input = pick("x", "early", "abs(x)", "CAST(x AS int)");
    String expression = input + " + x % 2 * " + (hasOlderValues ? "100" : "000");
    String constraint = pick("", "", "", "UNIQUE", "REFERENCES known", "CHECK (s >= floor)");
    hasSearch = random.nextInt(3) == 0;
    return """
    CREATE TABLE owner (id INTEGER PRIMARY KEY);
    CREATE TABLE known (s NUMERIC PRIMARY KEY);
    CREATE TABLE t (early AS (x + 0), abs, id INTEGER PRIMARY KEY, x %s, "int" UNIQUE, floor,
      s %s AS (%s) STORED %s, late AS (s || 'v'), chained AS (late || 'c') STORED,
      owner REFERENCES owner ON DELETE SET NULL ON UPDATE CASCADE) %s;
    CREATE TABLE event (id);
    CREATE TRIGGER on_event AFTER INSERT ON event BEGIN UPDATE t SET %s WHERE id = new.id; END;
    %s INSERT INTO owner SELECT i FROM n;
    INSERT INTO t (id, x, "int", owner) SELECT id, id, id, id FROM owner;
    UPDATE t SET floor = s;
    INSERT INTO known SELECT s FROM t;
    """
            .formatted(
                pick("", "REAL", "INT"),
                pick("", "REAL", "INT", "TEXT"),
                expression,
                constraint,
                pick("", "WITHOUT ROWID"),
                settings(),
                NUMBERS.formatted(12))
        + (constraint.equals("UNIQUE") ? children() : "")
        + (hasSearch ? search() : "");
  }

  private String children() {
    return "CREATE TABLE child (s REFERENCES t (s) %s); INSERT INTO child SELECT s FROM t;"
        .formatted(pick("", "ON UPDATE CASCADE ON DELETE CASCADE"));
  }

  private String search() {
    return """
    CREATE VIEW shown AS SELECT * FROM t;
    CREATE VIRTUAL TABLE search USING fts5 (s, content = %3$s, content_rowid = id);
    INSERT INTO search (search) VALUES ('rebuild');
    CREATE TRIGGER added AFTER INSERT ON t BEGIN %2$s END;
    CREATE TRIGGER gone AFTER DELETE ON t BEGIN %1$s END;
    CREATE TRIGGER changed AFTER UPDATE %4$s BEGIN %1$s %2$s END;
    """
        .formatted(
            UNINDEX,
            INDEX,
            pick("t", "shown"),
            pick("ON t", "OF id, x ON t", "ON t WHEN old.x != new.x OR old.id != new.id"));
  }

  private String statement() {
    String row =
        " INTO t (id, x, \"int\") VALUES (%d, %d, %d)".formatted(number(), number(), number());
    return switch (random.nextInt(12)) {
      case 0 -> pick("BEGIN", "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "COMMIT", "ROLLBACK");
      case 1 ->
          pick(
              "DROP INDEX later",
              "CREATE INDEX later ON t "
                  + pick(
                      "(s)", "(late)", "(chained)", "(abs, s)", "(-s)", "(id) WHERE s + 0 > 99"));
      case 2 -> "INSERT " + onConflict() + row;
      case 3 ->
          "INSERT"
              + row
              + pick("", " ON CONFLICT (\"int\") DO UPDATE SET " + settings())
              + " ON CONFLICT DO UPDATE SET "
              + settings();
      case 4 ->
          "INSERT %s INTO event VALUES (%d), (%d)".formatted(onConflict(), number(), number());
      case 5 -> pick("DELETE FROM owner", "UPDATE owner SET id = -id") + " WHERE id = " + number();
      case 6 -> "DELETE FROM t WHERE id = " + number();
      default ->
          "UPDATE %s t SET %s WHERE id IN (%d, %d) %s"
              .formatted(onConflict(), settings(), number(), number(), pick("", "RETURNING s"));
    };
  }

  private String onConflict() {
    return pick("", "", "OR FAIL", "OR IGNORE", "OR REPLACE", "OR ROLLBACK");
  }

  private String settings() {
    return pick(
        "abs = " + number(),
        "\"int\" = " + number(),
        "id = " + number(),
        "x = " + number(),
        "x = x + 0",
        "abs = x IS DISTINCT FROM 1, x = x + 0",
        "(abs, x) = (1, x)",
        "abs = (SELECT max(x, 1) FROM t WHERE x = x)");
  }

  private int number() {
    return 1 + random.nextInt(16);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
