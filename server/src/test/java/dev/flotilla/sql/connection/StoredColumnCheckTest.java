package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.text.ColumnNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Written JSON gives a stored value that any UPDATE computes otherwise, on every SQLite. */
class StoredColumnCheckTest extends SessionFixture {
  private static final String TABLE =
      """
      CREATE TABLE owner (id INTEGER PRIMARY KEY);
      INSERT INTO owner VALUES (1);
      CREATE TABLE t (n, owner REFERENCES owner ON DELETE SET NULL, j, s AS (json_array(j)) STORED);
      INSERT INTO t VALUES (1, 1, json('[1]'));
      """;
  private static final String INDEX = "CREATE INDEX i ON t (s);";
  private static final String UPDATE = "UPDATE t SET n = 2";
  private static final String REFUSED = "stored column t.s";

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "SAVEPOINT a"})
  void aRefusalLosesTheWholeTransactionAndSaysSo(String begin) {
    Client client = connect(TABLE + INDEX);
    client.run(begin, "INSERT INTO owner VALUES (2)", "SAVEPOINT b");

    assertThat(client.error(UPDATE)).startsWith("SQLITE_CONSTRAINT").contains(REFUSED);
    assertThat(client.error("INSERT INTO owner VALUES (3)")).startsWith("TRANSACTION_LOST");
    assertThat(client.error("ROLLBACK TO b")).startsWith("TRANSACTION_LOST");
    client.run("ROLLBACK");

    assertThat(database.commits).isEmpty();
    assertThat(client.query("SELECT n, s, id FROM t, owner")).isEqualTo("1|[[1]]|1");
  }

  @Test
  void aStreamThatHasMadeItsSchemaTooLargeToReadIsStillChecked() {
    Client client = connect(TABLE + INDEX);
    for (int view = 0; view < 40; view++) {
      client.run("CREATE VIEW v%s AS SELECT /*%s*/ 1".formatted(view, "x".repeat(500_000)));
    }

    assertThat(client.error(UPDATE)).contains(REFUSED);
    assertThat(client.execute("UPDATE t SET j = json(j)").getAffectedRowCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM owner", "DROP TABLE owner", "REPLACE INTO owner VALUES (1)"})
  void aForeignKeysActionIsChecked(String sql) {
    assertThat(connect(TABLE + INDEX).error(sql)).contains(REFUSED);
    assertThat(database.commits).isEmpty();
  }

  @Test
  void soItIsInAStatementThatWasCompiledWithForeignKeysOff() {
    connect(TABLE + INDEX);
    Client client = connect();
    String delete = "DELETE FROM owner WHERE id = ?";
    client.run("PRAGMA foreign_keys = OFF");
    client.execute(delete, 7);
    client.run("PRAGMA foreign_keys = ON");

    assertThat(client.error(delete, 1)).contains(REFUSED);
    assertThat(client.error(delete, 1)).contains(REFUSED);
  }

  @Test
  void aTableOfTheOpenTransactionIsChecked() {
    assertThat(connect("BEGIN;" + TABLE + INDEX).error(UPDATE)).contains(REFUSED);
  }

  @Test
  void aTemporaryTableIsChecked() {
    Client client = connect(TABLE.replace("CREATE", "CREATE TEMP") + INDEX);

    assertThat(client.error(UPDATE)).contains(REFUSED);
    assertThat(client.query("SELECT n, s FROM t NOT INDEXED")).isEqualTo("1|[[1]]");
    assertThat(client.query("PRAGMA temp.integrity_check")).isEqualTo("ok");
  }

  @Test
  void anIndexWhoseDropWasUndoneCountsAgain() {
    Client client = connect(TABLE + INDEX);

    client.run("SAVEPOINT a", "DROP INDEX i", UPDATE, "ROLLBACK TO a");

    assertThat(client.error(UPDATE)).contains(REFUSED);
  }

  @Test
  void anIndexThatIsMadeWhileTheWriteWaitsForTheLockCounts() {
    Client other = connect(TABLE);
    Client client = connect();
    client.run("UPDATE t SET j = json(j)");
    other.run("BEGIN", INDEX);
    Run run = client.start(Requests.execute(UPDATE));

    assertThat(run.advance()).isFalse();
    other.run("COMMIT");
    assertThat(run.advance()).isTrue();
    run.release();

    assertThat(run.results().getFirst().getError().getMessage()).contains(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET n = 2, j = json(j)",
        "WITH one AS (SELECT 1) UPDATE OR FAIL main.\"T\" AS a SET (n, [J]) = (2, json(j))",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT DO UPDATE SET j = json(j)",
        "INSERT INTO request VALUES (1)"
      })
  void aWriteThatSetsAnInputToItsOwnValueIsLetThrough(String sql) {
    Client client =
        connect(
            """
            CREATE TABLE t (n UNIQUE, j, s AS (json_array(j)) STORED UNIQUE);
            INSERT INTO t VALUES (1, '[1]');
            CREATE TABLE request (x);
            CREATE TRIGGER asked AFTER INSERT ON request BEGIN UPDATE t SET j = json(j); END;
            """);

    client.run(sql);

    assertThat(client.query("SELECT s FROM t")).isEqualTo("[[1]]");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          (date(At) || CAST(b AS unsigned text (5)) COLLATE nocase); at b
          (x'00' || 'c' || 1.e5 || .5 || 1e-3 * "Quoted" - [d]); d quoted
          (CASE end WHEN 1. THEN like NOT LIKE b ELSE x END); b end like x
          (a IS NOT DISTINCT FROM b AND c NOT NULL OR d NOT IN () OR e ->> f <= -g); a b c d e f g
          """)
  void onlyAWordInTheRoleOfAColumnCountsAsAnInput(String expression, String inputs) {
    assertThat(ColumnNames.in(expression)).containsExactlyInAnyOrder(inputs.split(" "));
  }
}
