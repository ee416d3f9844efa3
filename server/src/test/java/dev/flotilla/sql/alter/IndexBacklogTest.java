package dev.flotilla.sql.alter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import dev.flotilla.sql.NeedsLongReals;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.text.Quote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Databases of release 0.2.0 whose second look does not fit in one request. */
class IndexBacklogTest extends SessionFixture {
  private static final String DEAR =
      "SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67";
  private static final String LISTS =
      "SELECT count(*) FROM sqlite_schema WHERE name = '" + IndexLists.VIEW + "'";

  private void load(String name) throws IOException {
    load(stored(name));
  }

  private void load(byte[] file) {
    database.load(ByteBuffer.wrap(file).putInt(96, Sqlite.load().versionNumber()).array());
  }

  private void failTheSecondLook() throws IOException {
    failTheSecondLook(stored("sqlite-3.40-more.db"));
  }

  private void failTheSecondLook(byte[] file) {
    load(file);
    nanosPerClockReading = REQUEST_NANOS / 150;
    connect().run("SELECT count(*) FROM item");
    nanosPerClockReading = 0;
  }

  @Test
  @NeedsLongReals
  void anIndexThatRelease020LeftStaleIsMendedHoweverLongThatTakes() throws IOException {
    failTheSecondLook();
    Client client = connect();

    assertThat(client.query(DEAR)).isEqualTo("pad");
    assertThat(client.query("SELECT rowid FROM own('3000000000000003')")).isEqualTo("1");
    assertThat(client.error("UPDATE stock SET count = 4")).contains("an older SQLite");
    assertThat(client.query(LISTS)).isEqualTo("0");
    assertThat(database.commits).containsOnly(Backing.UPKEEP);
  }

  @Test
  @NeedsLongReals
  void slowRequestsShareTheWorkAndNoneFailsOrSeesIt() throws IOException {
    load("sqlite-3.40-more.db");
    nanosPerClockReading = REQUEST_NANOS / 600;
    Client client = connect();
    client.run("INSERT INTO sums (rowid, x) VALUES (77, 'a')");

    int requests = 0;
    while (client.query(LISTS).equals("1")) {
      assertThat(++requests).isLessThan(20);
      assertThat(client.query("SELECT last_insert_rowid(), changes(), total_changes()"))
          .isEqualTo("77|1|1");
    }

    assertThat(requests).isPositive();
    assertThat(client.query(DEAR)).isEqualTo("pad");
  }

  @Test
  void nobodyWaitsForItAndNoTransactionOrSettingMeetsIt() throws IOException {
    failTheSecondLook();
    Backing other = database.newBacking();
    other.beginRead();
    other.beginWrite();
    Client inTransaction = connect();
    Client tied = connect();
    inTransaction.run("BEGIN");
    tied.run("PRAGMA case_sensitive_like = ON");
    other.endWrite();
    other.endRead();

    assertThat(tied.query(LISTS)).isEqualTo("1");
    inTransaction.run("DROP INDEX by_label", "DROP TABLE own");
    assertThat(inTransaction.query(LISTS)).isEqualTo("1");
    inTransaction.run("COMMIT");

    assertThat(connect().query(DEAR)).isEqualTo("pad");
    assertThat(tied.query(LISTS)).isEqualTo("0");
  }

  @Test
  @NeedsLongReals
  void anIndexThatNoRequestHasTimeForHoldsUpOneOnly() throws IOException {
    load("sqlite-3.40-endless.db");
    nanosPerClockReading = REQUEST_NANOS / 20_000;
    connect()
        .run(
            "CREATE VIEW \"%s\" (\"flotilla: index\") AS VALUES ('second'), ('first')"
                .formatted(IndexLists.VIEW));
    Client client = connect();

    assertThat(client.query(LISTS)).isEqualTo("1");
    assertThat(client.query(LISTS)).isEqualTo("0");
    assertThat(client.query("SELECT count(*) FROM first('7999*')")).isEqualTo("1");
  }

  @Test
  void afterAFailureItPausesAndThenGoesOn() throws IOException {
    failTheSecondLook();
    database.beforeTakingCommit =
        () -> {
          throw SqlFailure.Code.SQLITE_FULL.because("no room");
        };
    assertThat(connect().error(DEAR)).contains("Try again");
    database.beforeTakingCommit = () -> {};
    assertThat(connect().error(DEAR)).contains("Try again");

    nowNanos += REQUEST_NANOS;

    assertThat(connect().query(DEAR)).isEqualTo("pad");
  }

  @Test
  void theNextRequestGoesOnIfTheFirstOnesClientLeaves() throws IOException {
    load("sqlite-3.40-more.db");
    Client client = connect();
    Run run = client.start(Requests.execute(DEAR));
    nanosPerClockReading = REQUEST_NANOS / 150;
    onClockReading =
        () -> {
          if (nowNanos > REQUEST_NANOS / 3) {
            run.interrupt();
          }
        };
    assertThat(run.advance()).isTrue();
    run.release();
    assertThat(run.results().getFirst().getError().getMessage()).startsWith("interrupted");
    nanosPerClockReading = 0;
    onClockReading = () -> {};

    assertThat(connect().query(DEAR)).isEqualTo("pad");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AS SELECT 'a'", "(name) AS VALUES ('a')"})
  void aViewOfTheAppsIsKeptWhateverItsName(String definition) {
    connect().run("CREATE VIEW \"%s\" %s".formatted(IndexLists.VIEW, definition));
    connect().run("SELECT 1");

    assertThat(connect().query("SELECT name FROM sqlite_schema")).isEqualTo(IndexLists.VIEW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "TABLE"})
  void theListTakesAnotherNameIfTheAppHasItsOwn(String kind, @TempDir Path dir) throws Exception {
    Path path = Files.write(dir.resolve("taken.db"), stored("sqlite-3.40-more.db"));
    String name = Quote.name(Ascii.toUpperCase(IndexLists.VIEW));
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + path)) {
      connection
          .createStatement()
          .executeUpdate("CREATE %s %s AS SELECT 'a'".formatted(kind, name));
    }
    failTheSecondLook(Files.readAllBytes(path));
    Client client = connect();

    assertThat(client.query(DEAR)).isEqualTo("pad");
    assertThat(client.query("SELECT * FROM " + name)).isEqualTo("a");
    assertThat(client.query("SELECT count(*) FROM sqlite_schema WHERE name LIKE '%to rebuild%'"))
        .isEqualTo("1");
  }

  @Test
  void aViewOfTheAppsWithThatNameHarmsNothing() {
    connect("CREATE VIEW \"%s\" AS SELECT * FROM missing".formatted(IndexLists.VIEW));

    assertThat(connect().query(LISTS)).isEqualTo("1");
    assertThat(database.commits).isEmpty();
  }
}
