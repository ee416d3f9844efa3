package dev.flotilla.sql.alter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.IndexLists;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Databases that are open though some of their indexes could not be brought up to date. */
class StaleIndexesTest extends SessionFixture {
  private static final String LISTS = "SELECT name FROM sqlite_schema WHERE name GLOB 'flotilla:*'";
  private static final String FIND = "SELECT id FROM t WHERE abs(x) = 5";

  private Client withIndexLeftToItsOwner() {
    connect(
        """
        CREATE TABLE t (id INTEGER PRIMARY KEY, x, note);
        CREATE INDEX by_size ON t (abs(x));
        CREATE INDEX fives ON t (id) WHERE x = 5;
        CREATE TABLE event (x);
        CREATE TRIGGER added AFTER INSERT ON event BEGIN %s; END;
        INSERT INTO t VALUES (1, 5, '');
        CREATE VIEW "%s by hand" ("flotilla: index") AS VALUES ('by_size'), ('fives');
        """
            .formatted(FIND, IndexLists.VIEW));
    return connect();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        FIND,
        "INSERT INTO event VALUES (1)",
        "INSERT INTO t (x) VALUES (6)",
        "DELETE FROM t WHERE abs(x) = 5",
        "CREATE TABLE copy AS " + FIND
      })
  void aStatementThatUsesOneIsRefusedAndItsTransactionGoesOn(String sql) {
    Client client = withIndexLeftToItsOwner();

    assertThat(client.error(Requests.sequence(sql))).contains("Run REINDEX \"by_size\"");
    client.run("VACUUM", "BEGIN", "CREATE TABLE other (x)", "UPDATE t SET note = 'a'");
    assertThat(client.error(sql)).contains("DROP INDEX \"by_size\"");
    // As in SQLite, a write of rows that fails has changed none.
    assertThat(client.query("SELECT changes()"))
        .isEqualTo(sql.matches("(INSERT|DELETE) .*") ? "0" : "1");
    client.run("COMMIT");

    assertThat(client.query("SELECT note FROM t")).isEqualTo("a");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void soIsOneWhoseArgumentBringsTheIndexIntoItsPlan() {
    Client client = withIndexLeftToItsOwner();
    String query = "SELECT id FROM t WHERE x = ?";

    assertThat(client.query(query, 4)).isEmpty();
    assertThat(client.error(query, 5)).contains("index fives");
    assertThat(client.query(query, 4)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REINDEX",
        "REINDEX t",
        "REINDEX BY_SIZE; DROP INDEX fives",
        "BEGIN; DROP INDEX by_size; CREATE INDEX by_size ON t (abs(x)); REINDEX fives; COMMIT",
        "DROP INDEX by_size; DROP INDEX fives"
      })
  void itLeavesTheListOnceItIsRebuiltOrDropped(String remedy) {
    withIndexLeftToItsOwner();

    assertThat(connect(remedy + ";" + FIND).query(FIND)).isEqualTo("1");
    assertThat(connect().query(LISTS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"fts4", "fts5"})
  void aListedFullTextIndexIsNotSearchedUnderAnyNameUntilItIsRebuilt(String module) {
    connect(
        """
        CREATE VIRTUAL TABLE old USING %s (body);
        INSERT INTO old VALUES ('boats');
        CREATE VIEW "%s by hand" ("flotilla: index") AS VALUES ('old');
        """
            .formatted(module, IndexLists.VIEW));
    Client client = connect();
    String search = "SELECT rowid FROM Notes WHERE body MATCH 'boats'";
    client.run("SELECT * FROM json_each('[1]')", "ALTER TABLE old RENAME TO Notes");

    String refusal = client.error(search);
    client.run(refusal.substring(refusal.indexOf("INSERT"), refusal.indexOf(". But if")));

    assertThat(client.query(search)).isEqualTo("1");
    assertThat(client.query(LISTS)).isEmpty();
  }

  @Test
  void aPatternThatSearchesOneIsRefusedToo() {
    connect(
        """
        CREATE TABLE t (x, label TEXT AS (x || ''));
        CREATE INDEX by_label ON t (label);
        CREATE VIEW "%s by hand" ("flotilla: index") AS VALUES ('by_label');
        """
            .formatted(IndexLists.VIEW));

    assertThat(connect().error("SELECT x FROM t WHERE label GLOB ?", "a*")).contains("by_label");
  }

  @Test
  void aRebuildThatIsUndoneLeavesItListed() {
    Client client = withIndexLeftToItsOwner();

    client.run("BEGIN", "REINDEX", FIND, "ROLLBACK");

    assertThat(client.error(FIND)).contains("index by_size");
  }

  @Test
  void aRebuildWaitsForTheLock() {
    Client client = withIndexLeftToItsOwner();
    Client other = connect("BEGIN; UPDATE t SET note = 'a'");
    Run run = client.start(Requests.sequence("BEGIN; REINDEX; COMMIT"));

    assertThat(run.advance()).isFalse();
    other.run("COMMIT");
    assertThat(run.advance()).isTrue();
    run.release();

    assertThat(run.results().getFirst().getError().getMessage()).isEmpty();
    assertThat(other.query(FIND)).isEqualTo("1");
  }

  @Test
  void aDatabaseOpensThoughAnOlderUniqueVirtualColumnNoLongerHolds() throws IOException {
    Client client = open("sqlite-3.40-constraint.db");

    assertThat(client.query("SELECT price FROM item")).isEqualTo("2.67,2.675");
    client.run("ALTER TABLE item RENAME TO earlier");
    assertThat(client.error("SELECT * FROM earlier WHERE cents = 2.67")).contains("NOT INDEXED");
    client.run(
        "CREATE TABLE item (price REAL, cents AS (round(price, 2)) UNIQUE)",
        "INSERT OR IGNORE INTO item SELECT price FROM earlier NOT INDEXED",
        "DROP TABLE earlier");

    assertThat(client.query("SELECT price FROM item WHERE cents = 2.67")).isEqualTo("2.67");
    assertThat(connect().query(LISTS)).isEmpty();
  }

  @Test
  void noneIsUsedEvenIfTheListCannotBeCommitted() throws IOException {
    limitTransactionsTo(1);
    Client client = open("sqlite-3.40-more.db");

    for (String sql : List.of("SELECT 1", "BEGIN", "SELECT count(*) FROM item", "COMMIT")) {
      client.run(sql);
      assertThat(client.error("SELECT name FROM item WHERE round(price, 2) > 2.67"))
          .contains("index dear");
    }
    assertThat(database.commits).isEmpty();
  }

  @Test
  void aWriteThatIsCommittedMeanwhileLeavesTheUpgradeDue() throws IOException {
    database.beforeTakingCommit =
        () -> {
          throw SqlFailure.Code.SQLITE_FULL.because("no room");
        };
    Client client = open("sqlite-3.40-more.db");
    client.run("BEGIN", "DROP INDEX by_label");
    database.beforeTakingCommit = () -> {};

    client.run("COMMIT");
    database.sleep();

    for (Client each : List.of(connect(), client)) {
      assertThat(each.query("SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67"))
          .isEqualTo("pad");
    }
  }

  @Test
  void indexesThatDoNotFitInOneTransactionAreRebuiltOneByOne() throws IOException {
    limitTransactionsTo(12_288);

    assertThat(open("sqlite-3.40.db").query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(connect().query(LISTS)).isEmpty();
  }
}
