package dev.flotilla.sql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignSyntaxTest extends SessionFixture {
  private static final String FILL =
      "; INSERT INTO t (a, b) VALUES (1, 'x'), (2, 'x'), (3, 'y'), (4, 'y')";
  private static final String TABLE = "CREATE TABLE t (a, b); CREATE INDEX i ON t (a)" + FILL;
  private static final String ROWS = "SELECT group_concat(a || b, ' ' ORDER BY a) FROM t";

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          DELETE FROM t ORDER BY a DESC LIMIT 1 => 1x 2x 3y
          ; delete from main."T" as u where u.b = 'x' or a = 4 order by a limit 2 offset 1; => 1x 3y
          DELETE FROM t INDEXED BY i WHERE a > 1 ORDER BY a LIMIT 1, 1 -- one => 1x 2x 4y
          DELETE FROM t LIMIT 0 => 1x 2x 3y 4y
          WITH t (a) AS (SELECT 9 LIMIT 1) DELETE FROM t ORDER BY a LIMIT 1 => 2x 3y 4y
          UPDATE t SET b = ' limit ;' ORDER BY b DESC, a LIMIT 1 => 1x 2x 3 limit ; 4y
          UPDATE OR IGNORE t SET b = a IS DISTINCT FROM 2 WHERE t.a IN (SELECT a FROM t LIMIT 2) ORDER BY -a LIMIT 1 => 1x 20 3y 4y
          """)
  void aLimitedWriteChangesTheChosenRows(String write, String rows) {
    Client client = connect(TABLE);
    client.run(write);

    assertThat(client.query(ROWS)).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (a, b, PRIMARY KEY (b, a)) WITHOUT ROWID",
        "CREATE TABLE t (a, b, rowid DEFAULT 7, _rowid_ DEFAULT 7)",
        "CREATE VIRTUAL TABLE t USING fts5 (a, b)",
        "CREATE TABLE t (other); CREATE TEMP TABLE t (a, b)"
      })
  void onEveryKindOfTable(String table) {
    Client client = connect(table + FILL);

    assertThat(client.execute("DELETE FROM t ORDER BY a LIMIT 3").getAffectedRowCount())
        .isEqualTo(3);
    assertThat(client.query(ROWS)).isEqualTo("4y");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET b = ? WHERE a > ? RETURNING b || a || ? ORDER BY a LIMIT ?",
        "UPDATE t SET b = :set WHERE a > ? RETURNING b || a || @limit ORDER BY a LIMIT $n",
        "UPDATE t SET b = ?1 WHERE a > :order RETURNING b || a || ? ORDER BY a LIMIT ?4"
      })
  void itsParametersKeepTheirPlaces(String write) {
    Client client = connect(TABLE);

    for (long after = 1; after < 4; after++) {
      assertThat(client.query(write, "z", after, "!", 1L)).isEqualTo("z" + (after + 1) + "!");
    }
  }

  @Test
  void aKeyTellsRowsApartThoughItsColumnIgnoresCase() {
    Client client =
        connect(
            "CREATE TABLE t (a COLLATE NOCASE, b, PRIMARY KEY (a COLLATE BINARY)) WITHOUT ROWID;"
                + "INSERT INTO t VALUES ('a', 1), ('A', 2)");
    client.run("DELETE FROM t ORDER BY b LIMIT 1");

    assertThat(client.query(ROWS)).isEqualTo("A2");
  }

  @Test
  void itFindsTheChosenRowsWithNoScan() {
    Client client = connect(TABLE);

    assertThat(client.query("EXPLAIN QUERY PLAN DELETE FROM t WHERE a > 1 ORDER BY a LIMIT 1"))
        .contains("INTEGER PRIMARY KEY")
        .doesNotContain("SCAN");
  }

  @Test
  void aTableThatExistsMayStillBeAskedForWithRandomRowids() {
    Client client = connect(TABLE);
    String create = "CREATE %s (x) RANDOM ROWID";

    client.run(
        create.formatted("TABLE IF NOT EXISTS t"),
        create.formatted("TABLE IF NOT EXISTS main.[T]") + ", STRICT;");

    assertThat(client.error(create.formatted("TABLE IF NOT EXISTS u"))).contains("RANDOM ROWID");
    assertThat(client.error(create.formatted("TEMP TABLE IF NOT EXISTS t")))
        .contains("RANDOM ROWID");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void aScriptGoesOnAfterEach() {
    Client client =
        connect(
            TABLE
                + "; BEGIN CONCURRENT; DELETE FROM t WHERE b != '%s' ORDER BY a LIMIT 1;"
                    .formatted("é;".repeat(9000))
                + "CREATE TABLE u (id INTEGER PRIMARY KEY) STRICT; DELETE FROM t"
                + " LIMIT 1; COMMIT");

    assertThat(client.query(ROWS)).isEqualTo("3y 4y");
    assertThat(client.error("INSERT INTO u VALUES ('x')")).contains("mismatch");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          DELETE FROM t ORDER BY a => syntax error
          DELETE FROM t u LIMIT 1 => syntax error
          DELETE FROM t WHERE 1) OR (1 LIMIT 1 => syntax error
          DELETE FROM t LIMIT 1; SELECT 1 => SQL_MANY_STATEMENTS
          DELETE FROM absent LIMIT 1 => no such table: absent
          DELETE FROM v LIMIT 1 => v has neither
          UPDATE t SET a = 1 FROM v LIMIT 1 => both FROM and LIMIT
          CREATE TABLE u (a) RANDOM ROWID => u asks for RANDOM ROWID
          CREATE TABLE u (a int CHECK (a > 0)) STRICT, random rowid => u asks for RANDOM ROWID
          """)
  void whatIsNoneOfThemChangesNothing(String statement, String reason) {
    Client client = connect(TABLE + "; CREATE VIEW v AS SELECT 1");

    assertThat(client.error(statement)).contains(reason);
    assertThat(database.commits).isEmpty();
  }

  @Test
  void aConcurrentTransactionIsAPlainOne() {
    Client client = connect(TABLE);
    client.run("BEGIN CONCURRENT TRANSACTION", "DELETE FROM t", "ROLLBACK");

    assertThat(client.query(ROWS)).isEqualTo("1x 2x 3y 4y");
  }
}
