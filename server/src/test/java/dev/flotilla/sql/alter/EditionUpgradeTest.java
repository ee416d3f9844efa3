package dev.flotilla.sql.alter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.pages.Header;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sqlite.Sqlite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void noReadWaitsForAWriterBecauseOfIt() {
    client.run(INDEX, "BEGIN", "INSERT INTO t VALUES ('yes')");
    level = 5;
    Client reader = connect();
    assertThat(reader.query("SELECT count(*) FROM t")).isEqualTo("3");
    client.run("COMMIT");
    assertThat(reader.query(COUNT)).isEqualTo("3");
  }

  @Test
  void aStreamWithSuchATemporaryIndexEnds() {
    Client other = connect("CREATE TEMP TABLE t AS SELECT 'yes' AS answer");
    client.run("CREATE TEMP TABLE t AS SELECT 'yes' AS answer", INDEX);
    level = 5;
    assertThat(client.error(COUNT)).startsWith("STREAM_EXPIRED");
    other.run(INDEX);
    assertThat(other.query(COUNT)).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({
    "fts5, docs, 2",
    "fts5, docs, 1",
    "fts5, viewed, 2",
    "fts4, docs, 2",
    "fts4, viewed, 1"
  })
  void aFullTextIndexGetsTheNewWordsOfTheRowsThatItHas(String module, String content, int rows) {
    String words = "regexp_replace(s, '\\PL', ' ')";
    client.run(
        "CREATE TABLE docs (s, words AS (%s))".formatted(content.equals("docs") ? words : "s"),
        "CREATE VIEW viewed AS SELECT rowid AS rowid, %s AS words FROM docs".formatted(words),
        "CREATE VIRTUAL TABLE search USING %s (words, content=%s)".formatted(module, content),
        "INSERT INTO docs VALUES ('ab𫠠cd'), ('ab𫠠cd')",
        "INSERT INTO search (rowid, words) SELECT rowid, words FROM %s LIMIT %s"
            .formatted(content, rows));
    level = 5;
    String count = "SELECT count(*) FROM search WHERE words MATCH ?";
    assertThat(client.query(count, "ab𫠠cd")).isEqualTo(String.valueOf(rows));
    assertThat(client.query(count, "ab")).isEqualTo("0");
  }

  @Test
  void aDatabaseWithAShortLimitOfItsOwnOpensThoughTheWorkDoesNotFit() {
    client.run(INDEX, "INSERT INTO t SELECT 'yes' FROM generate_series(1, 100000)");
    database.requestMillis = 200;
    level = 5;
    nanosPerClockReading = 400_000;

    Run run =
        new Run(client.session, client.grant, nowNanos + 200_000_000, Requests.execute("SELECT 1"));
    assertThat(run.advance()).isTrue();
    run.release();

    assertThat(run.results().getFirst().getError().getMessage()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          answer REGEXP '^[Yy]es$' => 0
          regexp('y', regexp_replace(trim(answer, 'a'), '(s)', '|')) => 0
          answer REGEXP '(?si)y' => 1
          answer REGEXP 'y' || answer => 1
          regexp_like(answer, answer) => 1
          regexp_like(regexp_substr(answer, '\\PL'), 'y') => 1
          """)
  void onlyAPatternThatMayMatchOtherwiseIsInDoubt(String condition, int commits) {
    client.run("CREATE INDEX i ON t (answer) WHERE " + condition);
    database.commits.clear();
    level = 5;
    client.run("SELECT 1");
    assertThat(database.commits).hasSize(commits);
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
