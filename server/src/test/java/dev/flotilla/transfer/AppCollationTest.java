package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files whose tables name a collation that only their app has. */
class AppCollationTest {
  @TempDir Path dir;

  private final Conversions convert =
      new Conversions(() ->
          new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

  @Test
  void theDumpOfAFileThatWasImportedComesBack() throws IOException {
    String table =
        "CREATE TABLE t (id TEXT COLLATE NOCASE PRIMARY KEY, a COLLATE\"rtrim\"NOT NULL)";
    byte[] file =
        withAppCollation(
            table + "; CREATE INDEX i ON t (a COLLATE BINARY); INSERT INTO t VALUES (1, 2);");
    byte[] dump = convert.dump(convert.load(file));

    byte[] loaded = convert.load(dump);

    assertThat(new String(loaded, ISO_8859_1)).contains(table.replace("rtrim", "local"));
    assertThat(convert.dump(loaded)).isEqualTo(dump);
  }

  @Test
  void noStoredColumnIsComputedByAnother() throws IOException {
    byte[] dump =
        convert.dump(
            withAppCollation(
                "CREATE TABLE t (a COLLATE rtrim, b AS (a = 'x') STORED); INSERT INTO t VALUES ('x"
                    + " ');"));

    assertThatThrownBy(() -> convert.load(dump)).hasMessageContaining("no such collation");
  }

  private byte[] withAppCollation(String script) throws IOException {
    String file = new String(convert.load(script.getBytes(UTF_8)), ISO_8859_1);
    byte[] renamed = file.replace("rtrim", "local").getBytes(ISO_8859_1);
    return ByteBuffer.wrap(renamed).putInt(96, 3_040_001).array();
  }
}
