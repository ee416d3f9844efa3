package dev.flotilla.sql.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DROP TABLE never changes the rows of a table that stays. */
final class DroppedParentsTest extends SessionFixture {
  @BeforeEach
  void createTables() {
    connect(
        """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, up REFERENCES parent ON DELETE CASCADE);
        CREATE TABLE Child (parent REFERENCES parent ON DELETE CASCADE);
        CREATE INDEX by_parent ON child (parent);
        CREATE VIEW young AS SELECT * FROM child;
        CREATE TABLE other (x);
        INSERT INTO parent VALUES (1, NULL), (2, 1);
        INSERT INTO child VALUES (1);
        """);
  }

  /** Each part between bars has a stream of its own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "CREATE TABLE next AS SELECT * FROM parent",
        "CREATE TABLE next AS SELECT hex(id) AS name FROM parent | PRAGMA foreign_keys=OFF",
        "PRAGMA foreign_keys=OFF | CREATE TABLE next (id) | INSERT INTO next VALUES (1), (2)",
        "PRAGMA foreign_keys=OFF | UPDATE child SET parent = 1 | PRAGMA foreign_keys=ON"
      })
  void itIsRefusedWhateverCameBefore(String streams) {
    for (String script : streams.split("[|]", -1)) {
      connect(script);
    }

    assertThat(connect().error("DROP TABLE parent"))
        .startsWith("SQLITE_CONSTRAINT")
        .contains("rows of child", "first delete the rows of parent", "--foreign-keys-off");
    assertThat(database.commits).isEmpty();
    assertThat(connect().query("SELECT count(*) FROM child, parent")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET NULL", "SET DEFAULT"})
  void noChildIsUpdatedEither(String action) {
    connect("DROP TABLE child; CREATE TABLE tag (x REFERENCES parent ON DELETE " + action + ")");
    connect("INSERT INTO tag VALUES (1)");

    assertThat(connect().error("DROP TABLE parent")).contains("rows of tag");
    assertThat(connect().query("SELECT * FROM tag")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE parent; DROP TABLE child",
        "BEGIN; DROP TABLE parent; COMMIT",
        "BEGIN; DROP TABLE parent; UPDATE other SET x = parent FROM child; DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; DROP TABLE IF EXISTS temp.child; COMMIT",
        "BEGIN; DROP VIEW young; DROP TABLE parent; ALTER TABLE child RENAME TO c;"
            + " CREATE TABLE child (x); DROP TABLE child; COMMIT",
        "BEGIN; DROP TABLE parent; CREATE TABLE c AS SELECT * FROM 'child'; DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; CREATE TABLE c AS SELECT * FROM young; DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; INSERT INTO other SELECT * FROM child; DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; INSERT INTO other SELECT parent FROM young WHERE parent = 1;"
            + " DROP TABLE child; END",
        "SAVEPOINT a; DROP TABLE parent; RELEASE a"
      })
  void aScriptThatWouldKeepOrCopyTheChildrenIsRefused(String script) {
    assertThat(resultOf(Requests.sequence(script)).getError().getMessage())
        .contains("rows of child");
    assertThat(database.commits).isEmpty();
    assertThat(connect().query("SELECT * FROM child")).isEqualTo("1");
  }

  @Test
  void aDropThatStopsHalfwayCommitsNothing() {
    connect("CREATE TRIGGER t AFTER DELETE ON child BEGIN SELECT RAISE(FAIL, 'no'); END");
    connect("UPDATE parent SET up = NULL");
    Client client = connect("BEGIN");

    assertThat(client.error("DROP TABLE parent")).endsWith("no");
    assertThat(client.error("COMMIT")).startsWith("TRANSACTION_LOST");
    assertThat(connect().error("DROP TABLE parent")).startsWith("SQLITE_CONSTRAINT");
    assertThat(connect().query("SELECT count(*) FROM child, parent")).isEqualTo("2");
  }

  @Test
  void norDoesOneThatHasChangedOnlyItsOwnTable() {
    connect("DROP TABLE child; INSERT INTO parent VALUES (3, 2), (4, NULL), (5, 4)");
    connect("CREATE TRIGGER t AFTER DELETE ON parent BEGIN SELECT RAISE(FAIL, 'no'); END");

    assertThat(connect().error("DROP TABLE parent")).startsWith("SQLITE_CONSTRAINT");
    assertThat(connect().query("SELECT count(*) FROM parent")).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE p", "BEGIN; DROP TABLE p; COMMIT"})
  void aTemporaryParentChangesNoStoredTable(String drop) {
    String script =
        """
        CREATE TEMP TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1);
        CREATE TEMP TABLE c (p REFERENCES p ON DELETE CASCADE); INSERT INTO c VALUES (1);
        CREATE TEMP TRIGGER t AFTER DELETE ON c BEGIN DELETE FROM child WHERE parent = old.p; END;
        """;

    assertThat(resultOf(Requests.sequence(script + drop)).getError().getMessage())
        .contains("a temporary table", "rows of child");
    assertThat(connect().query("SELECT * FROM child")).isEqualTo("1");
  }

  @Test
  void oneThatSqliteHasUndoneLeavesItsTransactionOpen() {
    connect("CREATE TABLE strict (x REFERENCES parent); INSERT INTO strict VALUES (2)");
    Client client = connect("BEGIN; INSERT INTO other VALUES (7)");

    assertThat(client.error("DROP TABLE parent")).contains("FOREIGN KEY constraint failed");
    client.run("COMMIT");
    assertThat(connect().query("SELECT * FROM child, other")).isEqualTo("1|7");
  }

  @Test
  void aCachedQueryDoesNotSeeTheEmptiedChild() {
    Client client = connect();
    String count = "SELECT count(*) FROM young";
    client.run(count, count, count, "BEGIN", "DROP TABLE parent");

    assertThat(client.error(count)).contains("rows of child");
    assertThat(client.error("DROP TABLE child")).startsWith("TRANSACTION_LOST");
  }

  @Test
  void aFullTextTableThatATriggerChangesCountsToo() {
    connect(
        """
        CREATE VIRTUAL TABLE words USING fts5(text); INSERT INTO words VALUES ('kept');
        CREATE TRIGGER gone AFTER DELETE ON child BEGIN DELETE FROM words; END
        """);
    String drops = "BEGIN; DROP TABLE parent; DROP TABLE child;";
    Client client = connect(drops);

    assertThat(client.error("SELECT * FROM words")).contains("rows of words");
    assertThat(connect(drops).error("COMMIT")).contains("rows of words");
    assertThat(connect().query("SELECT * FROM words")).isEqualTo("kept");
    connect(drops + "DROP TABLE words; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"fts5(text, content='', columnsize=0)", "fts4(text, content='', matchinfo=fts3)"})
  void soDoesOneThatKeepsItsChangesInMemory(String module) {
    connect("CREATE VIRTUAL TABLE words USING " + module);
    connect(
        "CREATE TRIGGER gone AFTER DELETE ON child BEGIN"
            + " INSERT INTO words (rowid, text) VALUES (1, 'gone'); END");
    String drops = "BEGIN; DROP TABLE parent; DROP TABLE child;";
    assumeTrue(
        module.startsWith("fts4") || Sqlite.load().versionNumber() >= 3_052_000,
        "Arm's SQLite refuses those drops itself, as locked");

    assertThat(connect(drops).error("COMMIT")).contains("rows of words");
    assertThat(connect().query("SELECT rowid FROM words WHERE words MATCH 'gone'")).isEmpty();
    connect("DROP TRIGGER gone; DELETE FROM child");
    connect("CREATE TRIGGER t AFTER DELETE ON child BEGIN INSERT INTO words VALUES ('x'); END");
    connect(drops + "COMMIT");
  }

  @Test
  void tablesThatReferToEachOtherGoInOneTransaction() {
    connect(
        """
        CREATE TABLE users (id PRIMARY KEY, team REFERENCES teams ON DELETE SET NULL);
        CREATE TABLE teams (id PRIMARY KEY, owner REFERENCES users ON DELETE CASCADE);
        INSERT INTO users VALUES (1, NULL); INSERT INTO teams VALUES (7, 1);
        UPDATE users SET team = 7;
        """);

    assertThat(connect().error("DROP TABLE users")).contains("rows of teams");
    assertThat(connect().error("DROP TABLE teams")).contains("rows of users");
    connect("BEGIN; DROP TABLE users; DROP TABLE teams; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE child; DROP TABLE parent",
        "BEGIN; DROP TABLE parent; DROP TABLE IF EXISTS main.`CHILD`; END",
        "BEGIN; DROP TABLE parent; CREATE TABLE t (child); UPDATE t SET child = 1;"
            + " DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; SELECT 1 FROM sqlite_schema WHERE name = 'child';"
            + " PRAGMA table_info(other); SELECT * FROM pragma_table_info('other');"
            + " DROP TABLE child; END",
        "BEGIN; SAVEPOINT a; DROP TABLE parent; ROLLBACK TO a; END; DROP TABLE child;"
            + " DROP TABLE parent",
        "DELETE FROM parent; DROP TABLE parent",
        "UPDATE child SET parent = NULL; DROP TABLE parent",
        "PRAGMA foreign_keys = OFF; DROP TABLE parent"
      })
  void anyOtherDropsTheParent(String script) {
    assertThat(connect(script).error("SELECT * FROM parent")).contains("no such table");
  }

  private StreamResult resultOf(StreamRequest request) {
    Run run = connect().start(request, Requests.CLOSE);
    assertThat(run.advance()).isTrue();
    run.release();
    return run.results().getFirst();
  }
}
