package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.Requests.CLOSE;
import static dev.flotilla.sql.Requests.batchOf;
import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.sequence;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that asks for foreign keys to be off has them off, or is refused. */
final class ForeignKeysOffTest extends SessionFixture {
  private static final String OFF = "PRAGMA foreign_keys = OFF";
  private static final String ON = "PRAGMA foreign_keys = ON";
  private static final String LOST = "Removing the PRAGMA is no remedy";

  @BeforeEach
  void createTables() {
    connect(
        """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, name);
        CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL);
        CREATE TABLE tree (id INTEGER PRIMARY KEY, up REFERENCES tree ON DELETE CASCADE);
        CREATE TABLE strict (tree REFERENCES log ON DELETE RESTRICT);
        CREATE TABLE log (id INTEGER PRIMARY KEY, text);
        CREATE TABLE inbox (x);
        CREATE TRIGGER noted AFTER UPDATE OF name ON parent BEGIN INSERT INTO log VALUES (NULL, 1); END;
        CREATE TRIGGER purge AFTER INSERT ON inbox BEGIN DELETE FROM parent; END;
        INSERT INTO parent VALUES (1, 'a'); INSERT INTO child VALUES (1);
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OFF,
        "pragma FOREIGN_KEYS(0);",
        "/* first */ ; PRAGMA [main] . 'foreign_keys' = \"no\"",
        "PRAGMA temp.foreign_keys == anything"
      })
  void aPragmaWhoseStreamClosesIsRefused(String pragma) {
    List<StreamResult> results = resultsOf(connect(), execute(pragma), CLOSE);

    assertThat(results.getFirst().getError().getMessage()).contains(LOST, "--foreign-keys-off");
    assertThat(results.getLast().hasOk()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO log VALUES (1, 1); PRAGMA foreign_keys = OFF; DELETE FROM parent",
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; PRAGMA foreign_keys = OFF",
        "PRAGMA foreign_keys = OFF; INSERT INTO log VALUES (1, '; PRAGMA foreign_keys = ON')",
        "PRAGMA foreign_keys = OFF; CREATE TABLE t (x) -- ; COMMIT",
        "PRAGMA foreign_keys = OFF; BEGIN; COMMIT; CREATE TABLE t (x)",
        "BEGIN; COMMIT; PRAGMA foreign_keys = OFF",
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM parent; COMMIT",
        "PRAGMA foreign_keys = OFF; CREATE TEMP TRIGGER t AFTER DELETE ON log BEGIN SELECT 1; END"
      })
  void soIsAScriptThatLeavesThemOffAndNoneOfItRuns(String script) {
    assertThat(errorsOf(connect(), sequence(script), CLOSE))
        .singleElement()
        .asString()
        .contains(LOST);
    assertThat(database.commits).isEmpty();
  }

  @Test
  void soIsEveryOtherStatementOfItsPipeline() {
    StreamRequest insert = execute("INSERT INTO log VALUES (NULL, 1)");

    assertThat(errorsOf(connect(), insert, batchOf(OFF, "DELETE FROM parent"), insert, CLOSE))
        .hasSize(3);
    assertThat(database.commits).isEmpty();
  }

  @Test
  void storedSqlIsReadToo() {
    StreamRequest stored = execute(Stmt.newBuilder().setSqlId(7));
    assertThat(errorsOf(connect(), Requests.store(7, OFF), stored, CLOSE)).hasSize(1);

    Client client = connect();
    client.send(Requests.store(7, OFF));
    assertThat(errorsOf(client, stored, CLOSE)).singleElement().asString().contains(LOST);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA foreign_keys = OFF; DELETE FROM parent; PRAGMA foreign_keys = ON",
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM parent; PRAGMA foreign_keys = ON; COMMIT",
        "PRAGMA foreign_keys = OFF; CREATE TRIGGER t AFTER DELETE ON log BEGIN SELECT CASE 1 WHEN 1"
            + " THEN 2 END; END; PRAGMA foreign_keys = 1",
        "INSERT INTO log VALUES (1, '; PRAGMA foreign_keys = OFF') /* ; PRAGMA foreign_keys = 0 */",
        "PRAGMA defer_foreign_keys = OFF; PRAGMA foreign_keys",
        "BEGIN; PRAGMA foreign_keys = OFF; COMMIT; SELECT 1"
      })
  void otherScriptsPass(String script) {
    assertThat(errorsOf(connect(), sequence(script), CLOSE)).isEmpty();
    assertThat(children()).isEqualTo("1");
  }

  @Test
  void aStreamThatGoesOnKeepsTheSettingAndMayCloseLater() {
    Client client = connect();
    client.run(OFF);

    assertThat(errorsOf(client, execute(OFF), execute("DELETE FROM parent"), CLOSE)).isEmpty();
    assertThat(children()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OFF,
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM parent",
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM parent; COMMIT",
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM parent; PRAGMA foreign_keys = ON; COMMIT",
        "INSERT INTO log VALUES (1, 1); PRAGMA foreign_keys = ON; PRAGMA foreign_keys = OFF"
      })
  void overHttpNoRequestOfAStreamMayEndWithThemOff(String script) {
    Client client = overHttp();
    for (int request = 0; request < 2; request++) {
      assertThat(errorsOf(client, sequence(script)))
          .singleElement()
          .asString()
          .contains(LOST, "--foreign-keys-off");
      assertThat(client.query("PRAGMA foreign_keys")).isEqualTo("1");
    }
    assertThat(database.commits).isEmpty();
  }

  @Test
  void afterThatRefusalNoWriteCascadesUntilTheStreamAsksForThemAgain() {
    Client client = overHttp();
    assertThat(client.error(OFF)).contains(LOST);

    assertThat(client.session.pack()).isNull();
    assertThat(client.session.isTied()).isTrue();
    client.run("INSERT INTO log VALUES (1, 1)", "BEGIN", "COMMIT");
    assertThat(client.error("DELETE FROM parent")).contains("was refused", "--foreign-keys-off");
    assertThat(children()).isEqualTo("1");
    client.run(ON);
    assertThat(client.session.pack()).isNotNull();
    client.run("DELETE FROM parent");
    assertThat(children()).isEmpty();
  }

  @Test
  void theSessionsNextStreamKnowsNothingOfIt() {
    Client client = overHttp();
    assertThat(errorsOf(client, execute(OFF), CLOSE)).hasSize(1);
    client.session.reset();

    client.run("DELETE FROM parent");
    assertThat(children()).isEmpty();
  }

  @Test
  void oneThatTurnsThemOnAgainKeepsItsStream() {
    Client client = overHttp();

    assertThat(errorsOf(client, batchOf(OFF, "DELETE FROM parent", ON))).isEmpty();
    assertThat(client.session.closedStream()).isFalse();
    assertThat(children()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT absent", "BEGIN; DELETE FROM parent; SELECT absent; COMMIT"})
  void oneThatFailsBeforeThatEndsIt(String work) {
    Client client = overHttp();

    assertThat(errorsOf(client, sequence(OFF + ";" + work + ";" + ON))).hasSize(1);
    assertThat(client.session.closedStream()).isTrue();
    assertThat(connect().query("SELECT count(*) FROM parent")).isEqualTo("1");
  }

  @Test
  void aStreamThatHadThemOffAlreadyGoesOnSo() {
    Client client = overHttp();
    client.session.unpack(StreamState.newBuilder().setForeignKeysOff(true).build());
    client.run("DELETE FROM parent");

    assertThat(client.session.closedStream()).isFalse();
    assertThat(children()).isEqualTo("1");
  }

  @Test
  void aDumpMayCloseItsStreamOnlyIfTheDatabaseHadNoTables() {
    StreamRequest dump =
        sequence("PRAGMA foreign_keys=OFF;\nBEGIN;\nCREATE TABLE t (x);\nCOMMIT;\n-- the end\n");
    assertThat(errorsOf(connect(), dump, CLOSE)).singleElement().asString().contains(LOST);
    assertThat(database.commits).isEmpty();

    connect("CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TRIGGER purge");
    for (String table : List.of("counted", "child", "parent", "tree", "strict", "log", "inbox")) {
      connect("DROP TABLE " + table);
    }
    assertThat(errorsOf(overHttp(), dump)).singleElement().asString().contains(LOST);
    assertThat(errorsOf(overHttp(), dump, CLOSE)).isEmpty();
    assertThat(errorsOf(overHttp(), dump, CLOSE)).singleElement().asString().contains(LOST);
  }

  @Test
  void aReaderHasNothingToLose() {
    Client reader = connect();
    reader.readOnly = true;

    assertThat(errorsOf(reader, execute(OFF), CLOSE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM parent",
        "REPLACE INTO parent VALUES (1, 'b')",
        "UPDATE parent SET id = 2",
        "INSERT INTO inbox VALUES (1)",
        "DELETE FROM tree"
      })
  void afterAPragmaThatWasIgnoredNoWriteMayCascade(String write) {
    Client client = connect("BEGIN; " + OFF);

    assertThat(client.error(write)).contains("no effect in a transaction", "--foreign-keys-off");
    client.run("COMMIT");
    assertThat(children()).isEqualTo("1");
    client.run("BEGIN", write);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO parent VALUES (2, 'b')",
        "INSERT INTO parent VALUES (1, 'b') ON CONFLICT DO UPDATE SET name = 'b'",
        "UPDATE parent SET name = 'b'",
        "DELETE FROM child",
        "DELETE FROM log"
      })
  void otherWritesPassThere(String write) {
    assertThat(connect("BEGIN; " + OFF + ";" + write).query("PRAGMA foreign_keys")).isEqualTo("1");
  }

  @Test
  void soDoAllOnceItAsksForTheKeysAgainOrIfTheyAreOff() {
    connect(OFF + "; BEGIN; " + OFF + "; REPLACE INTO parent VALUES (1, 'b'); COMMIT");
    assertThat(children()).isEqualTo("1");

    connect("BEGIN; " + OFF + ";" + ON + "; DELETE FROM parent; COMMIT");
    assertThat(children()).isEmpty();
  }

  @Test
  void aTokenCanHaveEachStreamBeginWithThemOff() {
    for (String sql : List.of(OFF, ON, "DELETE FROM parent", "DROP TABLE parent")) {
      assertThat(errorsOf(migrator(), execute(sql), CLOSE)).isEmpty();
    }

    assertThat(children()).isEqualTo("1");
  }

  @Test
  void itsConnectionServesOthersWithThemOn() {
    Client migrator = migrator();
    migrator.run("DELETE FROM parent WHERE id = 9", "DELETE FROM parent WHERE id = 9");
    migrator.session.reset();
    long opens = sessions.opens();

    connect().run("DELETE FROM parent WHERE id = 9", "DELETE FROM parent");
    assertThat(sessions.opens()).isEqualTo(opens);
    assertThat(children()).isEmpty();
  }

  @Test
  void itsStreamIsPackedWithThemOffEvenBeforeItsFirstStatement() {
    Client migrator = migrator();
    migrator.send(Requests.store(1, "SELECT 1"));

    assertThat(migrator.session.pack().getForeignKeysOff()).isTrue();
  }

  @Test
  void itsStreamMayTurnThemOnAndThenCannotBeTakenForANewOne() {
    Client migrator = migrator();
    migrator.run(ON);

    assertThat(migrator.session.pack()).isNull();
    assertThat(migrator.session.isTied()).isTrue();
    migrator.run("DELETE FROM parent");
    assertThat(children()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE parent", "BEGIN; DROP TABLE parent; COMMIT"})
  void itsDropRunsNoActionEvenThen(String drop) {
    connect("INSERT INTO log VALUES (1, 1); INSERT INTO strict VALUES (1)");
    Client migrator = migrator();
    migrator.run(ON);

    assertThat(errorsOf(migrator, sequence(drop))).isEmpty();
    assertThat(children()).isEqualTo("1");
    assertThat(migrator.error("DELETE FROM log")).contains("FOREIGN KEY constraint failed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO child VALUES (1)",
        "INSERT INTO child VALUES (1); ALTER TABLE log ADD y"
      })
  void norDoesOneThatHasWaitedForTheLock(String meanwhile) {
    Client migrator = migrator();
    migrator.run(ON);
    Client holder = connect("BEGIN IMMEDIATE");
    Run drop = migrator.start(execute("DROP TABLE parent"));
    assertThat(drop.advance()).isFalse();
    assertThat(errorsOf(holder, sequence(meanwhile + "; COMMIT"))).isEmpty();

    assertThat(drop.advance()).isTrue();
    drop.release();
    assertThat(drop.results().getFirst().hasOk()).isTrue();
    assertThat(connect().query("SELECT count(*) FROM child")).isEqualTo("2");
    assertThat(migrator.query("SELECT * FROM pragma_foreign_keys")).isEqualTo("1");
  }

  @Test
  void itChangesNoStreamThatAnotherTokenBegan() {
    Client migrator = migrator();
    migrator.session.unpack(StreamState.getDefaultInstance());

    assertThat(migrator.query("PRAGMA foreign_keys")).isEqualTo("1");
  }

  private Client overHttp() {
    Client client = connect();
    client.grant = Grant.newBuilder().setMayCloseUnseen(true).build();
    return client;
  }

  private Client migrator() {
    Client client = connect();
    client.grant = Grant.newBuilder().setForeignKeysOff(true).build();
    return client;
  }

  private String children() {
    return connect().query("SELECT * FROM child");
  }

  private static List<String> errorsOf(Client client, StreamRequest... requests) {
    return resultsOf(client, requests).stream()
        .filter(StreamResult::hasError)
        .map(result -> result.getError().getMessage())
        .toList();
  }

  private static List<StreamResult> resultsOf(Client client, StreamRequest... requests) {
    Run run = client.start(requests);
    assertThat(run.advance()).isTrue();
    run.release();
    return run.results();
  }
}
