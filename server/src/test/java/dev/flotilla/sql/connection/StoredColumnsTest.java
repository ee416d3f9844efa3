package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sql.NeedsLongReals;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the schema beside stored columns, in new databases and in those of SQLite 3.40. */
class StoredColumnsTest extends SessionFixture {
  private static final String STOPS =
      "SELECT coalesce(group_concat(tbl_name ORDER BY tbl_name), '') FROM sqlite_schema WHERE name"
          + " GLOB 'flotilla:*'";

  /** The columns of {@code beside} in {@code sqlite-3.40-drifting.sql}, but for its CHECK. */
  private static final String LIKE_BESIDE =
      "id INTEGER PRIMARY KEY, note, price, title, due AS (round(price, 2)) STORED";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a AS (json_object('x', x)) STORED, s AS (json_array(a)) STORED",
        "a TEXT AS (json_object('x', x)) STORED, s TEXT AS (json_set('{}', '$.a', [A])) STORED",
        "a AS (json_array(x)) STORED, v AS (json_array(a) || ''), s AS (v) STORED",
        "json AS (json_array(x) -> 0) STORED, s AS (json(json_array(coalesce(json, 1)))) STORED",
        "a AS (json_array(x)) STORED, r REAL AS (json_array(5) ->> 0) STORED,"
            + " t TEXT COLLATE NOCASE AS (json_array('A') ->> 0),"
            + " s AS (json_array(a, r, t, t = 'a', r = '5', CAST(a AS TEXT))) STORED",
        "a AS (json_array(x)) STORED, b AS (json_array(a, a)) STORED, s AS (json_quote(b)) STORED",
        "a AS (jsonb_array(x)) STORED, s AS (json_array(a)) STORED",
        "a TEXT COLLATE NOCASE AS (x) STORED, s AS ((a = 'A') || max(a, 'B') || (a = 2)) STORED",
        "a NUMERIC AS (x || '') STORED, b REAL AS (x), s INT AS (a || b) STORED"
      })
  void noValueOfANewDatabaseIsTakenForAnOlderOne(String columns) {
    Client client =
        connect(
            """
            CREATE TABLE t (note INT, x, %s);
            CREATE TRIGGER gone AFTER DELETE ON t BEGIN SELECT old.s; END;
            INSERT INTO t VALUES (1, 'a'), (1, '[1]'), (1, 2), (1, '2'), (1, 3 * 1.1), (1, NULL),
              (1, 9007199254740993), (1, -9223372036854775808);
            """
                .formatted(columns));
    String values = "SELECT json_group_array(quote(s)) FROM t";
    String before = client.query(values);

    client.run(
        "ALTER TABLE t ALTER COLUMN note TO note TEXT",
        "ALTER TABLE t ALTER COLUMN x TO x COLLATE RTRIM",
        "CREATE INDEX by_s ON t (s)",
        "UPDATE t SET note = 2");

    assertThat(client.query(values)).isEqualTo(before);
    assertThat(client.query(STOPS)).isEmpty();
  }

  @Test
  void aNewDatabaseGetsNoTriggerWhateverRestsOnItsStoredColumns() {
    Client client =
        connect("CREATE TABLE t (x, s AS (x || '') STORED); INSERT INTO t VALUES (3 * 1.1)");

    client.run(
        "CREATE TABLE IF NOT EXISTS t (x, s AS (x) STORED)",
        "CREATE TABLE copy (x, s AS (x || '') STORED UNIQUE)",
        "ALTER TABLE t ADD COLUMN y CHECK (s != '')",
        "CREATE VIRTUAL TABLE search USING fts4 (content=t)",
        "CREATE TRIGGER some AFTER UPDATE OF x ON t BEGIN DELETE FROM search WHERE 0; END",
        "CREATE VIEW broken AS SELECT * FROM missing",
        "CREATE TRIGGER other INSTEAD OF UPDATE ON broken BEGIN DELETE FROM search; END",
        "DROP TRIGGER other",
        "DROP TRIGGER some",
        "DROP VIEW broken",
        "CREATE VIRTUAL TABLE early USING fts5 (s, content = late)",
        "CREATE VIEW late AS SELECT * FROM t",
        "ALTER TABLE copy RENAME TO renamed",
        "CREATE TEMP TABLE t (x, s AS (x) STORED)",
        "ALTER TABLE t ADD COLUMN z CHECK (s != '')");

    assertThat(client.query(STOPS)).isEmpty();
  }

  @Test
  void alterColumnKeepsTheOlderStoredValuesThatDoNotRestOnItsColumn() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");

    for (String table : List.of("Followed", "missed", "checked", "child", "beside")) {
      client.run("ALTER TABLE " + table + " ALTER COLUMN note TO note text");
    }

    assertThat(client.query("SELECT typeof(note), label FROM followed")).isEqualTo("text|a 2.68");
    assertThat(client.query("SELECT due, generated, child.rowid FROM beside, child"))
        .isEqualTo("2.68|2.68|5");
    assertThat(client.error("UPDATE checked SET note = 1")).contains("an older SQLite");
    assertSound(client, "search", "missed_search");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE free ADD COLUMN short CHECK (length(label) < 5)",
        "ALTER TABLE free ADD CONSTRAINT short CHECK (length(label) < 5)",
        "ALTER TABLE FREE ALTER COLUMN count TO count CHECK (length(label) < 5)",
        "CREATE VIRTUAL TABLE s USING fts5 (label, content = free)",
        "CREATE VIRTUAL TABLE s USING fts4 (content=\"free\", tokenize porter)",
        "CREATE VIEW v AS SELECT * FROM free; CREATE VIRTUAL TABLE s USING fts5 (label, content=v)",
        """
        CREATE VIRTUAL TABLE s USING fts5 (label, content = '');
        INSERT INTO s (rowid, label) SELECT rowid, label FROM free;
        CREATE TRIGGER up AFTER UPDATE ON free BEGIN
          INSERT INTO s (s, rowid, label) SELECT 'delete', old.rowid, old.label WHERE old.net != new.net;
          INSERT INTO s (rowid, label) SELECT new.rowid, new.label WHERE old.net != new.net;
        END
        """
      })
  @NeedsLongReals
  void whatComesToRestOnAnOlderStoredValueLaterIsProtected(String sql) throws IOException {
    open("sqlite-3.40-unindexed.db");
    Client client = connect(sql);

    assertThat(client.error("UPDATE free SET count = 4")).contains("an older SQLite");
    client.run("UPDATE free SET net = 1", "UPDATE free SET count = 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE VIRTUAL TABLE s USING fts5 (label, content = free);
        CREATE TRIGGER up AFTER UPDATE ON Free BEGIN
          INSERT INTO s (s, rowid, label) VALUES ('delete', old.rowid, old.label);
          INSERT INTO s (rowid, label) VALUES (new.rowid, new.label);
        END;
        """,
        """
        CREATE VIRTUAL TABLE s USING fts4 (content=free);
        CREATE TRIGGER down BEFORE UPDATE ON free BEGIN DELETE FROM s WHERE docid = old.rowid; END;
        CREATE TRIGGER up AFTER UPDATE ON free BEGIN
          INSERT INTO s (docid, net, count, label) VALUES (new.rowid, new.net, new.count, new.label);
        END;
        """
      })
  @NeedsLongReals
  void theUsualFullTextSetupRefusesNoUpdate(String sql) throws IOException {
    open("sqlite-3.40-unindexed.db");
    Client client = connect(sql + "INSERT INTO s (s) VALUES ('rebuild')");

    client.run("UPDATE free SET count = 4");

    assertThat(client.query("SELECT count(*) FROM s WHERE label MATCH '3000000000000003'"))
        .isEqualTo("1");
    assertSound(client);
  }

  @Test
  void aFullTextIndexIsProtectedWhileTheTriggerThatKeptItUpIsGone() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");
    String trigger = client.query("SELECT sql FROM sqlite_schema WHERE name = 'on_any'");

    client.run("DROP TRIGGER IF EXISTS main.on_any", "DROP TRIGGER IF EXISTS on_any");
    assertThat(client.error("UPDATE followed SET note = 4")).contains("an older SQLite");

    client.run(trigger, "UPDATE followed SET note = 4");
    assertSound(client, "search");
  }

  @Test
  @NeedsLongReals
  void soIsOneWhoseViewComesLater() throws IOException {
    whatComesToRestOnAnOlderStoredValueLaterIsProtected(
        "CREATE VIRTUAL TABLE s USING fts5 (label, content=v); CREATE VIEW V AS SELECT * FROM"
            + " free");
  }

  @Test
  @NeedsLongReals
  void orWhoseViewsViewDoes() throws IOException {
    whatComesToRestOnAnOlderStoredValueLaterIsProtected(
        """
        CREATE VIRTUAL TABLE s USING fts5 (label, content = far);
        CREATE VIEW far AS SELECT * FROM near;
        CREATE VIEW IF NOT EXISTS main."near" AS SELECT label FROM free
        """);
  }

  @Test
  @NeedsLongReals
  void orWhoseTableGetsItsNameLater() throws IOException {
    whatComesToRestOnAnOlderStoredValueLaterIsProtected(
        """
        ALTER TABLE free RENAME TO other;
        CREATE VIRTUAL TABLE s USING fts5 (label, content = free);
        ALTER TABLE other RENAME TO "Free"
        """);
  }

  @Test
  @NeedsLongReals
  void orWhoseColumnDoes() throws IOException {
    whatComesToRestOnAnOlderStoredValueLaterIsProtected(
        """
        CREATE VIRTUAL TABLE s USING fts5 (title, content = free);
        ALTER TABLE free RENAME label TO title
        """);
  }

  @Test
  void aNewViewCostsNoScanOfATableWithAStoredColumn() {
    Client client =
        connect(
            """
            CREATE TABLE t (x, s AS (x || '') STORED);
            CREATE VIRTUAL TABLE search USING fts5 (s, content = t);
            %s INSERT INTO t SELECT i FROM n;
            """
                .formatted(NUMBERS.formatted(100_000)));
    nanosPerClockReading = REQUEST_NANOS / 100;

    client.run("CREATE VIEW v AS SELECT x FROM t");

    assertThat(client.query("SELECT x FROM v LIMIT 1")).isEqualTo("1");
  }

  @Test
  void aReferenceThatIsAddedToAnOlderStoredValueIsNotOrphaned() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");
    client.run(
        "CREATE TABLE k (x PRIMARY KEY)",
        "INSERT INTO k VALUES (2.68)",
        "ALTER TABLE beside ADD COLUMN d AS (due) REFERENCES k");

    assertThat(client.error("UPDATE beside SET note = 1")).contains("beside.due");
    assertThat(client.query("SELECT count(*) FROM pragma_foreign_key_check")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA integrity_check",
        "PRAGMA quick_check",
        "SELECT * FROM pragma_integrity_check"
      })
  void aCheckKeepsTheLastRowidAndTheCountOfChanges(String check) {
    Client client = connect("CREATE VIRTUAL TABLE search USING fts4 (body)");

    client.run("BEGIN", "INSERT INTO search (rowid, body) VALUES (6, 'a'), (7, 'b')", check);

    assertThat(client.query("SELECT last_insert_rowid(), changes()")).isEqualTo("7|2");
    client.run("COMMIT");
    assertThat(client.query("SELECT rowid FROM search WHERE body MATCH 'b'")).isEqualTo("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fts4", "fts5"})
  void droppingATriggerKeepsTheLastRowidAndTheCountOfChanges(String module) {
    Client client =
        connect(
            """
            CREATE TABLE unrelated (x, s AS (x) STORED);
            CREATE TABLE posts (id INTEGER PRIMARY KEY, body);
            CREATE VIRTUAL TABLE search USING %s (body);
            CREATE TRIGGER feed AFTER INSERT ON posts BEGIN
              INSERT INTO search (rowid, body) VALUES (new.id, new.body);
            END;
            CREATE TRIGGER other AFTER DELETE ON posts BEGIN SELECT 1; END;
            """
                .formatted(module));

    client.run(
        "BEGIN", "INSERT INTO posts VALUES (5, 'a'), (6, 'b'), (7, 'c')", "DROP TRIGGER other");

    assertThat(client.query("SELECT last_insert_rowid(), changes()")).isEqualTo("7|3");
  }

  @Test
  void aSearchsTriggerCanBeReplacedAndTheSearchRemoved() {
    String trigger =
        "CREATE TRIGGER up AFTER UPDATE ON t BEGIN INSERT INTO search (s) VALUES (new.s); END";
    Client client =
        connect(
            """
            CREATE TABLE t (n, j, s AS (json_array(j)) STORED);
            CREATE INDEX unrelated ON t (abs(n));
            CREATE VIRTUAL TABLE search USING fts5 (s, content = t);
            %s;
            INSERT INTO t VALUES (1, json('[1]'));
            """
                .formatted(trigger));

    client.run("DROP TRIGGER up", trigger);
    assertThat(client.query(STOPS)).isEmpty();

    client.run(
        "DROP TRIGGER up",
        "DROP TABLE search",
        "UPDATE t SET n = 2",
        "ALTER TABLE t DROP COLUMN s");
    assertThat(client.query("SELECT * FROM t")).isEqualTo("2|[1]");
  }

  @Test
  void aTriggersCopyIsProtectedBesideWhatMayBeWrittenJson() throws IOException {
    Client client = open("sqlite-3.40-digits.db");

    var _ = client.send(Requests.execute("UPDATE copied SET stock = 2"));

    assertThat(client.query("SELECT count(*) FROM copied JOIN labels ON copy = label"))
        .as("rows joined")
        .isEqualTo("1");
  }

  @Test
  @ExpectedToFail("an older SQLite")
  void anyUpdateWorksBesideAnInputThatOnlyLooksLikeJson() throws IOException {
    Client client = open("sqlite-3.40-digits.db");

    client.run("UPDATE indexed SET stock = 2");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  @NeedsLongReals
  void aTriggerOfTheAppsIsKeptWhateverItsName() throws IOException {
    Client client = open("sqlite-3.40-unindexed.db");
    client.run(
        "CREATE TRIGGER \"flotilla: old stored columns in free\" AFTER INSERT ON free BEGIN DELETE"
            + " FROM named; END",
        "CREATE INDEX by_label ON free (label)",
        "INSERT INTO free VALUES (1, 1)");

    assertThat(client.query("SELECT count(*) FROM named")).as("rows left").isEqualTo("0");
    assertThat(client.error("UPDATE free SET count = 4")).contains("an older SQLite");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTriggerCanBeDroppedWhenThereIsNoRoom(boolean isDiskFull) {
    Client client =
        connect(
            """
            CREATE TABLE t (x, s AS (x || '') STORED); INSERT INTO t VALUES (1);
            CREATE VIRTUAL TABLE search USING fts5 (s, content = t);
            CREATE TRIGGER up AFTER UPDATE ON t BEGIN DELETE FROM search; END;
            """);
    database.takesOnlyDeletes = isDiskFull;
    database.overLimit = !isDiskFull;

    client.run("DROP TRIGGER up");

    assertThat(client.query("SELECT count(*) FROM sqlite_schema WHERE type = 'trigger'"))
        .isEqualTo("0");
  }

  @Test
  void theTriggersOfRelease030StillWorkAndCanBeDropped() throws IOException {
    int mark = WriterVersion.of(Sqlite.load()).value();
    database.load(ByteBuffer.wrap(stored("flotilla-0.3.0-triggers.db")).putInt(96, mark).array());
    Client client = connect();

    client.run("UPDATE checked SET note = 1 WHERE price = 3", "UPDATE followed SET note = 1");
    assertThat(client.error("UPDATE missed SET note = 1")).contains("DROP TRIGGER");
    client.run("DROP TRIGGER \"FLOTILLA: old stored columns in missed\"");
    client.runAfterRemedy("UPDATE missed SET note = 1");

    assertThat(client.query(STOPS)).isEqualTo("checked,child");
    assertSound(client, "missed_search", "search");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void theUpgradeKeepsWrittenJsonAndStillComputesOlderJsonAgain(int writer) throws IOException {
    database.load(
        ByteBuffer.wrap(stored("sqlite-3.40-json.db"))
            .putInt(96, Math.min(writer, Sqlite.load().versionNumber()))
            .array());
    Client client = connect();

    assertThat(client.query("SELECT indexed.s, beside.s, older.s FROM indexed, beside, older"))
        .isEqualTo("[[1]]|[[1]]|[\"tea\",2.67]");
    assertThat(client.error("UPDATE indexed SET n = 2")).contains("x = json(x)");
    client.run("UPDATE indexed SET n = 2, j = json(j)", "UPDATE beside SET n = 2");
    assertThat(client.query("SELECT n, s FROM indexed")).isEqualTo("2|[[1]]");
    assertSound(client);
  }

  @Test
  void aCopyIsProtectedThoughItsIndexIsOlderThanItsSources() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");
    client.run(
        "CREATE TABLE copy (" + LIKE_BESIDE + ")",
        "CREATE INDEX of_copy ON copy (due)",
        "CREATE INDEX of_source ON beside (due)",
        "INSERT INTO copy SELECT * FROM beside");

    assertThat(client.error("UPDATE copy SET note = 4")).contains("an older SQLite");
    assertSound(client);
  }

  @Test
  void aCopyWithOnlyACheckIsProtected() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");
    client.run(
        "CREATE TABLE copy (note, price, paid, due AS (round(price, 2)) STORED, CHECK (paid <="
            + " due))",
        "INSERT INTO copy SELECT * FROM checked");

    assertThat(client.error("UPDATE copy SET note = 4")).contains("an older SQLite");
    assertSound(client);
  }

  @Test
  void theUpgradeProtectsAnArchiveAndEveryKindOfFullTextIndex() throws IOException {
    Client client = open("sqlite-3.40-copies.db");
    client.run("INSERT INTO archive SELECT * FROM item");

    for (String table : List.of("archive", "conditional", "item", "unnamed")) {
      assertThat(client.error("UPDATE " + table + " SET note = 4")).contains("an older SQLite");
    }
  }

  @Test
  void anUpgradeWithLittleTimeProtectsAStaleTableAmongMany(@TempDir Path dir) throws Exception {
    Path path = Files.write(dir.resolve("many.db"), stored("sqlite-3.40-long.db"));
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + path)) {
      connection.createStatement().executeUpdate("BEGIN");
      for (int table = 0; table < 200; table++) {
        connection
            .createStatement()
            .executeUpdate("CREATE TABLE t" + table + " (x, s AS (x) STORED)");
      }
      connection.createStatement().executeUpdate("COMMIT");
    }
    database.load(ByteBuffer.wrap(Files.readAllBytes(path)).putInt(96, 3_040_001).array());
    nanosPerClockReading = REQUEST_NANOS / 15_000;

    assertThat(connect().error("UPDATE t SET note = 1")).contains("an older SQLite");
  }

  @Test
  void aSearchFindsAnOlderStoredValueThatWasCopiedFromATableWithNoTrigger() throws IOException {
    Client client = open("sqlite-3.40-unindexed.db");
    client.run(
        "CREATE TABLE copy (net REAL, count, label TEXT AS (net || '') STORED)",
        "CREATE VIRTUAL TABLE search USING fts5 (label, content = copy)",
        "INSERT INTO copy SELECT * FROM free",
        "INSERT INTO search (search) VALUES ('rebuild')");

    var _ = client.send(Requests.execute("UPDATE copy SET count = 4"));

    assertThat(client.query("SELECT count(*) FROM copy, search('\"' || copy.label || '\"')"))
        .as("rows found")
        .isEqualTo("1");
  }

  @Test
  void anyUpdateWorksOnceTheIndexOnAnOlderStoredColumnIsDropped() throws IOException {
    Client client = open("sqlite-3.40-unindexed.db");

    client.run("CREATE INDEX i ON free (label)", "DROP INDEX i", "UPDATE free SET count = 4");

    assertThat(client.query("SELECT count FROM free")).isEqualTo("4");
  }

  @Test
  void aStoredColumnThatEmbedsInsertedJsonStaysInItsIndex() {
    Client client =
        connect("CREATE TABLE t (n, j, s AS (json_array(j)) STORED); CREATE INDEX i ON t (s)");

    client.run("INSERT INTO t VALUES (1, json('[1]'))");
    var _ = client.send(Requests.execute("UPDATE t SET n = 2"));

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  private static void assertSound(Client client, String... searches) {
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
    for (String table : searches) {
      client.run("INSERT INTO %s (%<s, rank) VALUES ('integrity-check', 1)".formatted(table));
    }
  }
}
