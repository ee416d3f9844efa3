package dev.flotilla.sql.alter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.PatternIndexes;
import dev.flotilla.sql.schema.UpgradeNeed;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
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

  @Test
  void onlyIndexesThatRestOnAPatternAreInDoubt() {
    database = new MemoryDatabase();
    Client client =
        connect(
            """
            CREATE TABLE t (name CHECK (name LIKE '%@%'), dislike, low AS (lower(name)),
              is_text AS ("glob"('*.txt', name)), kind AS (is_text + 1));
            CREATE INDEX by_expression ON t (lower(name)) WHERE dislike;
            CREATE INDEX by_low ON t (low);
            CREATE INDEX by_kind ON T ([KIND]);
            CREATE INDEX texts ON t (name) WHERE is_text;
            CREATE INDEX kept ON t (name) WHERE name like'keep%';
            CREATE TABLE u (name, is_text AS (name LIKE '%.txt'), UNIQUE (name, is_text));
            """);
    List<Definition> definitions =
        Definition.allOf(
            "main",
            sql ->
                client
                    .send(Requests.execute(sql))
                    .getOk()
                    .getExecute()
                    .getResult()
                    .getRowsList()
                    .stream()
                    .map(row -> row.getValues(0).getText().toStringUtf8())
                    .toList());

    assertThat(PatternIndexes.namesIn(definitions, UpgradeNeed.PATTERNS))
        .containsExactly("by_kind", "texts", "kept", "sqlite_autoindex_u_1");
  }

  @Test
  void anUpgradeThatRunsOutOfTimeListsNoSoundIndexAndForgetsNoStaleOne() {
    database = new MemoryDatabase();
    connect(
            """
            CREATE TABLE users (email CHECK (email LIKE '%@%'));
            CREATE UNIQUE INDEX by_email ON users (lower(email));
            CREATE TABLE files (name);
            CREATE INDEX kept ON files (name) WHERE name LIKE 'keep%';
            CREATE INDEX older ON files (abs(name));
            CREATE VIEW "flotilla: indexes to rebuild" ("flotilla: index") AS VALUES ('older');
            """)
        .session
        .close();
    file = currentFile();
    ByteBuffer.wrap(file).putInt(96, Sqlite.load().versionNumber() + 500);

    Set<String> lists = new HashSet<>();
    for (int readings = 10; readings < 2_000; readings += 1 + readings / 20) {
      database = new MemoryDatabase();
      database.load(file);
      Client client = connect();
      nanosPerClockReading = REQUEST_NANOS / readings;
      for (int request = 0; request < 2; request++) {
        var _ = client.send(Requests.execute("SELECT 1"));
        Pattern.compile("AS VALUES ([(', a-z_)]*'kept'[(', a-z_)]*)")
            .matcher(new String(currentFile(), ISO_8859_1))
            .results()
            .forEach(list -> lists.add(list.group(1)));
      }
      nanosPerClockReading = 0;
      client.session.close();
    }
    assertThat(lists).containsExactly("('kept'), ('older')");
  }

  private byte[] currentFile() {
    return Bytes.concat(database.pages().toArray(byte[][]::new));
  }
}
