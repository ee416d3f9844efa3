package dev.flotilla.sql.connection;

import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.pipeline.Session.Progress.FINISHED;
import static dev.flotilla.sql.pipeline.Session.Progress.NEEDS_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.pipeline.Session.Progress;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreportedReadsTest extends SessionFixture {
  private Client client;

  @BeforeEach
  void create() {
    client =
        connect(
            """
            CREATE TABLE a (k); CREATE TABLE b (k); CREATE TABLE copy (k); CREATE TABLE fires (k);
            CREATE TRIGGER copies AFTER INSERT ON fires BEGIN INSERT INTO copy SELECT * FROM a; END;
            CREATE TABLE parent (k PRIMARY KEY); INSERT INTO parent VALUES (1);
            CREATE TABLE child (k REFERENCES parent);
            %s INSERT INTO a SELECT i FROM n;
            INSERT INTO b SELECT k FROM a; INSERT INTO child SELECT NULL FROM a;
            """
                .formatted(NUMBERS.formatted(100)));
    client.session.reset();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM a JOIN b USING (k)",
        "select count(*) from a, b using/**/(k)",
        "SELECT 1 FROM a NATURAL JOIN b",
        "SELECT 1 FROM a LEFT NATURAL -- why not\n OUTER JOIN b",
        "INSERT INTO copy SELECT 1 FROM a NATURAL JOIN b",
        "INSERT INTO copy SELECT * FROM a",
        "INSERT INTO fires VALUES (1)",
        "UPDATE parent SET k = 2",
        "DELETE FROM parent"
      })
  void areBilledAtEveryRun(String sql) {
    for (int run = 0; run < 2; run++) {
      client.run("BEGIN");
      assertThat(client.execute(sql).getRowsRead()).isGreaterThanOrEqualTo(100);
      client.run("ROLLBACK");
    }
  }

  @Test
  void areBilledThroughAView() {
    client.run("BEGIN", "CREATE VIEW v AS SELECT 1 FROM a JOIN b USING (k)");
    assertThat(client.execute("SELECT count(*) FROM v").getRowsRead()).isGreaterThan(99);
    client.run("COMMIT");
    assertThat(connect().execute("SELECT count(*) FROM v").getRowsRead()).isGreaterThan(99);
  }

  @Test
  void areBilledThroughATemporaryView() {
    client.run("CREATE TEMP VIEW v AS SELECT 1 FROM a NATURAL JOIN b");
    assertThat(client.execute("SELECT count(*) FROM v").getRowsRead()).isGreaterThan(99);
  }

  @Test
  void joinOfNoTableIsFree() {
    String sql = "SELECT 1 FROM (SELECT 1 AS k) NATURAL JOIN (SELECT 1 AS k)";
    assertThat(client.execute(sql).getRowsRead()).isZero();
  }

  @Test
  void lookingForThemLeavesTheCountersAlone() {
    client.run("INSERT INTO copy VALUES (7), (8), (9)");
    String counters = "changes() || ' ' || last_insert_rowid() || ' ' || total_changes()";
    assertThat(
            client.query(
                "INSERT INTO copy SELECT %s FROM a NATURAL JOIN b LIMIT 1 RETURNING k"
                    .formatted(counters)))
        .contains("3 3 3");
  }

  @Test
  void ofAVirtualTableKeepAStatementOffTheLoop() {
    client.run("CREATE VIRTUAL TABLE r USING rtree (k, low, high)", "SELECT * FROM r");
    assertThat(briefly("SELECT 1 FROM copy NATURAL JOIN fires")).isEqualTo(FINISHED);
    assertThat(briefly("SELECT 1 FROM copy NATURAL JOIN r")).isEqualTo(NEEDS_WORKER);
    assertThat(briefly("SELECT 1 FROM (SELECT 'a' AS name) NATURAL JOIN dbstat"))
        .isEqualTo(NEEDS_WORKER);
    assertThat(
            briefly("SELECT 1 FROM (SELECT 'ok' AS quick_check) NATURAL JOIN pragma_quick_check"))
        .isEqualTo(NEEDS_WORKER);
  }

  private Progress briefly(String sql) {
    client.session.reset();
    client.start(execute(sql));
    Progress progress = client.session.advance(/* brief= */ true);
    client.session.reset();
    return progress;
  }
}
