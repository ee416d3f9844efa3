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
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dumps that have a CR. */
class LineEndsTest {
  @TempDir Path dir;

  private final Conversions convert =
      new Conversions(() ->
          new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (a);\r-- rows\rINSERT INTO t VALUES (1);\n",
        "CREATE TABLE t (a);\r-- rows\rINSERT INTO t VALUES (1);\r\n",
        "CREATE TABLE t (a);\rINSERT INTO t VALUES ('a\nb');\r-- more\rINSERT INTO t VALUES (1);\r",
        "CREATE TABLE t (a);\n-- rows\r-- of t\r\rINSERT INTO t VALUES (1);\r",
        "CREATE TABLE t (a);\nINSERT INTO t VALUES (1) -- first\r, (2)\n;",
        "CREATE TABLE t (a, -- first\rb,\nc);\r",
        "CREATE TABLE t (a);\nCREATE VIEW v AS SELECT 1 -- one\r;\rINSERT INTO t VALUES (1);\r"
      })
  void aCommentThatWouldSwallowLinesIsRefused(String dump) {
    assertThatThrownBy(() -> loadAndDump(dump))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("mixes line ends");
  }

  @Test
  void aReturnThatHidesNothingIsKept() throws IOException {
    String dump =
        loadAndDump(
            """
            -- twice converted\r\r
            -- one\r-- two
            CREATE TABLE t ("--\ra", [--\rb] /* --\rc */ -- of\rold
            );\rINSERT INTO t VALUES (hex('--\rd'), 'it''s --\re');
            """);

    assertThat(dump).contains("2D2D0D64", "-- of\rold");
    assertThat(loadAndDump(dump)).isEqualTo(dump);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (a -- x;_b\n, c);",
        "CREATE TABLE t (a); CREATE INDEX i ON t (a) -- x;_b\n;",
        "CREATE TABLE t (a); CREATE TRIGGER r INSERT ON t BEGIN -- x;_b\n SELECT 1; END;"
      })
  void aDumpComesBackWhateverACommentInItsSchemaHolds(String schema) throws IOException {
    String file = new String(convert.load(schema.getBytes(UTF_8)), ISO_8859_1);
    byte[] dump = convert.dump(file.replace("x;_b", "x;\rb").getBytes(ISO_8859_1));

    assertThat(new String(dump, UTF_8)).contains("x;\rb");
    assertThat(convert.dump(convert.load(dump))).isEqualTo(dump);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "\r"})
  void aLineEndInAValueIsNeverGuessedAt(String end) throws IOException {
    byte[] dump =
        "-- it's\n/*/ it's\n*/ CREATE TABLE t AS SELECT\nCAST('a\nb' AS BLOB) AS [it's];\n"
            .replace("\n", end)
            .getBytes(UTF_8);

    assertThatThrownBy(() -> convert.load(dump))
        .hasMessageContainingAll("line 4", "quoted_line_ends");
    assertThat(convert.dump(convert.load(dump, QuotedLineEnds.LF)))
        .asString(UTF_8)
        .contains("X'610a62'");
    assertThat(convert.dump(convert.load(dump, QuotedLineEnds.KEEP)))
        .asString(UTF_8)
        .contains(end.length() == 1 ? "X'610d62'" : "X'610d0a62'");
  }

  private String loadAndDump(String dump) throws IOException {
    return new String(convert.dump(convert.load(dump.getBytes(UTF_8))), UTF_8);
  }
}
