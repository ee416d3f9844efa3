package dev.flotilla.sql.connection;

import static dev.flotilla.sql.connection.FirstConnectionTest.assertSamePages;
import static dev.flotilla.sql.connection.FirstConnectionTest.runAndClose;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The connection that altered one database's table must serve the next as a new one would. */
class AlteredConnectionTest {
  private static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE p (id INTEGER PRIMARY KEY, a DEFAULT 'old', b)",
          "CREATE TABLE k (p REFERENCES p, c)",
          "CREATE VIEW v AS SELECT a FROM p",
          "INSERT INTO p VALUES (1, NULL, 2)",
          "INSERT INTO k VALUES (1, 3)");

  /** A database starts with one of these, so that not all look alike. */
  private static final List<String> VARIANTS =
      List.of(
          "SELECT 1",
          "PRAGMA auto_vacuum = 1",
          "CREATE TABLE other (x)",
          "CREATE VIRTUAL TABLE other USING fts5 (x)");

  private static final List<String> ALTERS =
      List.of(
          "ALTER TABLE p ADD COLUMN d DEFAULT 4",
          "ALTER TABLE p ADD COLUMN e DEFAULT 1 CHECK (a IS NOT NULL)",
          "ALTER TABLE p ADD COLUMN f AS (b + 1)",
          "ALTER TABLE p ALTER COLUMN a TO a DEFAULT 'new'",
          "ALTER TABLE p RENAME COLUMN a TO z",
          "ALTER TABLE p DROP COLUMN b",
          "ALTER TABLE k RENAME TO m",
          "ALTER TABLE other RENAME TO renamed");

  private static final List<String> OTHERS =
      List.of(
          "BEGIN IMMEDIATE",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT s",
          "ROLLBACK TO s",
          "RELEASE s",
          "PRAGMA foreign_keys = OFF",
          "PRAGMA user_version = 7",
          "CREATE INDEX i ON p (a)",
          "UPDATE p SET b = b + 1",
          "SELECT * FROM pragma_foreign_key_check");

  private static final List<String> PROBES =
      List.of(
          "SELECT changes(), total_changes(), last_insert_rowid()",
          "INSERT INTO p DEFAULT VALUES RETURNING *",
          "INSERT INTO k VALUES (0, 0)",
          "SELECT * FROM v",
          "SELECT * FROM sqlite_schema");

  private Sessions pooled;
  private Sessions unpooled;

  @BeforeEach
  void start(@TempDir Path tempDir) {
    pooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir, 1 << 20);
    unpooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir);
  }

  @Test
  void aMigrationOfManyDatabasesOpensNoConnectionForEach() {
    List<MemoryDatabase> databases = Stream.generate(MemoryDatabase::new).limit(10).toList();
    databases.forEach(it -> runAndClose(pooled, it, SCHEMA));
    long opens = pooled.opens();

    databases.forEach(it -> runAndClose(pooled, it, List.of("BEGIN", ALTERS.getFirst(), "COMMIT")));

    assertThat(pooled.opens()).isEqualTo(opens + 1);
  }

  @ParameterizedTest
  @MethodSource("dev.flotilla.sql.connection.ReuseDifferentialTest#seeds")
  void itGivesTheAnswersAndThePagesOfANewOne(long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 20; i++) {
      MemoryDatabase actual = new MemoryDatabase();
      MemoryDatabase reference = new MemoryDatabase();
      List<String> schema = new ArrayList<>(SCHEMA);
      schema.addFirst(any(VARIANTS, random));
      for (List<String> stream :
          List.of(schema, PROBES, migration(random), migration(random), PROBES)) {
        unpooled.closeIdle();

        assertThat(runAndClose(pooled, actual, stream))
            .as("%s", stream)
            .isEqualTo(runAndClose(unpooled, reference, stream));
      }
      assertSamePages(actual.pages(), reference.pages());
    }
  }

  private static List<String> migration(Random random) {
    List<String> statements = new ArrayList<>(List.of(any(ALTERS, random)));
    for (int left = random.nextInt(5); left > 0; left--) {
      statements.add(
          random.nextInt(statements.size() + 1), any(left == 3 ? ALTERS : OTHERS, random));
    }
    return statements;
  }

  private static String any(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
