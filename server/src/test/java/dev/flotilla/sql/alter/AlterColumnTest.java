package dev.flotilla.sql.alter;

import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.sequence;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlterColumnTest extends SessionFixture {
  private static final String ALTER = "ALTER TABLE t ALTER COLUMN ";
  private static final String DEFINITION = "SELECT sql FROM sqlite_schema WHERE name = 't'";

  private Client client;

  @BeforeEach
  void create() {
    client =
        connect(
            """
            CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE log (x);
            CREATE TABLE t (id INTEGER PRIMARY KEY, -- a, b
              "né,(" DECIMAL(5, 2) DEFAULT ',)', c text /* note */, u UNIQUE, CHECK (t.id > 0));
            CREATE INDEX by_c ON t (c); CREATE VIEW v AS SELECT 1 AS c;
            CREATE TRIGGER logged AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (1); END;
            INSERT INTO t (c) VALUES ('a'), ('B');
            """);
  }

  @ParameterizedTest
  @CsvSource({"c, INT NOT NULL UNIQUE DEFAULT 7", "c1999, INT"})
  void theWidestTableIsRetypedAndKeepsItsRowids(String column, String definition) {
    String others =
        IntStream.range(1, 2000).mapToObj(at -> ", c" + at + " TEXT").collect(joining());
    client.run(
        "CREATE TABLE wide (c TEXT UNIQUE" + others + ")",
        "INSERT INTO wide (rowid, c, c1, c1999) VALUES (-4, 7, 'a', 7), (9, 8, NULL, 8)");

    client.run("ALTER TABLE wide ALTER COLUMN %s TO %<s %s".formatted(column, definition));

    assertThat(
            client.query(
                "SELECT group_concat(rowid || quote(%s) || quote(c1)) FROM wide NOT INDEXED"
                    .formatted(column)))
        .isEqualTo("-47'a',98NULL");
    assertThat(client.error("ALTER TABLE wide ALTER COLUMN c1 TO c1 NUMERIC NOT NULL"))
        .contains("SQLITE_CONSTRAINT", "wide.c1");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void newDefinitionHoldsForEveryStream() {
    Client other = connect();
    other.run("SELECT * FROM t");
    client.run("ALTER TABLE `t` ALTER COLUMN \"c\" TO \"c\" text NOT NULL DEFAULT 'x;'; -- done");
    assertThat(database.commits).containsExactly(0L);
    assertThat(other.query(DEFINITION))
        .contains("',)', \"c\" text NOT NULL DEFAULT 'x;' /* note */, u");
    assertThat(other.query("INSERT INTO t DEFAULT VALUES RETURNING c")).isEqualTo("x;");
    assertThat(client.error("INSERT INTO t (c) VALUES (NULL)")).contains("NOT NULL");

    client.run("UPDATE t SET [né,(] = NULL");
    String script =
        "SELECT 'é'; alter table main.T alter column [né,(] to [né,(] REFERENCES parent;";
    assertThat(client.send(sequence(script + ALTER + "c TO c; SELECT 1")).hasOk()).isTrue();
    client.run("INSERT INTO t (c) VALUES (NULL)");
    assertThat(other.error("INSERT INTO t VALUES (9, 9, 9, 9)")).contains("FOREIGN KEY");
  }

  @Test
  void rowsKeepTheirValuesAndIndexesFindThem() {
    client.run("ALTER TABLE t ADD COLUMN late DEFAULT 'old'");
    String counters = client.query("SELECT changes(), total_changes()");
    client.run(ALTER + "late TO late DEFAULT 'new'", ALTER + "c TO c text COLLATE NOCASE");
    assertThat(client.query("SELECT changes(), total_changes()")).isEqualTo(counters);
    assertThat(connect().query("SELECT c, late FROM t INDEXED BY by_c ORDER BY c"))
        .isEqualTo("a|old,B|old");
    assertThat(client.query("SELECT count(*) FROM log")).isEqualTo("0");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void newTypeConvertsRowsAndKeepsWhatHangsOnThem() {
    Client app =
        connect(
            """
            CREATE TABLE users (code integer UNIQUE, name, label AS (quote(code)) STORED);
            CREATE TABLE posts (author REFERENCES users (code) ON DELETE CASCADE ON UPDATE SET NULL);
            CREATE INDEX by_label ON users (label);
            INSERT INTO users (rowid, code) VALUES (5, 7), (-2, 8); INSERT INTO posts VALUES (7);
            CREATE TEMP TRIGGER a AFTER UPDATE ON users BEGIN INSERT INTO log VALUES (1); END;
            CREATE TEMP TRIGGER b AFTER INSERT ON users BEGIN INSERT INTO log VALUES (1); END;
            CREATE TEMP TRIGGER c AFTER DELETE ON users BEGIN INSERT INTO log VALUES (1); END;
            """);
    app.run("ALTER TABLE users ALTER COLUMN code TO code text UNIQUE DEFAULT 'x'");

    assertThat(app.query("SELECT count(*) FROM log")).isEqualTo("0");
    app.run("UPDATE users SET name = 'Anna'");
    assertThat(app.query("SELECT count(*) FROM log")).isEqualTo("2");
    assertThat(client.query("SELECT rowid, typeof(code), label FROM users ORDER BY 1"))
        .isEqualTo("-2|text|'8',5|text|'7'");
    assertThat(client.query("SELECT * FROM posts, pragma_integrity_check")).isEqualTo("7|ok");
    assertThat(client.error("INSERT INTO users (code) VALUES (7)")).contains("UNIQUE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          text    | '00501'          | integer                | the value '00501' in n.v
          text    | '1.50'           | real                   | the value '1.50' in n.v
          integer | 9007199254740993 | real                   | the value 9007199254740993 in n.v
          real    | 1e999            | text                   | would lose information
          text    | NULL             | text NOT NULL          | NOT NULL constraint failed: n.v
          text    | NULL             | NOT NULL ON CONFLICT IGNORE | NOT NULL constraint failed: n.v
          integer | 0                | integer CHECK (n.v > 0) | CHECK constraint failed in n
          blob    | 7), ('7'         | text                   | UNIQUE constraint failed: n.v
          text    | 'a'), ('A'       | text COLLATE NOCASE    | UNIQUE constraint failed: n.v
          integer | 9                | integer REFERENCES parent | FOREIGN KEY constraint failed
          """)
  void rowsThatDoNotFitMakeItFail(String type, String value, String newType, String reason) {
    client.run(
        "CREATE TABLE n (v " + type + ")",
        "CREATE UNIQUE INDEX by_v ON n (v)",
        "INSERT INTO n VALUES (" + value + ")");
    String state = "SELECT quote(v), (SELECT group_concat(sql) FROM sqlite_schema) FROM n";
    String before = client.query(state);

    assertThat(client.error("ALTER TABLE n ALTER COLUMN v TO v " + newType))
        .startsWith("SQLITE_CONSTRAINT")
        .contains(reason);
    assertThat(client.query(state)).isEqualTo(before);
  }

  /** Release 0.2.0 replaced a definition and left the rows, which here lack the column b. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          code INTEGER, b TEXT                               | TEXT DEFAULT 'new'                | true
          code TEXT, b TEXT DEFAULT 'old' CHECK (b <> 'old') | TEXT DEFAULT 'new'                | false
          code TEXT, b TEXT NOT NULL                         | TEXT DEFAULT 'new'                | false
          code TEXT, b INTEGER DEFAULT 0 CHECK (b > 0)       | INTEGER DEFAULT 1 CHECK (b > 0)   | true
          """)
  void newDefaultChangesNoRowThatAnEarlierReleaseLeftUnfit(
      String columns, String definition, boolean refused, @TempDir Path folder) throws Exception {
    Path file = folder.resolve("old.db");
    try (Connection old = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = old.createStatement()) {
      statement.executeUpdate(
          """
          CREATE TABLE n (code TEXT); INSERT INTO n VALUES ('00501'), ('501');
          PRAGMA writable_schema = ON;
          UPDATE sqlite_schema SET sql = 'CREATE TABLE n (%s)';
          """
              .formatted(columns.replace("'", "''")));
    }
    database = new MemoryDatabase();
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    database.load(bytes.putInt(96, Sqlite.load().versionNumber()).array());
    Client app = connect();
    String rows = "SELECT quote(code), quote(b) FROM n";
    String before = app.query(rows);

    var result = app.send(execute("ALTER TABLE n ALTER COLUMN b TO b " + definition));

    assertThat(result.getError().getCode()).isEqualTo(refused ? "SQLITE_CONSTRAINT" : "");
    assertThat(connect().query(rows)).isEqualTo(before);
  }

  @Test
  void onlyReferencesThatItWouldBreakStopIt() {
    client.run(
        "CREATE TABLE p (k integer UNIQUE)",
        "CREATE TABLE child (k text REFERENCES p (k))",
        "INSERT INTO p VALUES (7)",
        "INSERT INTO child VALUES ('7')",
        "PRAGMA foreign_keys = OFF",
        "INSERT INTO child VALUES ('orphan')",
        "PRAGMA foreign_keys = ON",
        "ALTER TABLE child ALTER COLUMN k TO k text REFERENCES p (k) DEFAULT '7'");

    String untyped = "ALTER TABLE p ALTER COLUMN k TO k UNIQUE";
    assertThat(client.error(untyped)).endsWith("FOREIGN KEY constraint failed: from child to p");
    client.run("PRAGMA foreign_keys = OFF", untyped);
  }

  @Test
  void itCanBeDescribed() {
    var described = client.send(Requests.describe(ALTER + "c TO c NOT NULL")).getOk().getDescribe();
    assertThat(described.hasResult()).isTrue();
    assertThat(described.getResult().getIsReadonly()).isFalse();
    assertThat(database.commits).isEmpty();
    assertThat(client.error(Requests.describe("ALTER TABLE t ALTER"))).startsWith("SQL");
  }

  @Test
  void tablesMayHaveTheNamesOfPragmaFunctionsOrOfNumbers() {
    for (String name : List.of("table_list", "table_xinfo", "index_list", "quick_check")) {
      client.run("CREATE TABLE pragma_" + name + " (x)");
    }
    client.run(
        "CREATE TABLE \"7\" (x)",
        "PRAGMA ignore_check_constraints = ON",
        "INSERT INTO t (id) VALUES (-1)");
    connect().run("ALTER TABLE \"7\" ALTER COLUMN x TO x text");
  }

  @Test
  void whatDoesNotFitIsRefusedAndLeavesATransactionWhole() {
    String before = client.query(DEFINITION);
    for (boolean inTransaction : List.of(false, true)) {
      if (inTransaction) {
        client.run("BEGIN", "INSERT INTO log VALUES (7)");
      }
      for (String sql :
          List.of(
              ALTER + "c TO c text UNIQUE",
              ALTER + "u TO u",
              ALTER + "u TO u UNIQUE COLLATE NOCASE",
              ALTER + "id TO id integer",
              ALTER + "id TO id text PRIMARY KEY",
              ALTER + "c TO c AS (1)",
              ALTER + "c TO d",
              ALTER + "d TO d",
              ALTER + "c TO c text, d",
              ALTER + "c TO c text) WITHOUT ROWID",
              ALTER + "c TO c DEFAULT 'x",
              ALTER + "c TO c NOT",
              ALTER + "c TO c COLLATE unknown",
              ALTER + "c TO c CHECK (unknown(c))",
              ALTER + "c TO c; SELECT 1",
              "ALTER TABLE v ALTER COLUMN c TO c",
              "ALTER TABLE absent ALTER COLUMN c TO c",
              "ALTER TABLE sqlite_schema ALTER COLUMN sql TO sql")) {
        assertThat(client.error(sql)).as(sql).matches("(SQLITE_ERROR|SQL_MANY).*");
        assertThat(client.session.inTransaction()).isEqualTo(inTransaction);
        assertThat(client.query(DEFINITION)).isEqualTo(before);
      }
    }
    assertThat(client.error("DELETE FROM sqlite_schema")).contains("may not be modified");
    client.run("COMMIT");
    assertThat(connect().query("SELECT * FROM log, pragma_integrity_check")).isEqualTo("7|ok");
  }

  @Test
  void itIsAWriteLikeAnyOther() {
    String change = ALTER + "c TO c NOT NULL";
    Client other = connect();
    other.readOnly = true;
    assertThat(other.error(change)).startsWith("SQLITE_READONLY");
    other.readOnly = false;

    client.run("BEGIN", change, "ROLLBACK", "BEGIN IMMEDIATE", "UPDATE t SET c = NULL");
    Run waiting = other.start(execute(change));
    assertThat(waiting.advance()).isFalse();
    client.run("ROLLBACK");
    assertThat(waiting.advance()).isTrue();
    assertThat(client.error("UPDATE t SET c = NULL")).contains("NOT NULL");
  }

  @Test
  void worksWhileAParentsUniqueIndexIsDropped() {
    client.run(
        "CREATE TABLE users (email)",
        "CREATE TABLE posts (author REFERENCES users (email), title)");
    String alter = "ALTER TABLE posts ALTER COLUMN title TO title ";

    assertThat(client.error(alter + "DEFAULT (missing())")).contains("missing");
    client.run(alter + "text DEFAULT 'x'", "CREATE UNIQUE INDEX u ON users (email)");

    assertThat(client.query("INSERT INTO posts DEFAULT VALUES RETURNING title")).isEqualTo("x");
    assertThat(client.error("INSERT INTO posts VALUES ('nobody', '')")).contains("FOREIGN KEY");
  }
}
