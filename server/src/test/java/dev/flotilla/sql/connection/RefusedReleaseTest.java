package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.resource.SqlFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that SAVEPOINT began, and whose RELEASE fails. */
class RefusedReleaseTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t (v PRIMARY KEY, pad);
      CREATE TABLE child (v REFERENCES t DEFERRABLE INITIALLY DEFERRED);
      CREATE VIRTUAL TABLE f USING fts5 (words);
      """;
  private static final String DEBIT = "INSERT INTO t VALUES ('debit', zeroblob(200000))";
  private static final String CREDIT = "INSERT INTO t VALUES ('credit', 0)";

  @ParameterizedTest
  @ValueSource(strings = {"size_limit", "storage limit", "almost full", "block_writes"})
  void limitLosesTheTransaction(String limit) {
    Client client = connect(SCHEMA);
    client.run("SAVEPOINT o", DEBIT, "SAVEPOINT i", "CREATE TABLE u (a)");
    impose(limit);
    assertThat(client.error("RELEASE o")).startsWith("BLOCKED").contains(limit);
    impose("");
    assertLostAndUnbilled(client);
  }

  @Test
  void soDoesAPageThatAFullTextIndexCannotRead() {
    connect(SCHEMA + NUMBERS.formatted(5000) + "INSERT INTO f SELECT 'w' || i FROM n");
    Client client = connect();
    client.run("SAVEPOINT o", DEBIT, "INSERT INTO f VALUES ('word')");
    database.unreadable = true;
    assertThat(client.error("RELEASE o")).startsWith("SQLITE_IOERR");
    database.unreadable = false;
    assertLostAndUnbilled(client);
  }

  @Test
  void soDoesADiskThatFillsOnceSqliteHasCommitted() {
    Client client = connect(SCHEMA);
    client.run("SAVEPOINT o", DEBIT, "CREATE TABLE u (a)");
    database.beforeTakingCommit =
        () -> {
          throw SqlFailure.Code.SQLITE_FULL.because("no room");
        };
    assertThat(client.error("RELEASE o")).startsWith("SQLITE_FULL");
    database.beforeTakingCommit = () -> {};
    assertLostAndUnbilled(client);
  }

  @Test
  void deferredViolationAndUnknownNameLeaveItOpen() {
    Client client = connect(SCHEMA);
    client.run("SAVEPOINT o", "INSERT INTO child VALUES ('credit')");
    assertThat(client.error("RELEASE o")).startsWith("SQLITE_CONSTRAINT");
    assertThat(client.error("RELEASE other")).contains("no such savepoint");
    client.run(CREDIT, "RELEASE o");
    assertThat(database.commits).containsExactly(2L);
  }

  @Test
  void soDoTheyWithOnlyTemporaryRows() {
    Client client = connect(SCHEMA.replace("CREATE TABLE", "CREATE TEMP TABLE"));
    client.run("SAVEPOINT o", "SAVEPOINT i", "RELEASE i", "INSERT INTO child VALUES ('credit')");
    assertThat(client.error("RELEASE o")).startsWith("SQLITE_CONSTRAINT");
    client.run(CREDIT, "RELEASE o");
    assertThat(client.query("SELECT v FROM child JOIN t USING (v)")).isEqualTo("credit");
  }

  private void impose(String limit) {
    database.sizeLimitBytes = limit.equals("size_limit") ? 64 << 10 : Long.MAX_VALUE;
    database.overLimit = limit.equals("storage limit");
    database.takesOnlyDeletes = limit.equals("almost full");
    database.writesBlocked = limit.equals("block_writes");
  }

  private void assertLostAndUnbilled(Client client) {
    for (String sql : new String[] {CREDIT, "ROLLBACK TO o", "RELEASE o", "COMMIT"}) {
      assertThat(client.error(sql)).startsWith("TRANSACTION_LOST");
    }
    client.run("ROLLBACK", CREDIT);
    assertThat(client.error("SELECT * FROM u")).contains("no such table");
    assertThat(connect().query("SELECT v FROM t")).isEqualTo("credit");
    assertThat(database.commits).containsExactly(1L);
  }
}
