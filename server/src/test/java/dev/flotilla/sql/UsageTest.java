package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id INTEGER PRIMARY KEY, a);
      CREATE TABLE k (id PRIMARY KEY, a) WITHOUT ROWID;
      CREATE TABLE log (id);
      CREATE TRIGGER logged AFTER DELETE ON t BEGIN INSERT INTO log VALUES (zeroblob(9000)); END;
      INSERT INTO t VALUES (1, 'a'), (2, 'b');
      INSERT INTO k VALUES (1, 'a');
      """;

  private static final String KEEP_8_AND_UNDO_9 =
      """
      INSERT INTO log VALUES (1);
      SELECT RAISE(FAIL, '%s') WHERE NEW.rowid = 8;
      SELECT RAISE(ABORT, '%s') WHERE NEW.rowid = 9;
      """;

  @Test
  void eachCommittedChangeIsOneWrite() {
    Client client = connect(SCHEMA);
    client.run("UPDATE t SET a = a");
    client.run("BEGIN", "INSERT INTO t VALUES (3, 'c')", "DELETE FROM t WHERE id = 1", "COMMIT");
    client.run("CREATE TABLE u (a)");
    client.run("SAVEPOINT s", "INSERT INTO u VALUES (1)", "RELEASE s");
    assertThat(database.commits).containsExactly(2L, 3L, 0L, 1L);
  }

  @Test
  void rowsReadAreThoseVisitedWhateverIsReturned() {
    Client client =
        connect(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a);"
                + NUMBERS.formatted(1000)
                + "INSERT INTO t SELECT i, i, -i FROM n");
    assertThat(client.execute("SELECT sum(b) FROM t WHERE a > 400").getRowsRead()).isEqualTo(600);
    assertThat(client.execute("SELECT sum(b) FROM t WHERE id > 900").getRowsRead()).isEqualTo(100);
    assertThat(client.execute("SELECT sum(b) FROM t").getRowsRead()).isEqualTo(1000);
    assertThat(client.execute("SELECT * FROM t ORDER BY b").getRowsRead()).isEqualTo(1000);
    assertThat(client.execute("SELECT b FROM t WHERE id = 7").getRowsRead()).isEqualTo(1);
    assertThat(client.execute("select COUNT(*) n from main.t;").getRowsRead()).isEqualTo(1000);
    assertThat(client.execute("SELECT count(*) * 9 FROM t WHERE id = 7").getRowsRead()).isOne();

    String failsLate = "SELECT max(abs(iif(id = 999, ?, 0))) FROM t";
    assertThat(client.error(failsLate, Long.MIN_VALUE)).contains("overflow");
    assertThat(client.execute(failsLate, 0).getRowsRead()).isEqualTo(1000);
  }

  @Test
  void whatChangesNothingIsNoWrite() {
    Client client = connect(SCHEMA);
    client.run("BEGIN", "DELETE FROM t", "ROLLBACK");
    client.run("BEGIN IMMEDIATE", "SELECT * FROM t", "COMMIT");
    client.run("UPDATE t SET a = 1 WHERE id = 9", "CREATE TABLE IF NOT EXISTS t (a)");
    client.run("BEGIN", "SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s", "COMMIT");
    client.run("BEGIN");
    client.error("INSERT INTO t VALUES (3, 'c'), (1, 'taken')");
    client.run("COMMIT");
    client.run("CREATE TEMP TABLE x (a)", "BEGIN IMMEDIATE", "INSERT INTO x VALUES (1)", "COMMIT");
    assertThat(database.commits).isEmpty();

    // The dropped commits must not make this connection trust its cache after another's commit.
    connect().run("UPDATE t SET a = 'z'");
    assertThat(client.query("SELECT a FROM t")).isEqualTo("z,z");
  }

  @Test
  void lockingAnEmptyDatabaseIsNoWrite() {
    Client client = connect();
    client.run("BEGIN IMMEDIATE", "COMMIT");
    assertThat(database.commits).isEmpty();
    connect().run("PRAGMA user_version = 7");
    assertThat(client.query("PRAGMA user_version")).isEqualTo("7");
  }

  @Test
  void refusedFirstCommitLeavesNothingInTheCache() {
    Client client = connect();
    database.overLimit = true;
    assertThat(client.error("CREATE TABLE t (a)")).startsWith("BLOCKED");
    assertThat(client.error("SELECT * FROM t")).contains("no such table");
    database.overLimit = false;
    connect().run("CREATE TABLE t (a)");
    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void rowsThatWereRolledBackDoNotCount() {
    Client client = connect(SCHEMA);
    client.run(
        "BEGIN", "INSERT INTO t VALUES (3, 0)", "SAVEPOINT a", "INSERT INTO t VALUES (4, 0)");
    client.run("SAVEPOINT b", "DELETE FROM t", "SAVEPOINT \"A\"", "RELEASE a", "ROLLBACK TO B");
    client.error("INSERT INTO t VALUES (5, 0), (1, 0)");
    client.error("INSERT OR FAIL INTO t VALUES (6, 0), (1, 0)");
    client.run("COMMIT");
    client.error("INSERT OR FAIL INTO t VALUES (7, 0), (8, 0), (1, 0)");
    assertThat(client.query("SELECT id FROM t")).isEqualTo("1,2,3,4,6,7,8");
    assertThat(database.commits).containsExactly(3L, 2L);
  }

  @Test
  void overItsLimitADatabaseCannotGrow() {
    Client client = connect(SCHEMA + "CREATE VIRTUAL TABLE r USING rtree (id, x0, x1)");
    database.overLimit = true;
    for (String growth :
        List.of(
            "INSERT INTO t VALUES (3, 'fits in the page')",
            "INSERT INTO k VALUES (2, 0) ON CONFLICT DO UPDATE SET a = 0",
            "INSERT INTO r VALUES (1, 0, 1)",
            "UPDATE t SET a = zeroblob(9000)",
            "DELETE FROM t",
            "CREATE TABLE u (a)",
            "CREATE INDEX i ON t (a)")) {
      assertThat(client.error(growth)).as(growth).startsWith("BLOCKED");
    }
    client.run("BEGIN", "DROP TABLE k", "CREATE TABLE u (a)");
    assertThat(client.error("COMMIT")).startsWith("BLOCKED");
    client.run("ROLLBACK");
    assertThat(database.commits).isEmpty();
    assertThat(client.query("SELECT * FROM t, k")).isEqualTo("1|a|1|a,2|b|1|a");
    assertThat(client.error("SELECT * FROM u")).contains("no such table");
  }

  @Test
  void overItsLimitADatabaseCanBeUpdatedAndEmptied() {
    connect(
        SCHEMA + "CREATE VIRTUAL TABLE r USING rtree (id, x0, x1); INSERT INTO r VALUES (1, 0, 1)");
    database.overLimit = true;
    Client client = connect();
    client.run(
        "UPDATE t SET a = 'c'",
        "INSERT INTO k VALUES (1, 0) ON CONFLICT DO UPDATE SET a = 0",
        "INSERT OR IGNORE INTO t VALUES (1, 0)",
        "REPLACE INTO t VALUES (1, 'd')",
        "CREATE TABLE IF NOT EXISTS t (a)");
    client.run("BEGIN", "SAVEPOINT s", "INSERT INTO t VALUES (3, 0)", "ROLLBACK TO s");
    client.run("DROP TABLE IF EXISTS u", "DELETE FROM r", "DELETE FROM k", "COMMIT");
    client.run("DROP TRIGGER logged", "DELETE FROM t", "DROP TABLE log", "VACUUM");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void overItsLimitADeleteIsJudgedByWhatItsTriggersDo() {
    Client client =
        connect(
            """
            CREATE TABLE files (data); CREATE TABLE audit (n); CREATE VIEW v AS SELECT 1;
            INSERT INTO files VALUES (zeroblob(90000)), (0);
            CREATE TRIGGER a AFTER DELETE ON files BEGIN INSERT INTO audit VALUES (1), (2); END;
            CREATE TRIGGER b INSTEAD OF DELETE ON v BEGIN INSERT INTO audit VALUES (3); END;
            """);
    database.overLimit = true;
    assertThat(client.error("DELETE FROM v")).startsWith("BLOCKED");
    assertThat(client.error("DELETE FROM files WHERE data = 0")).startsWith("BLOCKED");
    client.run("DELETE FROM files");
    assertThat(client.query("SELECT sum(n) FROM audit")).isEqualTo("6");
  }

  /** SQLite keeps the rows of the second trigger without counting them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO log VALUES (zeroblob(9000)); SELECT RAISE(FAIL, 'kept'); | kept",
        "INSERT OR FAIL INTO k VALUES (2, zeroblob(9000)), (1, 0); | UNIQUE"
      })
  void failedStatementCannotSmuggleRowsPastTheLimit(String trigger, String error) {
    Client client = connectWithInsertTrigger(trigger);
    database.overLimit = true;
    client.run("BEGIN");
    assertThat(client.error("INSERT INTO t VALUES (3, 0)")).contains(error);
    assertThat(client.error("COMMIT")).startsWith("BLOCKED");
  }

  @Test
  void triggerRowsCountOnlyIfTheFailedStatementKeptThem() {
    Client client = connectWithInsertTrigger(KEEP_8_AND_UNDO_9.formatted("kept", "not kept"));
    String before = client.query("SELECT count(*) FROM log");
    client.run("BEGIN");
    client.error("INSERT INTO t VALUES (8, 0)");
    client.error("INSERT INTO t VALUES (9, 0)");
    client.error("; INSERT OR FAIL INTO t VALUES (1, 0)");
    client.error("INSERT INTO t VALUES (1, 0)");
    client.run("COMMIT");
    assertThat(client.query("SELECT count(*) - " + before + " FROM log")).isEqualTo("2");
    assertThat(database.commits).containsExactly(2L);
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "9, 0"})
  void rulesThatShareAMessageAreToldApart(int id, long keptRows) {
    Client client = connectWithInsertTrigger(KEEP_8_AND_UNDO_9.formatted("no", "no"));
    client.run("BEGIN", "SAVEPOINT outside", "DELETE FROM k", "SAVEPOINT inside");
    assertThat(client.error("INSERT INTO t VALUES (" + id + ", 0)")).endsWith("no");
    client.run("COMMIT");
    assertThat(database.commits).containsExactly(1 + keptRows);
  }

  @Test
  void watchingATransactionLeavesNoTraceThatSqlCanUse() {
    Client client = connect(SCHEMA);
    client.run("INSERT INTO log (rowid) VALUES (70), (71), (72)");
    String total = client.query("SELECT total_changes()");
    client.run("BEGIN", "UPDATE t SET a = changes() || ' ' || last_insert_rowid()");
    assertThat(client.query("SELECT a, total_changes() - " + total + " FROM t"))
        .isEqualTo("3 72|2,3 72|2");
    for (String use :
        List.of(
            "SELECT * FROM sqlite_witness",
            "INSERT INTO sqlite_witness VALUES (1)",
            "UPDATE sqlite_witness SET x = 1",
            "DELETE FROM sqlite_witness",
            "DROP TABLE sqlite_witness",
            "CREATE VIRTUAL TABLE mine USING sqlite_witness")) {
      assertThat(client.error(use)).as(use).startsWith("SQLITE_ERROR");
    }
    client.run("COMMIT");
    assertThat(database.commits).containsExactly(3L, 2L);
  }

  @Test
  void limitThatArrivesDuringATransactionBlocksItsCommit() {
    Client client = connect(SCHEMA);
    client.run("BEGIN", "INSERT INTO t VALUES (3, 0)");
    database.overLimit = true;
    assertThat(client.error("COMMIT")).startsWith("BLOCKED");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void configurationCanCapOrFreezeADatabase() {
    Client client = connect(SCHEMA);
    database.sizeLimitBytes = 64 << 10;
    client.run("INSERT INTO t VALUES (3, zeroblob(30000))");
    assertThat(client.error("INSERT INTO t VALUES (4, zeroblob(30000))"))
        .startsWith("BLOCKED")
        .contains("size_limit");
    client.run("BEGIN", "DELETE FROM k");
    database.writesBlocked = true;
    assertThat(client.error("COMMIT")).startsWith("BLOCKED").contains("block_writes");
    client.run("ROLLBACK", "BEGIN IMMEDIATE", "SELECT * FROM t", "COMMIT");
    assertThat(client.error("DELETE FROM t")).startsWith("BLOCKED");
    assertThat(database.commits).hasSize(1);
  }

  @Test
  void temporaryTablesCountForNothingHoweverTheyAreWritten() {
    Client client = connect(SCHEMA);
    client.run("BEGIN IMMEDIATE", "CREATE VIRTUAL TABLE temp.z USING fts5 (a)");
    client.run("INSERT INTO z VALUES ('a')", "COMMIT");
    assertThat(database.commits).isEmpty();
    client.run("BEGIN", "UPDATE k SET a = 1", "INSERT INTO z VALUES ('b')", "COMMIT");
    client.run(
        "CREATE TEMP TABLE copies (a)",
        "CREATE TEMP TRIGGER copied AFTER UPDATE ON t BEGIN INSERT INTO copies VALUES (1); END",
        "UPDATE t SET a = 1");
    assertThat(database.commits).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE VIRTUAL TABLE t USING fts5 (a); %s INSERT INTO t SELECT concat(i, 'thofmanywords')"
            + " FROM n | rowid % 3 = 0",
        "CREATE VIRTUAL TABLE t USING fts4 (a); %s INSERT INTO t SELECT concat(i, 'thofmanywords')"
            + " FROM n | rowid % 3 = 0",
        "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE k (t"
            + " REFERENCES t ON DELETE SET NULL, a); CREATE INDEX i ON k (t, a); %s INSERT INTO k"
            + " SELECT 1 + (i & 1), printf('%%060d', i) FROM n; VACUUM | id = 2"
      },
      quoteCharacter = '`')
  void deleteThatTakesPagesWorksUnderEveryRestriction(String schema, String rows) {
    for (int restriction = 0; restriction < 3; restriction++) {
      database = new MemoryDatabase();
      Client client = connect(schema.formatted(NUMBERS.formatted(3000)));
      restrict(restriction);
      String pagesInUse =
          "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count";
      int before = Integer.parseInt(client.query(pagesInUse));
      client.run("DELETE FROM t WHERE " + rows);
      assertThat(Integer.parseInt(client.query(pagesInUse))).isGreaterThan(before);
    }
  }

  @Test
  void deleteIsNoCoverForGrowth() {
    Client client =
        connect(
            SCHEMA
                + """
                CREATE VIRTUAL TABLE f USING fts5 (a, content='', columnsize=0);
                CREATE VIEW v AS SELECT 1; CREATE TABLE typed (n INT, b BLOB) STRICT;
                CREATE TRIGGER hidden INSTEAD OF DELETE ON v BEGIN
                  INSERT INTO f (rowid, a) VALUES (1, hex(randomblob(9000))); END;
                CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1);
                CREATE TABLE c (p REFERENCES p ON DELETE SET NULL, a AS (zeroblob(iif(p, 0, 900000))) STORED);
                INSERT INTO c VALUES (1);
                """);
    database.overLimit = true;
    for (Client each : List.of(client, connect())) {
      assertThat(each.error("DELETE FROM v")).startsWith("BLOCKED");
    }
    assertThat(client.error("DELETE FROM p")).startsWith("BLOCKED");
    client.run("BEGIN", "DELETE FROM k");
    // SQLite keeps the first row.
    client.error("INSERT OR IGNORE INTO typed VALUES (5, ?), ('text', NULL)", new byte[20_000]);
    assertThat(client.error("COMMIT")).startsWith("BLOCKED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void whatDeletesTakeIsBoundedInSum(int restriction) {
    Client client =
        connect(
            """
            CREATE TABLE p (id INTEGER PRIMARY KEY); %s INSERT INTO p SELECT i FROM n;
            CREATE TABLE c (p REFERENCES p ON DELETE SET NULL, a AS (zeroblob(iif(p, 0, 200000))) STORED);
            INSERT INTO c SELECT id FROM p;
            """
                .formatted(NUMBERS.formatted(20)));
    restrict(restriction);
    client.run("DELETE FROM p WHERE id = 1");
    client.run("DELETE FROM c WHERE p = 20");
    database.sleep();
    assertThat(connect().error("DELETE FROM p WHERE id = 2")).startsWith("BLOCKED");

    restrict(-1);
    client.run("DELETE FROM p WHERE id = 20");
    restrict(restriction);
    client.run("DELETE FROM p WHERE id = 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rowsCanBeDeletedFromUnderAnExternalContentIndex(int restriction) {
    Client client =
        connect(
            """
            CREATE TABLE notes (id INTEGER PRIMARY KEY, body);
            CREATE VIRTUAL TABLE Search USING fts5 (body, content=notes, content_rowid=id);
            CREATE TRIGGER Gone AFTER DELETE ON notes BEGIN
              INSERT INTO "search" (search, rowid, body) VALUES ('delete', old.id, (old.body)); END;
            %s INSERT INTO notes SELECT i, concat(i * 7919, 'a ', i * 104729, 'b') FROM n;
            INSERT INTO search (search) VALUES ('rebuild');
            """
                .formatted(NUMBERS.formatted(1000)));
    restrict(restriction);
    for (int id = 1; id <= 1000; id++) {
      client.run("DELETE FROM notes WHERE id = " + (id * 7 % 1000 + 1));
    }
    assertThat(client.query("SELECT count(*) FROM search ('7919a')")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"; INSERT INTO f (rowid, a) VALUES (2, 'new')", ", (NULL, 2, 'new')"})
  void theDeleteCommandIsNoCoverForAnInsert(String more) {
    Client client =
        connect(
            """
            CREATE VIRTUAL TABLE f USING fts5 (a, content=''); INSERT INTO f VALUES ('old');
            CREATE VIEW v AS SELECT 1; CREATE TRIGGER t INSTEAD OF DELETE ON v BEGIN
              INSERT INTO f (f, rowid, a) VALUES ('delete', 1, 'old') %s; END;
            """
                .formatted(more));
    database.takesOnlyDeletes = true;
    assertThat(client.error("DELETE FROM v")).startsWith("BLOCKED");
  }

  private void restrict(int restriction) {
    database.overLimit = restriction == 0;
    database.takesOnlyDeletes = restriction == 1;
    database.sizeLimitBytes = restriction == 2 ? 1 : Long.MAX_VALUE;
  }

  @Test
  void fullDiskJudgesADeleteByWhatItDid() {
    Client client =
        connect(
            """
            CREATE TABLE jobs (failed); CREATE TABLE failures (n); INSERT INTO jobs VALUES (0), (1);
            CREATE TRIGGER a AFTER DELETE ON jobs WHEN old.failed BEGIN INSERT INTO failures VALUES (1); END;
            """);
    client.session.reset();
    database.takesOnlyDeletes = true;
    client.run("BEGIN IMMEDIATE", "CREATE TEMP TABLE done AS SELECT 0 AS failed");
    client.run("DELETE FROM jobs WHERE failed IN done", "DROP TABLE done", "COMMIT");
    assertThat(client.error("DELETE FROM jobs")).startsWith("BLOCKED");
    assertThat(client.error("UPDATE jobs SET failed = 0")).startsWith("BLOCKED");
    assertThat(client.query("SELECT * FROM jobs")).isEqualTo("1");
  }

  private Client connectWithInsertTrigger(String body) {
    return connect(SCHEMA + "CREATE TRIGGER early BEFORE INSERT ON t BEGIN " + body + " END");
  }
}
