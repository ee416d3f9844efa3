package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class KnownBugsTest extends SessionFixture {

  @Test
  @ExpectedToFail("typed.b")
  void anOlderStrictTableWithAMistypedVirtualColumnCanBeRead() throws IOException {
    assertThat(open("sqlite-3.40-odd.db").execute("SELECT * FROM typed").getRowsCount())
        .isEqualTo(2);
  }

  @Test
  @ExpectedToFail("may not be modified")
  void aContentTableCanBeWrittenWhateverItsName() {
    Client client =
        connect(
            "CREATE TABLE p_content (body); CREATE VIRTUAL TABLE p USING fts5 (body, content ="
                + " p_content)");

    assertThat(client.execute("INSERT INTO p_content VALUES ('a')").getAffectedRowCount()).isOne();
  }

  @Test
  @ExpectedToFail("rows read")
  void rowsReadHasACountInsideALargerStatement() {
    Client client = connect("CREATE TABLE t AS " + NUMBERS.formatted(1000) + "SELECT i FROM n");

    assertThat(client.execute("SELECT 1, (SELECT count(*) FROM t)").getRowsRead())
        .as("rows read")
        .isEqualTo(1000);
  }

  @Test
  @NeedsLongReals
  @ExpectedToFail("rows found")
  void anOlderIndexOfTheAppsOwnWordsFindsARealAsItIsNowSpelled() throws IOException {
    assertThat(open("sqlite-3.40-search.db").query("SELECT count(*) FROM some('3000000000000003')"))
        .as("rows found")
        .isEqualTo("2");
  }

  @Test
  @ExpectedToFail("stale rows")
  void anOlderUniqueStoredColumnHoldsWhatItsExpressionGives() throws IOException {
    assertThat(
            open("sqlite-3.40-odd.db")
                .query("SELECT count(*) FROM merged WHERE cents != round(x, 2)"))
        .as("stale rows")
        .isEqualTo("0");
  }

  @Test
  @ExpectedToFail("an older SQLite")
  void anyUpdateWorksBesideAnOlderStoredColumnThatAKeyNames() throws IOException {
    Client client = open("sqlite-3.40-named.db");

    client.run("UPDATE stock SET count = 4");

    assertThat(client.query("PRAGMA integrity_check(stock)")).isEqualTo("ok");
  }

  @Test
  @ExpectedToFail("would use the index")
  void anIndexThatRelease020LeftStaleIsMendedBeforeTheFirstStatementHoweverLongThatTakes()
      throws IOException {
    byte[] file = Resources.toByteArray(Resources.getResource("stored/sqlite-3.40-more.db"));
    database.load(ByteBuffer.wrap(file).putInt(96, Sqlite.load().versionNumber()).array());
    nanosPerClockReading = REQUEST_NANOS / 150;

    assertThat(
            connect().query("SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67"))
        .as("rows found")
        .isEqualTo("pad");
  }

  @Test
  @ExpectedToFail("an older SQLite")
  void anyUpdateWorksAfterAnOlderStoredColumnIsIndexed() throws IOException {
    Client client = open("sqlite-3.40-unindexed.db");

    client.run("CREATE INDEX by_label ON free (label)", "UPDATE free SET count = 4");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  @ExpectedToFail("an older SQLite")
  void anOlderStoredColumnThatATriggerNamesCanBeIndexedLater() throws IOException {
    Client client = open("sqlite-3.40-unindexed.db");

    client.run("CREATE INDEX by_code ON named (code)", "UPDATE named SET count = 4");

    assertThat(client.query("PRAGMA integrity_check(named)")).isEqualTo("ok");
  }

  @Test
  @ExpectedToFail("an older SQLite")
  void theInputOfAnOlderStoredColumnThatHasACopyCanBeRetyped() throws IOException {
    Client client = open("sqlite-3.40-drifting.db");

    client.run("ALTER TABLE followed ALTER COLUMN price TO price real");

    client.run("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
  }

  @Test
  @ExpectedToFail("x = json(x)")
  void anyUpdateWorksBesideAStoredColumnThatEmbedsWrittenJson() throws IOException {
    Client client = open("sqlite-3.40-json.db");

    client.run("UPDATE indexed SET n = 2");

    assertThat(client.query("PRAGMA integrity_check(indexed)")).isEqualTo("ok");
  }

  @Test
  @ExpectedToFail("foreign key mismatch")
  void aRowCanBeDeletedThoughItsTablesParentKeyIsSetAside() throws IOException {
    Client client = open("sqlite-3.40-parent.db");

    assertThat(client.execute("DELETE FROM item WHERE id = 3").getAffectedRowCount()).isOne();
  }
}
