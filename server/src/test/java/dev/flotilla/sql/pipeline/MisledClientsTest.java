package dev.flotilla.sql.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that SQLite would run, with a result that their client cannot have meant. */
final class MisledClientsTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE parent (id INTEGER PRIMARY KEY);
      CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE);
      INSERT INTO parent VALUES (1), (2), (3);
      """;

  @Test
  void aDropTakesNoChildWithItAfterAPragmaThatWasIgnored() {
    Client client = connect(SCHEMA + "INSERT INTO child VALUES (1)");
    client.run("BEGIN", "PRAGMA foreign_keys=OFF", "UPDATE parent SET id = id");

    client.run("DROP TABLE IF EXISTS `parent`");
    assertThat(client.error("COMMIT")).contains("before any BEGIN");
    assertThat(client.error("COMMIT")).contains("no transaction is active");
    client.run("ROLLBACK");
    assertThat(client.query("SELECT * FROM child")).isEqualTo("1");

    client.run("BEGIN", "DELETE FROM parent", "DROP TABLE parent", "COMMIT");
    assertThat(client.query("SELECT * FROM child")).isEmpty();
  }

  @Test
  void norAfterASecondOneThatTurnsThemOnAgain() {
    Client client = connect(SCHEMA + "INSERT INTO child VALUES (1)");
    client.run("BEGIN", "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON");

    client.run("DROP TABLE parent");
    assertThat(client.error("CREATE TABLE copy AS SELECT * FROM child"))
        .contains("before any BEGIN");
  }

  @Test
  void aParentMayBeDroppedAlongWithItsChildren() {
    Client client = connect(SCHEMA + "INSERT INTO child VALUES (1); CREATE TABLE other (x)");
    client.run("BEGIN", "PRAGMA foreign_keys=OFF", "DROP TABLE parent");
    client.run(
        "DROP TABLE IF EXISTS absent",
        "CREATE TEMP TABLE fresh (x)",
        "DROP TABLE child",
        "DELETE FROM other",
        "COMMIT");

    assertThat(client.query("SELECT name FROM sqlite_schema")).isEqualTo("other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE kept (x REFERENCES middle ON DELETE CASCADE)",
        "CREATE TABLE kept (x); CREATE TRIGGER t AFTER DELETE ON middle BEGIN DELETE FROM KEPT; END"
      })
  void butNotIfTheActionGoesOnToATableThatStays(String kept) {
    Client client =
        connect(
            SCHEMA
                + "CREATE TABLE middle (id INTEGER PRIMARY KEY REFERENCES parent ON DELETE"
                + " CASCADE);"
                + kept);
    client.run("INSERT INTO middle VALUES (1)", "INSERT INTO kept VALUES (1)");
    client.run("BEGIN", "PRAGMA foreign_keys=OFF");
    client.run("DROP TABLE parent", "DROP TABLE child", "DROP TABLE middle");

    assertThat(client.error("COMMIT")).contains("rows of kept");
    client.run("ROLLBACK");
    assertThat(client.query("SELECT * FROM kept")).isEqualTo("1");
  }

  @Test
  void aParentWithNoChildrenIsDroppedAllTheSame() {
    Client client =
        connect(
            SCHEMA
                + "DELETE FROM child; BEGIN; PRAGMA foreign_keys=OFF; DROP TABLE parent; COMMIT");

    assertThat(client.query("SELECT name FROM sqlite_schema")).isEqualTo("child");
  }

  @Test
  void aWriteThatWouldReturnAnInfinityToAClientThatCannotReadOneDoesNotCommit() {
    Client client = connect("CREATE TABLE t (v)");
    client.grant = Grant.newBuilder().setRefusesInfinity(true).build();

    assertThat(client.error("INSERT INTO t VALUES (1), (-1e999) RETURNING v")).contains("infinity");
    assertThat(database.commits).isEmpty();
    assertThat(client.query("INSERT INTO t VALUES (1e999) RETURNING v || ''")).isEqualTo("Inf");
    assertThat(connect().query("SELECT v FROM t")).isEqualTo("Infinity");
  }

  @Test
  void aClientThatChangesStreamsInSilenceGetsNoLastRowidBeforeItsFirstInsert() {
    connect(SCHEMA + "CREATE TABLE tags (parent)");
    Client client = connect();
    String tag = "INSERT INTO tags VALUES (last_insert_rowid())";

    assertThat(errorIfTracked(client, tag)).contains("is not known");
    assertThat(client.query("SELECT last_insert_rowid()")).isEqualTo("0");
    assertThat(
            errorIfTracked(client, "INSERT INTO parent VALUES (7) RETURNING last_insert_rowid()"))
        .isEmpty();
    assertThat(errorIfTracked(client, tag)).isEmpty();
    assertThat(client.query("SELECT * FROM tags")).isEqualTo("7");
  }

  @Test
  void itIsRefusedOnlyACallThatIsReallyMadeThen() {
    Client client = connect(SCHEMA + "CREATE TABLE tags (parent); INSERT INTO tags VALUES (5)");
    String guarded = "INSERT INTO tags SELECT last_insert_rowid() WHERE changes() = 1";
    String second = "INSERT INTO tags VALUES (6), (last_insert_rowid())";

    assertThat(errorIfTracked(connect(), guarded)).isEmpty();
    assertThat(errorIfTracked(connect(), second)).isEmpty();
    assertThat(client.query("SELECT group_concat(parent) FROM tags")).isEqualTo("5,6,2");
  }

  @Test
  void aForgottenRowidIsNotGivenAsZeroAfterAnInsertThatAddsNoRow() {
    connect(SCHEMA);
    Client client = connect("BEGIN");

    for (String insert :
        List.of(
            "INSERT INTO parent VALUES (1) ON CONFLICT DO UPDATE SET id = 1",
            "INSERT OR IGNORE INTO parent VALUES (1)")) {
      client.run(insert);
      assertThat(errorIfTracked(client, "SELECT last_insert_rowid()")).contains("is not known");
    }
    client.run("INSERT OR IGNORE INTO parent VALUES (9)");
    assertThat(errorIfTracked(client, "SELECT last_insert_rowid()")).isEmpty();

    client.session.reset();
    assertThat(errorIfTracked(client, "SELECT last_insert_rowid()")).contains("is not known");
  }

  @Test
  void aStatementThatIsRefusedItHalfwayChangesNothing() {
    connect("CREATE TABLE tags (parent); INSERT INTO tags VALUES (5), (6)");
    Client client = connect("BEGIN");

    assertThat(
            errorIfTracked(
                client, "UPDATE tags SET parent = iif(rowid = 1, 9, last_insert_rowid())"))
        .contains("is not known");
    assertThat(client.query("SELECT group_concat(parent) FROM tags")).isEqualTo("5,6");
  }

  @Test
  void noWriteSlipsIntoTheTransactionOfItsFailedScript() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");
    String twice = "INSERT INTO t VALUES (1); INSERT INTO t VALUES (1); COMMIT";

    assertThat(errorIfTracked(client, Requests.sequence("BEGIN; " + twice))).contains("UNIQUE");
    assertThat(errorIfTracked(client, "INSERT INTO t VALUES (2)")).contains("send ROLLBACK");
    client.run("ROLLBACK", "BEGIN");
    assertThat(errorIfTracked(client, Requests.sequence(twice))).contains("UNIQUE");
    client.run("COMMIT");
    assertThat(client.query("SELECT * FROM t")).isEqualTo("1");
  }

  @Test
  void norIfTheScriptHasEndedAnotherFirst() {
    Client client = connect("CREATE TABLE t (x UNIQUE); BEGIN");

    assertThat(
            errorIfTracked(
                client, Requests.sequence("ROLLBACK; BEGIN; INSERT INTO t VALUES (1), (1)")))
        .contains("UNIQUE");
    assertThat(errorIfTracked(client, "INSERT INTO t VALUES (2)")).contains("send ROLLBACK");
  }

  @Test
  void aFailedScriptWithNoSavepointFreesTheWriteLock() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");

    assertThat(
            errorIfTracked(
                client, Requests.sequence("BEGIN; INSERT INTO t VALUES (1), (1); COMMIT")))
        .contains("UNIQUE");
    assertThat(connect().start(Requests.execute("INSERT INTO t VALUES (2)")).advance()).isTrue();
    assertThat(errorIfTracked(client, "INSERT INTO t VALUES (3)")).contains("send ROLLBACK");
    assertThat(connect().query("SELECT * FROM t")).isEqualTo("2");
  }

  @Test
  void refusedStatementsDoNotKeepTheLockOfOneWithASavepoint() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");
    assertThat(
            errorIfTracked(client, Requests.sequence("SAVEPOINT a; INSERT INTO t VALUES (1), (1)")))
        .contains("UNIQUE");

    for (int i = 0; i < 3; i++) {
      nowNanos += MILLISECONDS.toNanos(limits.idleTransactionMillis()) / 2;
      assertThat(errorIfTracked(client, "SELECT 1")).contains("send ROLLBACK");
    }
    assertThat(connect().start(Requests.execute("INSERT INTO t VALUES (2)")).advance()).isTrue();
    assertThat(errorIfTracked(client, "ROLLBACK TO a")).contains("send ROLLBACK");
    client.run("ROLLBACK", "INSERT INTO t VALUES (3)");
    assertThat(connect().query("SELECT sum(x) FROM t")).isEqualTo("5");
  }

  @Test
  void itMayGoBackToASavepointOfItsFailedScript() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");

    assertThat(
            errorIfTracked(
                client,
                Requests.sequence(
                    "SAVEPOINT a; INSERT INTO t VALUES (1); INSERT INTO t VALUES (1)")))
        .contains("UNIQUE");
    assertThat(errorIfTracked(client, "ROLLBACK TO b")).contains("no such savepoint");
    assertThat(errorIfTracked(client, "RELEASE a")).contains("send ROLLBACK");
    client.run("ROLLBACK TO a", "RELEASE a", "INSERT INTO t VALUES (2)");
    assertThat(connect().query("SELECT * FROM t")).isEqualTo("2");
  }

  @Test
  void norAfterAScriptThatHasGoneBackToItAndFailedAgain() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");
    String fails = "INSERT INTO t VALUES (1), (1); COMMIT";

    assertThat(errorIfTracked(client, Requests.sequence("SAVEPOINT a; ROLLBACK TO a; " + fails)))
        .contains("UNIQUE");
    assertThat(errorIfTracked(client, Requests.sequence("ROLLBACK TO a; " + fails)))
        .contains("UNIQUE");
    assertThat(errorIfTracked(client, "INSERT INTO t VALUES (2)")).contains("send ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "SAVEPOINT a;INSERT INTO t VALUES (7);ROLLBACK TO a"})
  void noWriteSlipsIntoTheTransactionOfAFailedBatch(String opening) {
    Client client = connect("CREATE TABLE t (x UNIQUE)");
    String[] steps = (opening + ";INSERT INTO t VALUES (1), (1)").split(";", -1);

    assertThat(errorIfTracked(client, Requests.batchOf(steps))).isEmpty();

    assertThat(errorIfTracked(client, "INSERT INTO t VALUES (2)")).contains("send ROLLBACK");
    client.run("ROLLBACK", "INSERT INTO t VALUES (3)");
    assertThat(connect().query("SELECT * FROM t")).isEqualTo("3");
  }

  @Test
  void aBatchMayGoOnAfterAFailedStepOrFailInAnEarlierTransaction() {
    Client client = connect("CREATE TABLE t (x UNIQUE)");
    String insert = "INSERT INTO t VALUES (1)";

    assertThat(errorIfTracked(client, Requests.batchOf("BEGIN", "SELECT nope", insert))).isEmpty();
    assertThat(errorIfTracked(client, Requests.batchOf(insert))).isEmpty();

    client.run("COMMIT");
    assertThat(connect().query("SELECT * FROM t")).isEqualTo("1");
  }

  private static String errorIfTracked(Client client, String sql) {
    return errorIfTracked(client, Requests.execute(sql));
  }

  private static String errorIfTracked(Client client, StreamRequest request) {
    Run run =
        client.start(
            request, StreamRequest.newBuilder().setGetAutocommit(Requests.NOTHING).build());
    assertThat(run.advance()).isTrue();
    run.release();
    return run.results().getFirst().getError().getMessage();
  }
}
