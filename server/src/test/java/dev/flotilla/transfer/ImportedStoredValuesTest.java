package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.flotilla.limits.FairPool;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import keeps stored values that this SQLite would not compute, so writes must heed them. */
class ImportedStoredValuesTest extends SessionFixture {
  private final Conversions convert =
      new Conversions(
          () -> new TransferSpace(Sqlite.load(), limits, () -> 0, tempDir, new FairPool(1L << 30)));

  @ParameterizedTest
  @ValueSource(strings = {"a file", "its dump", "the dump of its import"})
  void olderValuesAreProtectedWhereSomethingReliesOnThem(String upload) throws IOException {
    Client client = importAs(upload, stored("sqlite-3.40-drifting.db"));

    for (String table : List.of("checked", "child", "missed")) {
      assertThat(client.error("UPDATE " + table + " SET note = 1")).contains("an older SQLite");
    }
    client.run("UPDATE followed SET note = 1", "UPDATE beside SET note = 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a file", "its dump"})
  void soIsWrittenJson(String upload) throws IOException {
    Client client = importAs(upload, stored("sqlite-3.40-json.db"));

    assertThat(client.error("UPDATE indexed SET n = 2")).contains("x = json(x)");
    client.run("UPDATE beside SET n = 2");
  }

  @Test
  void whatTheAppsOwnFunctionStoredIsNeverReplaced() throws IOException {
    String script =
        """
        CREATE TABLE users (email, digest AS (upper (email)) STORED);
        CREATE INDEX by_digest ON users (digest);
        INSERT INTO users VALUES ('ann');
        """;
    String made = new String(convert.load(script.getBytes(ISO_8859_1)), ISO_8859_1);
    ByteBuffer file = ByteBuffer.wrap(made.replace("upper (", "SHA256(").getBytes(ISO_8859_1));

    assertThatThrownBy(() -> convert.load(file.putInt(96, 3_045_001).array()))
        .hasMessageContainingAll("users", "sha256()");

    // What release 0.4.0 has held must come back.
    file.putInt(96, Sqlite.load().versionNumber() + 600);
    assertThat(
            importAs("a file", file.array()).query("SELECT email FROM users WHERE digest = 'ANN'"))
        .isEqualTo("ann");
  }

  @Test
  void aFileOfRelease040KeepsTheValuesThatNoRegularExpressionComputed() throws IOException {
    open("sqlite-3.40-unindexed.db").run("CREATE INDEX by_label ON free (label)");
    ByteBuffer file = ByteBuffer.wrap(Bytes.concat(database.pages().toArray(byte[][]::new)));
    file.putInt(96, Sqlite.load().versionNumber() + 600);

    assertThat(importAs("a file", file.array()).query("SELECT label FROM free")).isEqualTo("3.3");
  }

  @ParameterizedTest
  @CsvSource({"a file, 800, 0", "a file, 700, 1", "a file, 600, 1", "its dump, 800, 1"})
  void aTriggersWordsAreInDoubtUnlessTheFileSaysThatTheyWereChecked(
      String upload, int mark, String lists) throws IOException {
    connect(
        """
        CREATE TABLE t (body); CREATE VIRTUAL TABLE search USING fts5 (words, content='');
        CREATE TRIGGER added AFTER INSERT ON t
        BEGIN INSERT INTO search VALUES (regexp_substr(new.body, 'a|b')); END
        """);
    ByteBuffer file = ByteBuffer.wrap(Bytes.concat(database.pages().toArray(byte[][]::new)));
    file.putInt(96, Sqlite.load().versionNumber() + mark);

    assertThat(
            importAs(upload, file.array())
                .query("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'flotilla%'"))
        .isEqualTo(lists);
  }

  private Client importAs(String upload, byte[] file) throws IOException {
    database.load(
        convert.load(
            switch (upload) {
              case "a file" -> file;
              case "its dump" -> convert.dump(file);
              default -> convert.dump(convert.load(file));
            }));
    return connect();
  }
}
