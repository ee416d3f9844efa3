package dev.flotilla.sql.pipeline;

import static com.google.common.collect.Iterables.getOnlyElement;
import static dev.flotilla.sql.Requests.CLOSE;
import static dev.flotilla.sql.Requests.NOTHING;
import static dev.flotilla.sql.Requests.batch;
import static dev.flotilla.sql.Requests.describe;
import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.ok;
import static dev.flotilla.sql.Requests.sequence;
import static dev.flotilla.sql.Requests.step;
import static dev.flotilla.sql.Requests.stmt;
import static dev.flotilla.sql.Requests.store;
import static dev.flotilla.sql.Requests.text;
import static dev.flotilla.sql.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import org.junit.jupiter.api.Test;

class RequestsTest extends SessionFixture {
  @Test
  void valuesComeBackAsTheyWent() {
    Client client = connect();
    Object[] values = {
      null,
      Long.MIN_VALUE,
      7.0,
      Double.NEGATIVE_INFINITY,
      "",
      "a\0é🚢",
      "x".repeat(100_000),
      new byte[0],
      new byte[] {0, -1}
    };
    for (Object value : values) {
      assertThat(getOnlyElement(client.execute("SELECT ?", value).getRowsList()).getValues(0))
          .isEqualTo(value(value));
    }
  }

  @Test
  void textThatIsNotUtf8IsRepaired() {
    assertThat(connect().execute("SELECT CAST(x'61ff62' AS TEXT)").getRows(0).getValues(0))
        .isEqualTo(value("a\ufffdb"));
  }

  @Test
  void packedStreamGoesOnInAnotherSession() {
    Client first =
        connect("CREATE TABLE t (a); PRAGMA foreign_keys = OFF; INSERT INTO t VALUES (1), (2)");
    first.send(store(1, "SELECT last_insert_rowid(), changes(), * FROM pragma_foreign_keys"));
    Client second = connect();
    second.session.unpack(first.session.pack());
    first.session.reset();
    Client third = connect();
    third.session.unpack(second.session.pack());
    assertThat(
            text(
                third
                    .send(execute(Stmt.newBuilder().setSqlId(1)))
                    .getOk()
                    .getExecute()
                    .getResult()))
        .isEqualTo("2|2|0");
    third.run("PRAGMA foreign_keys = ON", "BEGIN");
    assertThat(third.query("PRAGMA foreign_keys")).isEqualTo("1");
    assertThat(third.session.pack()).isNull();
  }

  @Test
  void resultsCarryColumnsAndCounts() {
    Client client = connect("CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)");
    StmtResult insert = client.execute("INSERT INTO t VALUES (4, 'a'), (9, 'b'), (7, 'c')");
    assertThat(insert.getAffectedRowCount()).isEqualTo(3);
    assertThat(insert.getLastInsertRowid()).isEqualTo(7);

    StmtResult select = client.execute("SELECT name, 1 AS one FROM t");
    assertThat(select.getColsList())
        .containsExactly(
            Col.newBuilder().setName("name").setDecltype("TEXT").build(),
            Col.newBuilder().setName("one").build());
    assertThat(select.getAffectedRowCount()).isZero();
    assertThat(select.getRowsRead()).isEqualTo(3);
    assertThat(client.execute("SELECT * FROM t WHERE id = 4").getRowsRead()).isEqualTo(1);
    assertThat(client.execute("SELECT 1").getRowsRead()).isZero();
    assertThat(
            client
                .send(execute(stmt("SELECT * FROM t").setWantRows(false)))
                .getOk()
                .getExecute()
                .getResult()
                .getRowsList())
        .isEmpty();
  }

  @Test
  void namedArgumentsWinAndMayOmitTheirPrefix() {
    Client client = connect();
    Stmt.Builder stmt =
        stmt("SELECT ?, :a, @b, $c", 1, 2)
            .addNamedArgs(named("a", 20))
            .addNamedArgs(named("@b", 30))
            .addNamedArgs(named("c", 40));
    assertThat(text(client.send(execute(stmt)).getOk().getExecute().getResult()))
        .isEqualTo("1|20|30|40");
    assertThat(client.error(execute(stmt.addNamedArgs(named("d", 0))))).endsWith("named d");
    assertThat(client.error("SELECT ?, :b", 1)).startsWith("ARGS_INVALID").endsWith(":b");
    assertThat(client.error("SELECT ?", 1, 2)).startsWith("ARGS_INVALID");
  }

  @Test
  void aParameterWithNoArgumentTakesOneOfAnotherPrefix() {
    Client client = connect();
    Stmt.Builder stmt =
        stmt("SELECT @a, $a, :a, $b", 1)
            .addNamedArgs(named(":a", 20))
            .addNamedArgs(named(":b", 30));

    assertThat(text(client.send(execute(stmt)).getOk().getExecute().getResult()))
        .isEqualTo("1|20|20|30");
    assertThat(client.error(execute(stmt.addNamedArgs(named("@b", 0))))).startsWith("ARGS_INVALID");
  }

  private static NamedArg named(String name, int value) {
    return NamedArg.newBuilder().setName(name).setValue(value(value)).build();
  }

  @Test
  void executeTakesExactlyOneStatement() {
    Client client = connect();
    assertThat(client.query("\ufeff; SELECT 1;; -- done\r\n")).isEqualTo("1");
    assertThat(client.error(" /* nothing */ ")).startsWith("SQL_NO_STATEMENT");
    assertThat(client.error("")).startsWith("SQL_NO_STATEMENT");
    assertThat(client.error("PRAGMA foreign_keys = OFF; SELECT 2")).startsWith("SQL_MANY");
    assertThat(client.error("SELECT 1; PRAGMA foreign_keys = OFF")).startsWith("SQL_MANY");
    assertThat(client.query("PRAGMA foreign_keys")).isEqualTo("1");
    assertThat(client.error("SELECT 1 \0 WHERE 0")).contains("NUL");
    assertThat(client.error("SELEC 1")).isEqualTo("SQLITE_ERROR: near \"SELEC\": syntax error");
  }

  @Test
  void batchFollowsItsConditions() {
    Client client = connect("CREATE TABLE t (a UNIQUE)");
    Condition.Builder autocommit = Condition.newBuilder().setIsAutocommit(NOTHING);
    Conditions.Builder both = Conditions.newBuilder().addConds(ok(0)).addConds(ok(2));
    BatchResult result =
        client
            .send(
                batch(
                    step("BEGIN"),
                    step(ok(0), "INSERT INTO t VALUES (1)"),
                    step(ok(1), "INSERT INTO t VALUES (1)"),
                    step(Condition.newBuilder().setAnd(both), "COMMIT"),
                    step(Condition.newBuilder().setStepError(3), "SELECT 'skipped is no error'"),
                    step(Condition.newBuilder().setNot(autocommit), "ROLLBACK"),
                    step(Condition.newBuilder().setOr(both), "SELECT count(*) FROM t")))
            .getOk()
            .getBatch()
            .getResult();
    assertThat(result.getStepResultsMap()).containsOnlyKeys(0, 1, 5, 6);
    assertThat(result.getStepErrorsMap()).containsOnlyKeys(2);
    assertThat(result.getStepErrorsOrThrow(2).getCode()).isEqualTo("SQLITE_CONSTRAINT");
    assertThat(text(result.getStepResultsOrThrow(6))).isEqualTo("0");

    assertThat(client.error(batch(step("INSERT INTO t VALUES (1)"), step(ok(1), "SELECT 1"))))
        .startsWith("PROTOCOL_ERROR");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void sequenceStopsAtItsFirstError() {
    Client client = connect();
    assertThat(
            client.error(
                sequence("CREATE TABLE t (a); INSERT INTO t VALUES (1); oops; DROP TABLE t")))
        .contains("oops");
    assertThat(client.query("SELECT a FROM t")).isEqualTo("1");
  }

  @Test
  void describeChangesNothing() {
    Client client = connect("CREATE TABLE t (a INT)");
    DescribeResult insert =
        client
            .send(describe("INSERT INTO t VALUES (?), (:x) RETURNING a"))
            .getOk()
            .getDescribe()
            .getResult();
    assertThat(insert.getParamsList()).extracting(Param::getName).containsExactly("", ":x");
    assertThat(insert.getColsList()).extracting(Col::getName).containsExactly("a");
    assertThat(insert.getIsReadonly()).isFalse();
    client.send(describe("PRAGMA foreign_keys = OFF"));
    assertThat(client.query("PRAGMA foreign_keys")).isEqualTo("1");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void storedSqlIsBounded() {
    Client client = connect();
    for (int id = 0; id < 1000; id++) {
      assertThat(client.send(store(id, "SELECT " + id)).hasOk()).isTrue();
    }
    assertThat(client.error(store(1000, "SELECT 1"))).startsWith("SQL_STORE_TOO_MANY");
    assertThat(client.error(store(7, "SELECT 1"))).startsWith("PROTOCOL_ERROR");
    assertThat(
            text(
                client
                    .send(execute(Stmt.newBuilder().setSqlId(7)))
                    .getOk()
                    .getExecute()
                    .getResult()))
        .isEqualTo("7");
  }

  @Test
  void closeRollsBackAndEndsThePipeline() {
    Client client = connect("CREATE TABLE t (a)");
    Run run =
        client.start(
            execute("BEGIN"), execute("INSERT INTO t VALUES (1)"), CLOSE, execute("COMMIT"));
    assertThat(run.advance()).isTrue();
    assertThat(run.closedStream()).isTrue();
    assertThat(run.results().getLast().hasError()).isTrue();
    assertThat(database.isIdle()).isTrue();
    assertThat(database.commits).isEmpty();
  }

  @Test
  void anotherStreamsMigrationIsSeenAtOnce() {
    Client client = connect("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    assertThat(client.query("SELECT * FROM t")).isEqualTo("1");
    connect("ALTER TABLE t ADD COLUMN b DEFAULT 2");
    client.run("INSERT INTO t VALUES (3, 4)");
    assertThat(client.execute("SELECT * FROM t").getColsCount()).isEqualTo(2);
    connect("CREATE TABLE u (a UNIQUE)");
    assertThat(client.query("PRAGMA index_list(u)")).contains("sqlite_autoindex_u_1");
  }

  @Test
  void resettingLeavesNoTrace() {
    Client client = connect("CREATE TABLE t (a); INSERT INTO t VALUES (1), (2)");
    client.run("BEGIN", "PRAGMA user_version = 3");
    client.session.reset();
    client.send(store(1, "SELECT 'secret'"));
    client.run("PRAGMA foreign_keys = OFF", "BEGIN", "INSERT INTO t VALUES (1)");
    client.session.reset();
    assertThat(sessions.idleBytes()).isPositive();
    assertThat(database.isIdle()).isTrue();
    assertThat(client.query("SELECT last_insert_rowid(), changes(), total_changes()"))
        .isEqualTo("0|0|0");
    assertThat(client.query("SELECT * FROM pragma_foreign_keys, pragma_user_version"))
        .isEqualTo("1|0");
    assertThat(client.error(execute(Stmt.newBuilder().setSqlId(1)))).contains("not stored");
    assertThat(client.error("SELECT sql FROM sqlite_stmt")).contains("no such table");
    client.run("DELETE FROM t WHERE a = 1");
    assertThat(client.query("SELECT changes(), total_changes()")).isEqualTo("1|1");
  }

  @Test
  void streamThatLeftATraceTakesItsConnectionWithIt() {
    for (String trace :
        new String[] {
          "CREATE TEMP TABLE x (a)", "PRAGMA temp.user_version = 1", "PRAGMA recursive_triggers = 1"
        }) {
      Session session = connect(trace).session;
      assertThat(session.pack()).as(trace).isNull();
      session.reset();
      assertThat(sessions.idleBytes()).as(trace).isZero();
    }
  }

  @Test
  void idleSessionIsSmall() {
    StringBuilder schema = new StringBuilder();
    for (int table = 0; table < 10; table++) {
      schema.append(
          "CREATE TABLE t%d (id INTEGER PRIMARY KEY, a TEXT, b INT); CREATE INDEX i%<d ON t%<d (b);"
              .formatted(table));
    }
    connect(schema + NUMBERS.formatted(10_000) + "INSERT INTO t0 SELECT i, 'row ' || i, i FROM n");
    Client client = connect();
    for (int id = 1; id < 10_000; id += 97) {
      assertThat(client.query("SELECT b FROM t0 WHERE id = ?", id)).isEqualTo("" + id);
      assertThat(client.session.memoryBytes()).isLessThan(80 << 10);
    }
  }

  @Test
  void checkingADatabaseDoesNotTieAStreamToItsConnection() {
    connect("CREATE TABLE t (a); CREATE VIRTUAL TABLE f USING fts5 (a)");
    for (String sql :
        new String[] {
          "PRAGMA quick_check",
          "PRAGMA integrity_check",
          "SELECT * FROM sqlite_temp_master",
          "ALTER TABLE t RENAME a TO b",
          "INSERT INTO f VALUES ('x')",
          "SELECT * FROM f('x') ORDER BY rank"
        }) {
      assertThat(connect(sql).session.pack()).as(sql).isNotNull();
    }
  }

  @Test
  void dataVersionChangesWithTheCommitsOfOtherStreamsAlone() {
    Client writer = connect("CREATE TABLE t (a)");
    for (String sql :
        new String[] {
          "PRAGMA data_version",
          "SELECT * FROM pragma_data_version",
          "SELECT 1 FROM (SELECT 2 AS data_version) NATURAL JOIN pragma_data_version"
        }) {
      Client reader = connect();
      String first = reader.query(sql);
      assertThat(reader.session.pack()).as("no other connection has its count").isNull();
      reader.run("INSERT INTO t VALUES (1)");
      assertThat(reader.query(sql)).isEqualTo(first);
      writer.run("INSERT INTO t VALUES (2)");
      assertThat(reader.query(sql)).isNotEqualTo(first);
    }
  }
}
