package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequirementsTest {
  @TempDir Path dir;

  private final Conversions convert =
      new Conversions(() ->
          new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

  /** Each schema is imported as it is, and refused once the name is one that we lack. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          random    | CREATE TABLE u (id DEFAULT (random()), x REFERENCES gone)
          upper     | CREATE TABLE u (x CHECK (upper(x) = x))
          upper     | CREATE TABLE u (x, y AS (upper(x)))
          upper     | CREATE TABLE u (x, y AS (upper(x)) STORED)
          upper     | CREATE INDEX i ON t (upper(a))
          upper     | CREATE INDEX i ON t (a) WHERE upper(b)
          upper     | CREATE VIEW v AS SELECT upper(a) FROM t
          upper     | CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT upper(1); END
          upper     | CREATE TRIGGER g AFTER UPDATE OF b ON t WHEN upper(1) BEGIN SELECT 1; END
          upper     | CREATE TRIGGER g BEFORE DELETE ON t BEGIN SELECT upper(1); END
          upper     | CREATE VIEW v AS SELECT a FROM t; CREATE TRIGGER g INSTEAD OF UPDATE ON v BEGIN SELECT upper(1); END
          rtrim     | CREATE INDEX i ON t (a COLLATE rtrim)
          rtrim     | CREATE TABLE u (x CHECK (x > '' COLLATE rtrim))
          rtrim     | CREATE VIEW v AS SELECT a FROM t ORDER BY a COLLATE rtrim
          rtrim     | CREATE TRIGGER g AFTER DELETE ON t WHEN old.a = 'x' COLLATE rtrim BEGIN SELECT 1; END
          json_each | CREATE VIEW v AS SELECT value FROM t, json_each(a)
          rtree     | CREATE VIRTUAL TABLE r USING rtree (id, low, high)
          porter    | CREATE VIRTUAL TABLE f USING fts5 (a, content = '', tokenize = porter)
          porter    | CREATE VIRTUAL TABLE f USING fts4 (a, tokenize=porter)
          upper     | CREATE VIRTUAL TABLE f USING fts4 (a, compress=lower, uncompress=upper)
          bm25      | CREATE VIRTUAL TABLE f USING fts5 (a); INSERT INTO f (f, rank) VALUES ('rank', 'bm25(2)')
          """)
  void whatWeLackIsRefusedByName(String known, String definitions) throws IOException {
    String script = "CREATE TABLE t (a, b);\n" + definitions + ";\n";
    String unknown = "x" + known.substring(1);
    byte[] file = renamed(script, known, unknown);
    ByteBuffer.wrap(file).putInt(96, 3_040_001);
    byte[] dump = script.replace(known, unknown).getBytes(UTF_8);

    for (byte[] upload : List.of(file, dump)) {
      assertThatThrownBy(() -> convert.load(upload))
          .isInstanceOf(Failure.class)
          .hasMessageContaining(unknown);
    }
  }

  @Test
  void soIsAnAppsOwnFormOfAKnownFunction() {
    byte[] dump = "CREATE TABLE t (a DEFAULT (lower('I', 'tr')));".getBytes(UTF_8);

    assertThatThrownBy(() -> convert.load(dump)).hasMessageContaining("lower()");
  }

  @Test
  void theFunctionsThatWeAddCountAsKnown() throws IOException {
    String script =
        """
        CREATE TABLE t (v F32_BLOB(2) DEFAULT (vector32('[1,2]')));
        CREATE INDEX i ON t (libsql_vector_idx(v));
        CREATE VIEW near AS SELECT id FROM vector_top_k('i', '[1,2]', 3);
        """;

    assertThat(convert.load(script.getBytes(UTF_8))).isNotEmpty();
  }

  @Test
  void whatWasAlreadyBrokenIsImported() throws IOException {
    String script =
        """
        CREATE TABLE t (a REFERENCES gone); CREATE VIEW v AS SELECT * FROM gone;
        CREATE TRIGGER g AFTER DELETE ON t BEGIN INSERT INTO gone (a) VALUES (old.a); END;
        """;

    assertThat(convert.load(script.getBytes(UTF_8))).isNotEmpty();
  }

  @Test
  void aFileThatAFleetHasHeldComesBack() throws IOException {
    byte[] file = renamed("CREATE TABLE t (a DEFAULT (random()));", "random", "my_own");

    assertThat(new String(convert.load(file), ISO_8859_1)).contains("my_own()");
  }

  @Test
  void soDoesOneFromABackupOfRelease020() throws IOException {
    byte[] file = renamed("CREATE TABLE t (a DEFAULT (random()));", "random", "my_own");
    ByteBuffer.wrap(file).putInt(/* the writer's version */ 96, 3_054_001);

    assertThat(new String(convert.load(file), ISO_8859_1)).contains("my_own()");
  }

  private byte[] renamed(String script, String known, String unknown) throws IOException {
    String file = new String(convert.load(script.getBytes(UTF_8)), ISO_8859_1);
    return file.replace(known, unknown).getBytes(ISO_8859_1);
  }
}
