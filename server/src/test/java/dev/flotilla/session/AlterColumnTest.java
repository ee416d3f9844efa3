package dev.flotilla.session;

import static dev.flotilla.session.Requests.execute;
import static dev.flotilla.session.Requests.sequence;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AlterColumnTest extends SessionFixture {
  private static final String ALTER = "ALTER TABLE t ALTER COLUMN ";
  private static final String DEFINITION = "SELECT sql FROM sqlite_schema WHERE name = 't'";

  private Client client;

  @BeforeEach
  void create() {
    client =
        connect(
            """
            CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE log (x);
            CREATE TABLE t (id INTEGER PRIMARY KEY, -- a, b
              "né,(" DECIMAL(5, 2) DEFAULT ',)', c text /* note */, u UNIQUE, CHECK (t.id > 0));
            CREATE INDEX by_c ON t (c); CREATE VIEW v AS SELECT 1 AS c;
            CREATE TRIGGER logged AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (1); END;
            INSERT INTO t (c) VALUES ('a'), ('B');
            """);
  }

  @Test
  void newDefinitionHoldsForEveryStream() {
    Client other = connect();
    other.run("SELECT * FROM t");
    client.run("ALTER TABLE `t` ALTER COLUMN \"c\" TO \"c\" text NOT NULL DEFAULT 'x;'; -- done");
    assertThat(database.commits).containsExactly(0L);
    assertThat(other.query(DEFINITION))
        .contains("',)', \"c\" text NOT NULL DEFAULT 'x;' /* note */, u");
    assertThat(other.query("INSERT INTO t DEFAULT VALUES RETURNING c")).isEqualTo("x;");
    assertThat(client.error("INSERT INTO t (c) VALUES (NULL)")).contains("NOT NULL");

    String script =
        "SELECT 'é'; alter table main.T alter column [né,(] to [né,(] REFERENCES parent;";
    assertThat(client.send(sequence(script + ALTER + "c TO c; SELECT 1")).hasOk()).isTrue();
    client.run("INSERT INTO t (c) VALUES (NULL)");
    assertThat(other.error("INSERT INTO t VALUES (9, 9, 9, 9)")).contains("FOREIGN KEY");
  }

  @Test
  void rowsKeepTheirValuesAndIndexesFindThem() {
    client.run("ALTER TABLE t ADD COLUMN late DEFAULT 'old'");
    String counters = client.query("SELECT changes(), total_changes()");
    client.run(ALTER + "late TO late DEFAULT 'new'", ALTER + "c TO c text COLLATE NOCASE");
    assertThat(client.query("SELECT changes(), total_changes()")).isEqualTo(counters);
    assertThat(connect().query("SELECT c, late FROM t INDEXED BY by_c ORDER BY c"))
        .isEqualTo("a|old,B|old");
    assertThat(client.query("SELECT count(*) FROM log")).isEqualTo("0");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void whatDoesNotFitIsRefusedAndLeavesATransactionWhole() {
    String before = client.query(DEFINITION);
    for (boolean inTransaction : List.of(false, true)) {
      if (inTransaction) {
        client.run("BEGIN", "INSERT INTO log VALUES (7)");
      }
      for (String sql :
          List.of(
              ALTER + "c TO c text UNIQUE",
              ALTER + "u TO u",
              ALTER + "u TO u UNIQUE COLLATE NOCASE",
              ALTER + "id TO id integer",
              ALTER + "id TO id text PRIMARY KEY",
              ALTER + "c TO c AS (1)",
              ALTER + "c TO d",
              ALTER + "d TO d",
              ALTER + "c TO c text, d",
              ALTER + "c TO c text) WITHOUT ROWID",
              ALTER + "c TO c DEFAULT 'x",
              ALTER + "c TO c NOT",
              ALTER + "c TO c COLLATE unknown",
              ALTER + "c TO c CHECK (unknown(c))",
              ALTER + "c TO c; SELECT 1",
              "ALTER TABLE v ALTER COLUMN c TO c",
              "ALTER TABLE absent ALTER COLUMN c TO c",
              "ALTER TABLE sqlite_schema ALTER COLUMN sql TO sql")) {
        assertThat(client.error(sql)).as(sql).matches("(SQLITE_ERROR|SQL_MANY).*");
        assertThat(client.session.inTransaction()).isEqualTo(inTransaction);
        assertThat(client.query(DEFINITION)).isEqualTo(before);
      }
    }
    assertThat(client.error("DELETE FROM sqlite_schema")).contains("may not be modified");
    client.run("COMMIT");
    assertThat(connect().query("SELECT * FROM log, pragma_integrity_check")).isEqualTo("7|ok");
  }

  @Test
  void itIsAWriteLikeAnyOther() {
    String change = ALTER + "c TO c NOT NULL";
    Client other = connect();
    other.readOnly = true;
    assertThat(other.error(change)).startsWith("SQLITE_READONLY");
    other.readOnly = false;

    client.run("BEGIN", change, "ROLLBACK", "BEGIN IMMEDIATE", "UPDATE t SET c = NULL");
    Run waiting = other.start(execute(change));
    assertThat(waiting.advance()).isFalse();
    client.run("ROLLBACK");
    assertThat(waiting.advance()).isTrue();
    assertThat(client.error("UPDATE t SET c = NULL")).contains("NOT NULL");
  }
}
