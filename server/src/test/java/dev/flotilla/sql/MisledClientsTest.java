package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.hrana.StreamRequest;
import org.junit.jupiter.api.Test;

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

    assertThat(client.error("DROP TABLE IF EXISTS `parent`")).contains("before the BEGIN");
    assertThat(client.error("COMMIT")).startsWith("TRANSACTION_LOST");
    client.run("ROLLBACK");
    assertThat(client.query("SELECT * FROM child")).isEqualTo("1");

    client.run("BEGIN", "DROP TABLE parent", "COMMIT");
    assertThat(client.query("SELECT * FROM child")).isEmpty();
  }

  @Test
  void norAfterASecondOneThatTurnsThemOnAgain() {
    Client client = connect(SCHEMA + "INSERT INTO child VALUES (1)");
    client.run("BEGIN", "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON");

    assertThat(client.error("DROP TABLE parent")).contains("before the BEGIN");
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
