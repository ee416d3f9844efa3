package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.pages.Header;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sqlite.Sqlite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fleet is finalized while its databases have indexes on what release 0.4.0 matched wrongly. */
class EditionUpgradeTest extends SessionFixture {
  private static final String AGREES = "answer REGEXP '^(Y|[Yy]es)$'";
  private static final String INDEX = "CREATE INDEX agreed ON t (answer) WHERE " + AGREES;
  private static final String COUNT = "SELECT count(*) FROM t INDEXED BY agreed WHERE " + AGREES;

  private int level = 4;
  private Client client;

  @BeforeEach
  void fill() {
    client = connect();
    sessions.keepingTo(() -> level);
    client.run("CREATE TABLE t (answer)", "INSERT INTO t VALUES ('Y'), ('yes'), ('no')");
  }

  @Test
  void untilThenADatabaseStaysAsTheOlderReleaseWritesIt() {
    client.run(INDEX);
    assertThat(connect().query(COUNT)).isEqualTo("1");
    assertThat(Header.writerVersion(database.pages().getFirst()))
        .isEqualTo(Sqlite.load().versionNumber() + 600);
  }

  @Test
  void theNextRequestRebuildsTheIndexesOnce() {
    client.run(
        INDEX,
        "CREATE TABLE u (answer, agrees AS (%s) STORED)".formatted(AGREES),
        "CREATE INDEX by_stored ON u (agrees)",
        "INSERT INTO u SELECT answer FROM t");
    database.commits.clear();
    level = 5;
    assertThat(client.query(COUNT)).isEqualTo("2");
    assertThat(connect().query("SELECT count(*) FROM u WHERE agrees = 1")).isEqualTo("2");
    assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(database.commits).containsExactly(Backing.UPKEEP);
  }

  @Test
  void anOpenTransactionEndsAsItBegan() {
    client.run(INDEX, "BEGIN", "INSERT INTO t VALUES ('yes')");
    level = 5;
    client.run("DELETE FROM t WHERE rowid = 2", "INSERT INTO t VALUES ('yes')");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
    client.run("COMMIT");
    assertThat(client.query(COUNT)).isEqualTo("3");
  }

  @Test
  void anIndexThatIsCommittedJustAfterwardIsRebuiltToo() {
    client.run("BEGIN", INDEX);
    level = 5;
    Run waiting = connect().start(Requests.execute("INSERT INTO t VALUES ('yes')"));
    assertThat(waiting.advance()).isFalse();
    client.run("COMMIT");
    assertThat(waiting.advance()).isTrue();
    waiting.release();
    assertThat(connect().query(COUNT)).isEqualTo("3");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void aCheckAloneNeedsNoCommit() {
    client.run("CREATE TABLE u (answer CHECK (%s))".formatted(AGREES));
    database.commits.clear();
    level = 5;
    client.run("INSERT INTO u VALUES ('yes')");
    assertThat(database.commits).containsExactly(1L);
  }
}
