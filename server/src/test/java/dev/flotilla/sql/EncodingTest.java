package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sqlite.Sqlite;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An imported database may be in UTF-16. */
class EncodingTest extends SessionFixture {
  private static final String QUERY =
      """
      SELECT replace(b, 'l', 'x') || instr(b, 'l') || trim(b, 'ho') || instr('hello', b)
        || replace(s, 'é', b) || replace(s, 'é', 'e') || hex(replace(b, '', 'x')) FROM t
      """;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16le", "UTF-16be"})
  void functionsReadABlobAsSqliteDoes(String encoding, @TempDir Path folder) throws Exception {
    Path file = folder.resolve("made.db");
    String expected;
    try (var reference = DriverManager.getConnection("jdbc:sqlite:" + file);
        var statement = reference.createStatement()) {
      statement.executeUpdate(
          "PRAGMA encoding = '%s'; CREATE TABLE t AS SELECT CAST('hello' AS BLOB) b, 'café' s"
              .formatted(encoding));
      ResultSet row = statement.executeQuery(QUERY);
      row.next();
      expected = row.getString(1);
    }
    byte[] made = Files.readAllBytes(file);
    database.load(ByteBuffer.wrap(made).putInt(96, Sqlite.load().versionNumber()).array());

    assertThat(connect().query(QUERY)).isEqualTo(expected).startsWith("hexxo3ell1cafhellocafe");
  }
}
