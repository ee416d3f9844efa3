package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rebuild of a table takes no children with it. Any other DROP is as in SQLite. */
final class DroppedParentsTest extends SessionFixture {
  private static final String COPY = "CREATE TABLE next AS SELECT * FROM parent;";
  private static final String USERS =
      """
      CREATE TABLE users (id PRIMARY KEY, name, team, city);
      CREATE TABLE posts (id, name, team, author REFERENCES users ON DELETE CASCADE);
      INSERT INTO users VALUES (1, 'Ann', 1, 'Oslo'); INSERT INTO posts VALUES (1, 'Hi', 1, 1);
      """;

  @BeforeEach
  void createTables() {
    connect(
        """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, up REFERENCES parent ON DELETE CASCADE);
        CREATE TABLE Child (parent REFERENCES parent ON DELETE CASCADE);
        CREATE VIEW older AS SELECT * FROM parent;
        INSERT INTO parent VALUES (1, NULL), (2, 1);
        INSERT INTO child VALUES (1);
        """);
  }

  /** Each part between bars has a stream of its own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA foreign_keys=OFF | CREATE TABLE next AS SELECT id FROM (SELECT 1 v) d, parent",
        "PRAGMA foreign_keys=OFF | CREATE TABLE next AS SELECT * FROM older",
        "PRAGMA foreign_keys=OFF; CREATE TABLE next (id) | INSERT INTO next SELECT id FROM parent",
        "PRAGMA foreign_keys=OFF; BEGIN; COMMIT | CREATE TABLE next AS SELECT * FROM parent",
        "PRAGMA foreign_keys=OFF | CREATE TABLE n AS SELECT * FROM parent | PRAGMA foreign_keys=ON",
        "PRAGMA foreign_keys=OFF | CREATE TABLE next (id) | INSERT INTO next VALUES (1), (2)",
        "CREATE TABLE next AS SELECT * FROM parent"
      })
  void aRebuildKeepsItsChildrenWhateverCameBefore(String streams) {
    for (String script : streams.split("[|]", -1)) {
      connect(script);
    }

    assertThat(connect().error("DROP TABLE parent")).contains("rows of child");
    assertThat(connect().query("SELECT count(*) FROM child, parent")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "next (id, above); INSERT INTO next SELECT * FROM parent",
        "next (number, above); INSERT INTO next SELECT * FROM parent",
        "next (id TEXT, up); INSERT INTO next SELECT id, 'none' FROM parent WHERE id > 1",
        "next (a, b, c, id); INSERT INTO next (id) SELECT id FROM parent",
        "next (id, up REFERENCES parent ON DELETE CASCADE); INSERT INTO next SELECT * FROM parent"
      })
  void theCopyMayDiffer(String copy) {
    connect("CREATE TABLE " + copy);

    assertThat(connect().error("DROP TABLE parent")).contains("next", "ON DELETE");
    assertThat(connect().query("SELECT * FROM child")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE next AS SELECT hex(id) AS name FROM older",
        "CREATE TABLE next (name) | INSERT INTO next SELECT hex(id) FROM parent",
        "CREATE TABLE next (name) | INSERT INTO next VALUES ('p1'), ('p2')",
        "ALTER TABLE child ADD name | UPDATE child SET name = hex(parent)"
      })
  void afterALostPragmaItNeedNotResembleTheTable(String streams) {
    connect("PRAGMA foreign_keys = OFF");
    for (String script : streams.split("[|]", -1)) {
      connect(script);
    }

    assertThat(connect().error("DROP TABLE parent")).contains("rows of child", "another stream");
    connect("PRAGMA foreign_keys = OFF");
    assertThat(connect().error("DROP TABLE parent")).contains("rows of child", "another stream");
    assertThat(connect().query("SELECT parent FROM child")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "| INSERT INTO child VALUES (2) | PRAGMA foreign_keys = ON",
        "| INSERT INTO child VALUES (2) | PRAGMA foreign_keys = OFF",
        "; INSERT INTO child VALUES (2) | INSERT INTO child VALUES (2)",
        "; DELETE FROM child WHERE parent = 2 | INSERT INTO child VALUES (2)",
        "; UPDATE child SET parent = 2 | INSERT INTO child VALUES (2)",
        "; BEGIN; ROLLBACK | INSERT INTO child VALUES (2)",
        "| DROP VIEW older | CREATE TABLE t (id) | DELETE FROM t | CREATE VIEW v AS SELECT 1"
      })
  void aPragmaWithNoRowsStoredUnderItStopsNoDrop(String rest) {
    for (String script : ("PRAGMA foreign_keys = OFF" + rest).split("[|]", -1)) {
      connect(script);
    }

    assertThat(connect("DROP TABLE parent").query("SELECT * FROM child")).isEmpty();
  }

  @Test
  @ExpectedToFail("children left")
  void aCopyThatDiffersMuchMayComeBeforeThePragma() {
    connect("CREATE TABLE next AS SELECT hex(id) AS name FROM parent");
    connect("PRAGMA foreign_keys = OFF");
    var _ = resultOf(Requests.execute("DROP TABLE parent"));

    assertThat(connect().query("SELECT * FROM child")).as("children left").isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t (id, name); INSERT INTO t VALUES (1, 'red')",
        "t (id, team, city); INSERT INTO t VALUES (1, 1, 'Rome')",
        "t (id, c0); INSERT INTO t VALUES (1, 'Ann')"
      })
  void aSmallTableWithCommonNamesIsNoCopy(String table) {
    connect(USERS + "CREATE TABLE " + table);

    assertThat(connect("DROP TABLE users").query("SELECT * FROM posts")).isEmpty();
  }

  @Test
  void norIsAWiderOneThatSharesOnlyAnId() {
    connect(
        """
        CREATE TABLE tags (id PRIMARY KEY, name); INSERT INTO tags VALUES (1, 'red');
        CREATE TABLE tagged (tag REFERENCES tags ON DELETE CASCADE); INSERT INTO tagged VALUES (1);
        """
            + USERS);

    assertThat(connect("DROP TABLE tags").query("SELECT * FROM tagged")).isEmpty();
  }

  @Test
  void theCopyMayGainAKeyToItsTable() {
    connect(
        USERS
            + "CREATE TABLE next (id, name, team, city, boss REFERENCES users ON DELETE SET NULL);"
            + "INSERT INTO next SELECT *, NULL FROM users");

    assertThat(connect().error("DROP TABLE users")).contains("rows of posts");
  }

  @Test
  void aReadersPragmaStopsNoDrop() {
    Client reader = connect();
    reader.readOnly = true;
    reader.run("PRAGMA foreign_keys = OFF");
    connect("INSERT INTO child VALUES (2)");

    assertThat(connect("DROP TABLE parent").query("SELECT * FROM child")).isEmpty();
  }

  @Test
  void norDoesItLetOneThrough() {
    connect("PRAGMA foreign_keys = OFF");
    connect("CREATE TABLE next AS SELECT hex(id) AS name FROM parent");
    Client reader = connect();
    reader.readOnly = true;
    reader.run("PRAGMA foreign_keys = ON");

    assertThat(connect().error("DROP TABLE parent")).contains("another stream");
  }

  @Test
  void noChildIsSetToNull() {
    connect("DROP TABLE child; CREATE TABLE tag (x REFERENCES parent ON DELETE SET NULL)");
    connect(COPY + "INSERT INTO tag VALUES (1)");

    assertThat(connect().error("DROP TABLE parent")).contains("rows of tag");
    assertThat(connect().query("SELECT * FROM tag")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE parent; CREATE TABLE c AS SELECT * FROM child; DROP TABLE child",
        "DROP TABLE parent; DELETE FROM absent; DROP TABLE child",
        "DROP VIEW older; DROP TABLE parent; ALTER TABLE child RENAME TO c; DROP TABLE child",
        "BEGIN; DROP TABLE parent; UPDATE next SET up = parent FROM child; DROP TABLE child; END",
        "BEGIN; DROP TABLE parent; DROP TABLE IF EXISTS temp.child; COMMIT",
        "BEGIN; DROP VIEW older; DROP TABLE parent; ALTER TABLE child RENAME TO c; COMMIT",
        "BEGIN; DROP TABLE parent; CREATE TABLE c AS SELECT * FROM 'child'; DROP TABLE child; END",
        "SAVEPOINT a; DROP TABLE parent; RELEASE a"
      })
  void aScriptThatWouldKeepOrCopyTheChildrenIsRefused(String script) {
    assertThat(resultOf(Requests.sequence(COPY + script)).getError().getMessage())
        .contains("rows of child");
    assertThat(connect().query("SELECT * FROM child")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE next; DROP TABLE parent",
        "DELETE FROM parent; DROP TABLE parent",
        "PRAGMA foreign_keys = OFF; DROP TABLE parent",
        "BEGIN; DROP TABLE parent; SELECT 1 FROM sqlite_schema WHERE name = 'child';"
            + " DROP TABLE child; END"
      })
  void aRefusalHasWaysOut(String script) {
    assertThat(connect(COPY + script).error("SELECT * FROM parent")).contains("no such table");
  }

  @Test
  void tablesMayBeDroppedOneByOneInAnyOrder() {
    connect(
        """
        CREATE TABLE users (id PRIMARY KEY, team REFERENCES teams ON DELETE SET NULL);
        CREATE TABLE teams (id PRIMARY KEY, owner REFERENCES users ON DELETE CASCADE);
        CREATE TABLE tags (id, name);
        INSERT INTO users VALUES (1, NULL); INSERT INTO teams VALUES (7, 1);
        UPDATE users SET team = 7; INSERT INTO tags VALUES (1, 'a');
        """);
    connect("PRAGMA foreign_keys = OFF");

    assertThat(connect("DROP TABLE parent").query("SELECT * FROM child")).isEmpty();
    connect("DROP TABLE users");
    connect("DROP TABLE teams");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE parent; DROP TABLE IF EXISTS main.`CHILD`",
        "DROP TABLE parent; CREATE TABLE t (id); INSERT INTO t VALUES (1); DROP TABLE child",
        "BEGIN; DROP TABLE parent; CREATE TABLE t (x); UPDATE t SET x = 1; DROP TABLE child; END",
        "BEGIN; SAVEPOINT a; DROP TABLE parent; ROLLBACK TO a; END; DROP TABLE child;"
            + " DROP TABLE parent",
        "DELETE FROM parent; DROP TABLE parent",
        "UPDATE child SET parent = NULL; DROP TABLE parent",
        "PRAGMA foreign_keys = OFF; DROP TABLE parent"
      })
  void anyOtherDropsTheParent(String script) {
    assertThat(connect(script).error("SELECT * FROM parent")).contains("no such table");
  }

  @Test
  void soDoesABatchThatDropsTheChildrenNext() {
    StreamResult result = resultOf(Requests.batchOf("DROP TABLE parent", "DROP TABLE child"));

    assertThat(result.getOk().getBatch().getResult().getStepErrorsMap()).isEmpty();
    assertThat(connect().query("SELECT name FROM sqlite_schema")).isEqualTo("older");
  }

  @Test
  @ExpectedToFail("children left")
  void aDeleteKeepsTheChildrenAfterAPragmaOnAnotherStream() {
    connect("PRAGMA foreign_keys = OFF");
    connect("DELETE FROM parent");

    assertThat(connect().query("SELECT * FROM child")).as("children left").isEqualTo("1");
  }

  private StreamResult resultOf(StreamRequest request) {
    Run run = connect().start(request);
    assertThat(run.advance()).isTrue();
    run.release();
    return run.results().getFirst();
  }
}
