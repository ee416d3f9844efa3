package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.hrana.StmtResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatternsTest extends SessionFixture {
  private static final String ADD_BLOB = "INSERT INTO t VALUES (1, CAST('keep.bin' AS BLOB))";

  private Client withThousandNames(String definitions) {
    connect(
        definitions
            + ";"
            + NUMBERS.formatted(1000)
            + "INSERT INTO t SELECT 1, 'other ' || i FROM n UNION ALL VALUES (1, 'keep.txt')");
    return connect();
  }

  @Test
  void aBlobIsReadAsTextAndStaysABlob() {
    Client client = connect("CREATE TABLE t (g, name CHECK (name GLOB '*.*'));" + ADD_BLOB);
    client.run("DELETE FROM t WHERE name NOT LIKE 'KEEP%'");
    assertThat(client.query("SELECT typeof(name) FROM t")).isEqualTo("blob");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          (g, name TEXT COLLATE NOCASE UNIQUE)                           | name LIKE           | keep%
          (g, name UNIQUE)                                               | name GLOB           | keep*
          (g, name PRIMARY KEY DESC) WITHOUT ROWID                       | name GLOB           | keep*
          (g, name, UNIQUE (g, name COLLATE NOCASE))                     | g = 1 AND name LIKE | keep%
          (g, name); CREATE INDEX i ON t (g, -g DESC, name)              | g = 1 AND -g = -1 AND name GLOB | keep*
          (g, name); CREATE INDEX i ON t (name) WHERE g = 1              | g = 1 AND name GLOB | keep*
          (g, name); CREATE INDEX i ON t (substr(name, 1, 6) /**/ DESC)  | substr(name, 1, 6) GLOB | keep*
          """)
  void anIndexServesAPatternWheneverItHasNoBlob(String table, String test, String pattern) {
    Client client = withThousandNames("CREATE TABLE t " + table);
    String count = "SELECT count(*) FROM t WHERE " + test;
    for (int round = 0; round < 2; round++) {
      assertFindsOneByIndex(client.execute(count + " ?", pattern));
      assertFindsOneByIndex(client.execute(count + " '" + pattern + "'"));
      client.run(ADD_BLOB);
      assertThat(client.query(count + " ?", pattern)).isEqualTo("2");
      assertThat(client.query(count + " '" + pattern + "'")).isEqualTo("2");
      client.run("DELETE FROM t WHERE typeof(name) = 'blob'");
    }
    assertThat(client.session.pack()).as("the stream holds nothing").isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "u LEFT JOIN t, 2",
    "t RIGHT JOIN u, 2",
    "u RIGHT JOIN t, 1001",
    "u FULL JOIN t, 1002"
  })
  void anOuterJoinOnAPatternKeepsItsUnmatchedRows(String join, String rows) {
    Client client =
        withThousandNames(
            "CREATE TABLE t (g, name, UNIQUE (g, name COLLATE NOCASE));"
                + "CREATE TABLE u AS SELECT 1 AS id UNION SELECT 2");
    assertThat(client.query("SELECT count(*) FROM " + join + " ON g = id AND name LIKE 'keep%'"))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void aRangeInAnotherTableCostsAPatternNoIndex(String join) {
    Client client =
        withThousandNames(
            "CREATE TABLE t (g, name UNIQUE); CREATE TABLE o (id, day, UNIQUE (id, day));"
                + NUMBERS.formatted(100)
                + "INSERT INTO o SELECT i, '2027-01-01' FROM n");
    String where = " o ON id = g AND day < '2030-01-01' WHERE name GLOB 'keep*'";
    assertFindsOneByIndex(client.execute("SELECT count(*) FROM t " + join + where));
  }

  private static void assertFindsOneByIndex(StmtResult result) {
    assertThat(Requests.text(result)).isEqualTo("1");
    assertThat(result.getRowsRead()).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET name = 'kept'", "DELETE FROM t"})
  void anIndexServesThePatternOfAWrite(String write) {
    Client client =
        withThousandNames(
            """
            CREATE TABLE t (g, name UNIQUE); CREATE TABLE log (name);
            CREATE TRIGGER logs AFTER DELETE ON t BEGIN INSERT INTO log VALUES (old.name); END
            """);
    client.run("BEGIN");
    assertFindsOneByIndex(client.execute(write + " WHERE name GLOB ? RETURNING g", "keep*"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "SELECT 1"})
  void aWriteThatWaitedForTheLockSeesTheBlobThatWasStoredMeanwhile(String first) {
    Client waiter = withThousandNames("CREATE TABLE t (g, name UNIQUE)");
    Client holder = connect();
    holder.run("BEGIN", ADD_BLOB);
    waiter.run(first);
    Run delete = waiter.start(Requests.execute("DELETE FROM t WHERE name GLOB ?", "keep*"));
    assertThat(delete.advance()).isFalse();
    holder.run("COMMIT");

    assertThat(delete.advance()).isTrue();
    delete.release();
    assertThat(delete.results().getFirst().getOk().getExecute().getResult().getAffectedRowCount())
        .isEqualTo(2);
  }
}
