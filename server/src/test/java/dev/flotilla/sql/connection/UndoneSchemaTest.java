package dev.flotilla.sql.connection;

import static dev.flotilla.sql.Requests.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What was never committed is seen by no later statement, of any stream or database. */
class UndoneSchemaTest extends SessionFixture {
  private static final String SCHEMA =
      "CREATE TABLE t (id INTEGER PRIMARY KEY, a DEFAULT 'old'); INSERT INTO t VALUES (1, NULL)";
  private static final String BREAKS_CHECK =
      "ALTER TABLE t ADD COLUMN b DEFAULT 1 CHECK (a IS NOT NULL)";
  private static final String NEW_DEFAULT = "ALTER TABLE t ALTER COLUMN a TO a DEFAULT 'new'";

  static Stream<List<String>> undoneChanges() {
    String typo = "ALTER TABLE t ADD COLUMN c CHECK (typo > 0)";
    return Stream.of(
        List.of(BREAKS_CHECK),
        List.of("BEGIN", BREAKS_CHECK, "COMMIT"),
        List.of("BEGIN", "ALTER TABLE t ADD COLUMN b", typo, "SELECT * FROM t", "ROLLBACK"),
        List.of("BEGIN", NEW_DEFAULT, "ROLLBACK"),
        List.of("SAVEPOINT s", NEW_DEFAULT, "ROLLBACK TO s", "RELEASE s"),
        List.of("BEGIN", NEW_DEFAULT, "INSERT OR ROLLBACK INTO t VALUES (1, 1)"),
        List.of("ALTER TABLE t ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT"));
  }

  private Client afterUndoing(List<String> statements) {
    connect(SCHEMA).session.reset();
    Client client = connect();
    statements.forEach(sql -> client.send(execute(sql)));
    return client;
  }

  /** The migration raises the schema's version to what the undone change had made it. */
  private void assertSchemaAsCommitted(Client writer, int indexes) {
    writer.run("BEGIN");
    Client migration = connect("BEGIN IMMEDIATE");
    for (int index = 0; index < indexes; index++) {
      migration.run("CREATE INDEX i%d ON t (a)".formatted(index));
    }
    Run waiting = writer.start(execute("INSERT INTO t (id) VALUES (2)"));
    assertThat(waiting.advance()).isFalse();
    migration.run("COMMIT");
    assertThat(waiting.advance()).isTrue();
    writer.run("COMMIT");
    assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(writer.query("SELECT * FROM t")).isEqualTo("1|NULL,2|old");
  }

  @ParameterizedTest
  @MethodSource("undoneChanges")
  void notByTheSameStream(List<String> statements) {
    for (int indexes = 1; indexes <= 2; indexes++) {
      database = new MemoryDatabase();
      assertSchemaAsCommitted(afterUndoing(statements), indexes);
    }
  }

  @ParameterizedTest
  @MethodSource("undoneChanges")
  void notByADatabaseThatLooksAlike(List<String> statements) {
    for (int indexes = 1; indexes <= 2; indexes++) {
      database = new MemoryDatabase();
      afterUndoing(statements).session.reset();
      database = new MemoryDatabase();
      connect(SCHEMA).session.reset();
      assertSchemaAsCommitted(connect(), indexes);
    }
  }

  @Test
  void notByTheRestOfTheTransaction() {
    Client client = connect(SCHEMA + "; CREATE VIRTUAL TABLE f USING fts5 (a)");
    client.run("BEGIN", "INSERT INTO f VALUES ('x')");
    assertThat(client.error(BREAKS_CHECK)).contains("CHECK");
    client.run("INSERT INTO t VALUES (2, 2)", "INSERT INTO f VALUES ('x')");
    client.run("ALTER TABLE t ADD COLUMN b DEFAULT 3", "COMMIT");
    assertThat(client.query("SELECT * FROM t")).isEqualTo("1|NULL|3,2|2|3");
    assertThat(client.query("SELECT count(*) FROM f('x')")).isEqualTo("2");
    assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void onlyQueriesAndChangesOfRowsLeaveAConnectionInThePool() {
    connect(SCHEMA + "; CREATE INDEX i ON t (a)").session.reset();
    connect("PRAGMA foreign_keys = OFF; BEGIN; SELECT * FROM t; DELETE FROM t").session.reset();
    assertThat(sessions.idleBytes()).isPositive();
    for (String sql :
        List.of(
            "BEGIN; CREATE TABLE u (a)",
            "VACUUM",
            "PRAGMA optimize",
            "SELECT * FROM pragma_optimize")) {
      connect(sql).session.reset();
      assertThat(sessions.idleBytes()).as(sql).isZero();
    }
  }

  @Test
  void newDatabaseInheritsNoAutoVacuum() {
    for (String last :
        List.of("CREATE TABLE u (a)", "INSERT INTO t VALUES (1, 1)", "BEGIN IMMEDIATE")) {
      for (int mode = 0; mode <= 1; mode++) {
        database = new MemoryDatabase();
        connect("PRAGMA auto_vacuum = %d; %s; ANALYZE".formatted(1 - mode, SCHEMA)).session.reset();
        Client earlier = connect();
        earlier.send(execute(last));
        earlier.session.reset();

        database = new MemoryDatabase();
        connect("BEGIN IMMEDIATE").session.reset();
        Client client = connect(mode == 1 ? "PRAGMA auto_vacuum = FULL;" + SCHEMA : SCHEMA);
        assertThat(client.query("PRAGMA auto_vacuum")).as(last).isEqualTo("" + mode);
      }
    }
  }
}
