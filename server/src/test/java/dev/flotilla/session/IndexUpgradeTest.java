package dev.flotilla.session;

import static dev.flotilla.session.Backing.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A database that SQLite 3.40 has written; {@code stored/sqlite-3.40.sql} says what is in it. */
class IndexUpgradeTest extends SessionFixture {
  private static final String BY_EXPRESSION =
      "SELECT count(*) FROM prices INDEXED BY by_text WHERE x || '' = (0.1 + 0.2) || ''";

  @BeforeEach
  void load() throws IOException {
    byte[] file = Resources.toByteArray(Resources.getResource("stored/sqlite-3.40.db"));
    List<byte[]> pages = new ArrayList<>();
    for (int at = 0; at < file.length; at += PAGE_BYTES) {
      pages.add(Arrays.copyOfRange(file, at, at + PAGE_BYTES));
    }
    database.load(pages);
  }

  @Test
  void indexesFindTheirRowsEvenForReaderWhoMayNotWrite() {
    database.overLimit = true;
    database.writesBlocked = true;
    Client reader = connect();
    reader.readOnly = true;

    assertThat(reader.query(BY_EXPRESSION)).isEqualTo("1");
    assertThat(reader.query("SELECT count(*) FROM \"odd ' names\" WHERE label = (0.1 + 0.2) || ''"))
        .isEqualTo("1");
    assertThat(reader.query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(reader.error("DELETE FROM prices")).startsWith("SQLITE_READONLY");
  }

  @Test
  void happensOnceAndIsNoWriteOfTheTenant() {
    assertThat(connect().query("SELECT total_changes(), count(*) FROM sqlite_schema"))
        .isEqualTo("0|8");
    connect().run("DELETE FROM \"7\"");

    assertThat(database.commits).containsExactly(Backing.UPKEEP, 1L);
  }

  @Test
  void waitsForTheWriteLock() {
    Backing other = database.newBacking();
    other.beginRead();
    other.beginWrite();
    Run run = connect().start(Requests.execute(BY_EXPRESSION));
    assertThat(run.advance()).isFalse();

    other.endWrite();
    other.endRead();

    assertThat(run.advance()).isTrue();
    assertThat(Requests.text(run.results().getFirst().getOk().getExecute().getResult()))
        .isEqualTo("1");
  }

  @Test
  void nothingRunsUntilItHasSucceeded() {
    Client client = connect();
    for (long step = REQUEST_NANOS / 30; database.commits.isEmpty(); step /= 2) {
      nanosPerClockReading = step;
      var result = client.send(Requests.execute(BY_EXPRESSION));
      if (database.commits.isEmpty()) {
        assertThat(result.getError().getMessage()).contains("out of time");
        assertThat(database.isIdle()).isTrue();
      }
    }
    nanosPerClockReading = 0;
    assertThat(client.query(BY_EXPRESSION)).isEqualTo("1");
  }
}
