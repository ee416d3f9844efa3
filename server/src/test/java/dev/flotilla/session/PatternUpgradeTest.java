package dev.flotilla.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code stored/flotilla-0.3.0-patterns.sql} says what release 0.3.0 has left in this database. */
class PatternUpgradeTest extends SessionFixture {
  private byte[] file;

  @BeforeEach
  void load() throws IOException {
    file = Resources.toByteArray(Resources.getResource("stored/flotilla-0.3.0-patterns.db"));
    // That release's mark, which on Arm is of another version than in the file.
    ByteBuffer.wrap(file).putInt(96, Sqlite.load().versionNumber() + 500);
    database.load(file);
  }

  @Test
  void indexesAreRebuiltOnceBeforeTheFirstStatement() {
    Client client = connect();
    String sizes = "SELECT sum(size) FROM files INDEXED BY ";

    assertThat(client.query(sizes + "kept WHERE name LIKE 'keep%'")).isEqualTo("1");
    assertThat(client.query(sizes + "others WHERE name NOT LIKE 'keep%'")).isEqualTo("2");
    assertThat(client.query(sizes + "by_start WHERE (name LIKE 'k%') = 1")).isEqualTo("1");
    assertThat(client.query(sizes + "by_type WHERE is_text = 1")).isEqualTo("1");
    assertThat(connect().query("PRAGMA integrity_check(files)")).isEqualTo("ok");
    assertThat(database.commits).containsExactly(Backing.UPKEEP);
  }

  @Test
  void aStoredColumnNeverPartsFromItsIndex() {
    Client client = connect();
    // Any UPDATE computes the column again, and this one leaves its index alone.
    var _ = client.send(Requests.execute("UPDATE flagged SET note = 2"));

    assertThat(client.query("PRAGMA integrity_check(flagged)")).isEqualTo("ok");
  }

  @Test
  void rowsThatNowBreakAConstraintAreKept() {
    Client client = connect();

    assertThat(client.query("PRAGMA integrity_check(checked)")).contains("CHECK constraint failed");
    assertThat(client.query("UPDATE checked SET note = 2 RETURNING note")).isEqualTo("2");
    assertThat(client.query("SELECT count(*) FROM single WHERE folder = 1 AND name LIKE 'keep%'"))
        .isEqualTo("2");
    assertThat(client.error("INSERT INTO single VALUES ('keep.md', 1)")).contains("one_kept");
  }

  @Test
  void aDatabaseWithNoPatternInItsTablesAndIndexesIsLeftAlone() {
    database = new MemoryDatabase();
    database.load(
        new String(file, ISO_8859_1)
            .replaceAll("NOT LIKE", "  IS NOT")
            .replaceAll("LIKE|GLOB", " IS ")
            .getBytes(ISO_8859_1));

    assertThat(connect().query("SELECT count(*) FROM files")).isEqualTo("2");
    assertThat(database.commits).isEmpty();
  }
}
