package dev.flotilla.sql.alter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.NeedsLongReals;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.resource.SqlFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet reaches level 6 with full-text indexes that no upgrade can mend. */
class DoubtfulWordsTest extends SessionFixture {
  /** The first edition takes its middle letter for no letter. */
  private static final String WORD = "ab𫠠cd";

  private static final String TABLES =
      "CREATE TABLE t (body); CREATE VIRTUAL TABLE search USING fts5 (words, content='');";
  private static final String TRIGGERS =
      """
      CREATE TRIGGER added AFTER INSERT ON t BEGIN
        INSERT INTO search (rowid, words) VALUES (new.rowid, regexp_replace(new.body, '\\PL', ' '));
      END;
      CREATE TRIGGER deleted AFTER DELETE ON t BEGIN
        INSERT INTO search (search, rowid, words)
        VALUES ('delete', old.rowid, regexp_replace(old.body, '\\PL', ' '));
      END;
      """;
  private static final String ADD = "INSERT INTO t VALUES ('%s')".formatted(WORD);
  private static final String FIND = "SELECT count(*) FROM search WHERE search MATCH 'ab'";
  private static final String REFUSAL = "fill it again";
  private static final String LISTS = "SELECT count(*) FROM sqlite_schema WHERE name LIKE 'flot%'";

  private int level = 4;

  @BeforeEach
  void keepToTheLevel() {
    connect();
    sessions.keepingTo(() -> level);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTriggersOldWordsAreNotSearchedUntilTheIndexIsFilledAgain(boolean wasWrittenAtLevel5) {
    Client client = connect(TABLES + TRIGGERS + ADD + ";" + ADD);
    if (wasWrittenAtLevel5) {
      level = 5;
      client.run("CREATE TABLE later (x)");
    }
    level = 6;
    client.run("DELETE FROM t WHERE rowid = 1");
    assertThat(client.error(FIND)).contains(REFUSAL);

    client.run(
        "BEGIN",
        "INSERT INTO search (search) VALUES ('delete-all')",
        "INSERT INTO search (rowid, words) SELECT rowid, regexp_replace(body, '\\PL', ' ') FROM t",
        "COMMIT");
    assertThat(connect().query(FIND)).isEqualTo("0");
    assertThat(connect().query("SELECT rowid FROM search(?)", WORD)).isEqualTo("2");
    assertThat(client.query(LISTS)).isEqualTo("0");
  }

  @Test
  void belowLevel6NothingIsCommittedForIt() {
    connect(TABLES + TRIGGERS + ADD);
    level = 5;
    database.commits.clear();
    assertThat(connect().query(FIND)).isEqualTo("1");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void anOwnerWhoKeepsTheWordsIsNotAskedAgain() {
    Client client = connect(TABLES + TRIGGERS + ADD);
    level = 6;
    database.commits.clear();
    client.run("DROP VIEW \"flotilla: indexes to rebuild by hand\"");
    assertThat(connect().query(FIND)).isEqualTo("1");
    assertThat(database.commits).containsExactly(Backing.UPKEEP, 0L);
  }

  @Test
  void anIndexThatIsMadeAtLevel6IsNotInDoubt() {
    level = 5;
    connect(TABLES);
    level = 6;
    connect(TRIGGERS + ADD);
    assertThat(connect().query("SELECT rowid FROM search(?)", WORD)).isEqualTo("1");
  }

  @Test
  void aTransactionThatOutlastsTheFinalizeDoesNotHideIt() {
    Client writer = connect(TABLES + TRIGGERS + "BEGIN");
    writer.run(ADD);
    level = 6;
    Run search = connect().start(Requests.execute(FIND));
    assertThat(search.advance()).isFalse();
    writer.run("COMMIT");
    assertThat(search.advance()).isTrue();
    search.release();
    assertThat(search.results().getFirst().getError().getMessage()).contains(REFUSAL);
  }

  @Test
  void itFollowsTheUpgradeOfOtherIndexesInTheSameRequest() {
    connect(TABLES + TRIGGERS + ADD + "; CREATE INDEX i ON t (body) WHERE body REGEXP '^\\pL+$'");
    level = 6;
    Client client = connect();
    assertThat(client.error(FIND)).contains(REFUSAL);
    assertThat(client.query("PRAGMA integrity_check(t)")).isEqualTo("ok");
  }

  @Test
  void itIsRefusedThoughTheListCannotBeCommitted() {
    connect(TABLES + TRIGGERS + ADD);
    level = 6;
    database.beforeTakingCommit =
        () -> {
          throw SqlFailure.Code.SQLITE_FULL.because("the disk is full");
        };
    assertThat(connect().error(FIND)).contains(REFUSAL);
    database.beforeTakingCommit = () -> {};
    assertThat(connect().error(FIND)).contains(REFUSAL);
    assertThat(connect().query(LISTS)).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          fts5 (words, content='') => search VALUES (new.letters) => 1
          fts5 (words, content='') => entry VALUES (regexp_substr(new.body, 'a|b')) => 1
          fts4 (words, content='') => search (docid, words) VALUES (1, new.letters) => 1
          fts5 (words, content=plain) => search VALUES (regexp_substr(new.body, 'a|b')) => 1
          fts5 (words) => search VALUES (regexp_substr(new.body, 'a|b')) => 0
          fts5 (letters, content=t) => search VALUES (new.letters) => 0
          fts5 (words, content='') => plain VALUES (regexp_substr(new.body, 'a|b')) => 0
          """)
  void onlyWordsThatARegularExpressionHasMadeAndThatAreKeptNowhereAreInDoubt(
      String module, String insert, String lists) {
    connect(
        """
        CREATE TABLE t (body, letters AS (regexp_replace(body, '\\PL', ' ')));
        CREATE TABLE plain (words);
        CREATE VIRTUAL TABLE search USING %s;
        CREATE VIEW entry AS SELECT 1 AS words;
        CREATE TRIGGER enters INSTEAD OF INSERT ON entry BEGIN INSERT INTO search VALUES (new.words); END;
        CREATE TRIGGER added AFTER INSERT ON t BEGIN INSERT INTO %s; END
        """
            .formatted(module, insert));
    level = 6;
    assertThat(connect().query(LISTS)).isEqualTo(lists);
  }

  @NeedsLongReals
  @ParameterizedTest
  @CsvSource({
    "matchinfo=fts3, 0.1 + 0.7, '0.8', 1",
    "languageid=lang, 0.1 + 0.7, '0.8', 1",
    "matchinfo=fts3, 0.1 + 0.7, '0.79999999999999993', 0",
    "matchinfo=fts3, 0.5, own, 0"
  })
  void anFts4IndexThatHidesItsRowsIsInDoubtIfItDisagreesWithALongReal(
      String option, String price, String words, String lists) {
    level = 5;
    connect(
        """
        CREATE TABLE t (price, lang); INSERT INTO t VALUES (%s, 0);
        CREATE VIRTUAL TABLE search USING fts4 (price, content=t, %s);
        INSERT INTO search (docid, price) VALUES (1, '%s')
        """
            .formatted(price, option, words));
    level = 6;
    Client client = connect();
    assertThat(client.query(LISTS)).isEqualTo(lists);

    client.run(
        "DROP TABLE search",
        "CREATE VIRTUAL TABLE search USING fts4 (price, content=t, %s)".formatted(option),
        "INSERT INTO search (docid, price) SELECT rowid, price FROM t");
    assertThat(client.query("SELECT docid FROM search WHERE search MATCH '0'")).isEqualTo("1");
  }
}
