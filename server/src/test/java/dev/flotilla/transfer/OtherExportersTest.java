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

/** What Python and Turso's engines write. */
class OtherExportersTest {
  private static final String DECLARED =
      """
      BEGIN TRANSACTION;
      PRAGMA writable_schema=ON;
      INSERT INTO sqlite_master(type,name,tbl_name,rootpage,sql)VALUES('table','f','f',0,'CREATE VIRTUAL TABLE f using fts5(b)');
      INSERT INTO "f" VALUES('hello');
      """;
  private static final String BEHIND =
      """
      CREATE TABLE 'f_config'(k PRIMARY KEY, v) WITHOUT ROWID;
      INSERT INTO "f_config" VALUES('version',4);
      CREATE TABLE 'f_content'(id INTEGER PRIMARY KEY, c0);
      INSERT INTO "f_content" VALUES(1,'hello');
      CREATE TABLE 'f_data'(id INTEGER PRIMARY KEY, block BLOB);
      INSERT INTO "f_data" VALUES(1,X'0101');
      INSERT INTO "f_data" VALUES(10,X'000000000101010001010101');
      INSERT INTO "f_data" VALUES(137438953473,X'0000000E063068656C6C6F01020204');
      CREATE TABLE 'f_docsize'(id INTEGER PRIMARY KEY, sz BLOB);
      INSERT INTO "f_docsize" VALUES(1,X'01');
      CREATE TABLE 'f_idx'(segid, term, pgno, PRIMARY KEY(segid, term)) WITHOUT ROWID;
      INSERT INTO "f_idx" VALUES(1,X'',2);
      """;

  @TempDir Path dir;

  private final Conversions convert =
      new Conversions(() ->
          new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

  @Test
  void pythonsDumpOfAVirtualTableHasEachRowOnce() throws IOException {
    assertThat(dumpOf(load(DECLARED + BEHIND + "COMMIT;"))).containsOnlyOnce("'hello'");
  }

  @Test
  void rowsThatNoTableBehindItHasAreNotDropped() {
    assertThatThrownBy(() -> load(DECLARED + "COMMIT;")).hasMessageContaining("f");
    assertThatThrownBy(() -> load(DECLARED + BEHIND + "INSERT INTO f VALUES ('more'); COMMIT;"))
        .hasMessageContaining("no such table: f");
  }

  @Test
  void aTableWithRandomRowidsIsRefused() throws IOException {
    String rows = "; INSERT INTO t VALUES (667031944706377636, 'é');";
    String table = "CREATE TABLE t (id INTEGER PRIMARY KEY, é)";
    String inPlace =
        new String(
            load("CREATE TABLE t (id INTEGER PRIMARY KEY, x/*123456789*/)" + rows), ISO_8859_1);
    byte[] file = inPlace.replace("/*123456789*/)", ") RANDOM ROWID").getBytes(ISO_8859_1);

    assertThatThrownBy(() -> load(table + " RANDOM ROWID" + rows))
        .hasMessageContaining("t asks for RANDOM ROWID");
    assertThatThrownBy(() -> convert.load(file)).hasMessageContaining("t asks for RANDOM ROWID");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\n1,Ana\n",
        "\uFEFF\"a\";\"b\"\r\n1;2\r\n",
        "1st\t#\n1\t2",
        "release,date\n1,2",
        "a,b\r\nO'Neil,2\r\n"
      })
  void aSpreadsheetIsRefusedWithTheWayToImportIt(String rows) {
    assertThatThrownBy(() -> load(rows)).hasMessageContaining("flotilla db import --csv");
  }

  @Test
  void aScriptMayAlterAColumn() throws IOException {
    String start =
        "CREATE TABLE t (a integer, é); CREATE INDEX i ON t (a); INSERT INTO t VALUES (2, NULL);\n";
    String alter = "-- é\nALTER TABLE `t` ALTER COLUMN \"%s\" TO \"%<s\" text NOT NULL; ";
    String rest =
        """
        INSERT INTO t VALUES (3, 4);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = sql || ' /* edited */' WHERE name = 'i';
        """;

    assertThat(dumpOf(load(start + alter.formatted("a") + rest)))
        .contains("\"a\" text NOT NULL", "VALUES('2',NULL)", "VALUES('3',4)", "edited");
    assertThatThrownBy(() -> load(start + alter.formatted("é")))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("line 3", "NULL");
  }

  @Test
  void aScriptMaySearchItsOwnVectorIndex() throws IOException {
    String script =
        """
        CREATE TABLE n (id INTEGER PRIMARY KEY, e F32_BLOB(2));
        CREATE INDEX near ON n (libsql_vector_idx(e));
        INSERT INTO n SELECT value, vector32(json_array(value - 70, 1)) FROM generate_series(1, 300);
        CREATE TABLE t AS SELECT id FROM vector_top_k('near', '[0,1]', 1);
        """;

    assertThat(dumpOf(load(script))).contains("INSERT INTO \"t\" VALUES(70)");
  }

  @Test
  void aFileInMvccModeIsRefusedByThatName() throws IOException {
    byte[] file = load("CREATE TABLE t (x);");
    file[18] = (byte) 255;
    file[19] = (byte) 255;

    assertThatThrownBy(() -> convert.load(file)).hasMessageContaining("MVCC mode");
  }

  private byte[] load(String dump) throws IOException {
    return convert.load(dump.getBytes(UTF_8));
  }

  private String dumpOf(byte[] file) throws IOException {
    return new String(convert.dump(file), UTF_8);
  }
}
