package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.move.StreamState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedCommitTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t (v PRIMARY KEY, pad);
      CREATE TABLE deferred (v REFERENCES t DEFERRABLE INITIALLY DEFERRED);
      CREATE TABLE parent (id PRIMARY KEY); INSERT INTO parent VALUES (1);
      CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1);
      """;
  private static final String LARGE = "INSERT INTO t VALUES ('lost', zeroblob(200000))";
  private static final String SMALL = "INSERT INTO t VALUES ('kept', 0)";

  @ParameterizedTest
  @CsvSource({
    "size, execute",
    "size, script",
    "size, batch",
    "block, execute",
    "disk, execute",
    "drop, execute",
    "lost earlier, execute",
    "lost earlier, script",
    "lost earlier, batch"
  })
  void itEndsItsTransactionAndStillTakesOneRollback(String cause, String way) {
    Client client = connect(SCHEMA);
    failCommit(client, cause, way);
    StreamState packed = requireNonNull(client.session.pack());
    client.run(SMALL);
    assertThat(connect().query("SELECT v FROM t")).isEqualTo("kept");
    assertThat(client.error("SELECT * FROM u")).contains("no such table");
    assertThat(database.commits).containsExactly(1L);
    assertThat(client.error("ROLLBACK")).contains("no transaction is active");

    Client resumed = connect();
    resumed.session.unpack(packed);
    assertThat(resumed.error("COMMIT")).contains("no transaction is active");
    resumed.run("ROLLBACK");
    assertThat(resumed.error("ROLLBACK")).contains("no transaction is active");
  }

  @Test
  void noOtherStreamInheritsThatRollback() {
    Client client = connect(SCHEMA);
    failCommit(client, "size", "execute");
    client.session.reset();

    assertThat(connect().error("ROLLBACK")).contains("no transaction is active");
  }

  @Test
  void nothingBeforeTheCommitEndsALostTransaction() {
    Client client = connect(SCHEMA);
    client.run("BEGIN", "DROP TABLE parent");
    client.error("SELECT * FROM child");

    for (String sql : new String[] {SMALL, "EXPLAIN COMMIT", "COMMIT; " + SMALL, "COMIT", SMALL}) {
      client.error(sql);
    }
    client.error(Requests.sequence(SMALL + "; COMMIT"));
    assertThat(client.error(SMALL)).startsWith("TRANSACTION_LOST");
  }

  @Test
  void aDeferredKeyCanStillBeMendedAfterOtherErrors() {
    Client client = connect(SCHEMA);
    client.run("BEGIN", "INSERT INTO deferred VALUES ('kept')", "EXPLAIN COMMIT");
    client.error("not SQL");
    assertThat(client.error("COMMIT")).startsWith("SQLITE_CONSTRAINT");
    client.error("not SQL");
    client.run(SMALL, "COMMIT");

    assertThat(connect().query("SELECT v FROM deferred JOIN t USING (v)")).isEqualTo("kept");
  }

  private void failCommit(Client client, String cause, String way) {
    client.run("BEGIN", LARGE, "CREATE TABLE u (a)");
    switch (cause) {
      case "size" -> database.sizeLimitBytes = 64 << 10;
      case "block" -> database.writesBlocked = true;
      case "disk" ->
          database.beforeTakingCommit =
              () -> {
                throw SqlFailure.Code.SQLITE_FULL.because("no room");
              };
      case "drop" -> client.run("DROP TABLE parent");
      default -> {
        client.run("DROP TABLE parent");
        client.error("SELECT * FROM child");
      }
    }
    StreamResult result =
        client.send(
            switch (way) {
              case "script" -> Requests.sequence("END; " + SMALL);
              case "batch" -> Requests.batchOf("COMMIT");
              default -> Requests.execute("COMMIT;");
            });
    assertThat(result.hasError() || result.getOk().getBatch().getResult().containsStepErrors(0))
        .isTrue();
    database.sizeLimitBytes = Long.MAX_VALUE;
    database.writesBlocked = false;
    database.beforeTakingCommit = () -> {};
  }
}
