package dev.flotilla.sql;

import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.sequence;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest extends SessionFixture {
  private static final int MIB = 1 << 20;
  private static final Limits SMALL =
      new Limits(
          MIB,
          16 * MIB,
          8 * MIB,
          MIB,
          32_766,
          2000,
          30_000,
          10_000,
          300_000,
          8 * MIB,
          12 * MIB,
          32 * MIB,
          Limits.DEFAULT.historyBytes(),
          Limits.DEFAULT.deletedDatabases());

  private static String repeat(int count, String separator, IntFunction<String> part) {
    return IntStream.rangeClosed(1, count).mapToObj(part).collect(Collectors.joining(separator));
  }

  private static String fill(int megabytes) {
    return NUMBERS.formatted(megabytes * 10) + "INSERT INTO t SELECT randomblob(100000) FROM n";
  }

  @Test
  void sizeLimitsAreNamed() {
    Client client = connect();
    String longest = "SELECT '" + "x".repeat(MIB - 9) + "'";
    client.run(longest);
    assertThat(client.error(longest + " ")).contains("one statement is 1 MiB");
    assertThat(client.send(sequence(("SELECT '" + "x".repeat(MIB / 2) + "';").repeat(5))).hasOk())
        .isTrue();
    assertThat(client.error("SELECT ?", new byte[8 * MIB + 1])).contains("value or row is 8 MiB");
    assertThat(client.error("SELECT zeroblob(9000000)")).contains("value or row is 8 MiB");
    assertThat(client.error("SELECT " + repeat(2001, ",", _ -> "1"))).contains("2000 columns");
    assertThat(client.error("SELECT 1 IN (" + repeat(32_767, ",", _ -> "?") + ")"))
        .contains("32766 parameters");
  }

  @Test
  void answerThatIsTooLargeChangesNothing() {
    limits = SMALL;
    Client client = connect("CREATE TABLE t (a)");
    assertThat(client.error(fill(2) + " RETURNING a"))
        .startsWith("RESPONSE_TOO_LARGE")
        .contains("1 MiB");
    client.run("BEGIN");
    assertThat(client.error(NUMBERS.formatted(Long.MAX_VALUE) + "SELECT i FROM n"))
        .startsWith("RESPONSE_TOO_LARGE");
    assertThat(client.error(fill(2) + " RETURNING a")).startsWith("RESPONSE_TOO_LARGE");
    assertThat(client.error("COMMIT")).startsWith("TRANSACTION_LOST");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void checkThatRunsOutOfTimeFailsAndReportsNoDamage() {
    Client client = connect("CREATE TABLE t (a); CREATE TABLE found (a);" + fill(5));
    nanosPerClockReading = REQUEST_NANOS / 60;
    for (String check :
        List.of("PRAGMA quick_check", "INSERT INTO found SELECT * FROM pragma_quick_check")) {
      assertThat(client.error(check)).startsWith("SQLITE_INTERRUPT").contains("out of time");
    }
    assertThat(database.commits).isEmpty();
  }

  @Test
  void answerLimitCoversTheWholePipeline() {
    limits = SMALL;
    String half = "SELECT zeroblob(600000)";
    Run run = connect().start(execute(half), execute(half), execute("SELECT 1"));
    run.advance();
    assertThat(run.results())
        .extracting(result -> result.getError().getCode())
        .containsExactly("", "RESPONSE_TOO_LARGE", "");
  }

  @Test
  void longErrorsShareTheNodesLimitOnAnswers() {
    limits = SMALL;
    StreamRequest[] failing = new StreamRequest[250];
    Arrays.fill(failing, execute("SELECT " + "x".repeat(4000)));
    long heldChars = 0;
    for (int stream = 0; stream < 20; stream++) {
      Run run = connect().start(failing);
      run.advance();
      heldChars += run.results().stream().mapToInt(it -> it.getError().getMessage().length()).sum();
    }
    assertThat(heldChars).isLessThan(7L * SMALL.answerBytes());
  }

  @Test
  void transactionAndDatabaseAreBounded() {
    limits = SMALL;
    Client client = connect("CREATE TABLE t (a)");
    assertThat(client.error(fill(9))).startsWith("SQLITE_FULL").contains("8 MiB", "transaction");
    client.run(fill(7));
    assertThat(client.error(fill(7))).startsWith("SQLITE_FULL").contains("12 MiB", "database");
    assertThat(client.query("SELECT count(*), min(integrity_check) FROM t, pragma_integrity_check"))
        .isEqualTo("70|ok");
    assertThat(database.commits).hasSize(1);
  }

  @Test
  void aRunsEarlierCommitsLeaveRoomForItsNext() {
    limits = SMALL;
    connect("CREATE TABLE t (a);" + (fill(7) + "; DELETE FROM t;").repeat(4));
  }

  @Test
  void greedyQueryFailsAlone() {
    limits = SMALL;
    Client greedy = connect();
    assertThat(greedy.error("SELECT " + repeat(100, ",", i -> "randomblob(4000000)")))
        .startsWith("SQLITE_NOMEM")
        .contains("32 MiB", "memory");
    assertThat(greedy.session.memoryBytes()).isLessThan(MIB);
    assertThat(greedy.query("SELECT length(randomblob(4000000))")).isEqualTo("4000000");
  }

  @Test
  void sortsSpillToBoundedFiles() {
    limits = SMALL;
    Client client = connect();
    String sort = "SELECT count(*) FROM (SELECT randomblob(10000) AS r FROM n GROUP BY r)";
    assertThat(client.query(NUMBERS.formatted(2000) + sort)).isEqualTo("2000");
    assertThat(client.error(NUMBERS.formatted(20_000) + sort))
        .contains("64 MiB", "temporary files");
  }

  @Test
  void functionThatCouldRunForDaysIsRefused() {
    Client client =
        connect(
            "CREATE TABLE t (a, b AS (replace(a, 'x', 'y'))); CREATE INDEX i ON t (instr(a, 'x'))");
    String text = "a".repeat(2 * MIB);
    for (String call :
        List.of("trim(?1, ?1)", "instr(?1, ?1)", "replace(?1, ?1, '')", "json_patch(?1, ?1)")) {
      assertThat(client.error("SELECT " + call, text)).contains("would take too long", "limit");
    }
    assertThat(client.error("SELECT replace(?, 'a', 'aaaaa')", text)).startsWith("SQLITE_TOOBIG");
    assertThat(client.error("SELECT json_patch('{', '{}')"))
        .isEqualTo("SQLITE_ERROR: malformed JSON");

    client.execute("INSERT INTO t VALUES (? || 'x')", text);
    assertThat(connect().query("SELECT ltrim(b, 'a') FROM t INDEXED BY i WHERE instr(a, 'x') > 1"))
        .isEqualTo("y");
    assertThat(client.query("SELECT json_array(json_patch('{}', '{\"a\":1}')), trim(' x ')"))
        .isEqualTo("[{\"a\":1}]|x");
  }

  @Test
  void compilingIsBoundedInTime() {
    Client client = connect();
    nanosPerClockReading = REQUEST_NANOS / 100;
    String doubling =
        repeat(40, ",", i -> "v%d AS (SELECT 1 FROM v%d a, v%<d b)".formatted(i, i - 1));
    assertThat(client.error("WITH v0 AS (SELECT 1), " + doubling + " SELECT * FROM v40"))
        .startsWith("SQLITE_INTERRUPT");
  }

  @Test
  void interruptStopsARunFromAnotherThread() throws Exception {
    Run run =
        connect()
            .start(
                execute(NUMBERS.formatted(Long.MAX_VALUE) + "SELECT max(i) FROM n"),
                execute("SELECT 1"));
    FutureTask<Boolean> running = new FutureTask<>(run::advance);
    Thread.ofPlatform().start(running);
    Thread.sleep(50);
    run.interrupt();
    assertThat(running.get()).isTrue();
    assertThat(run.results())
        .allMatch(result -> result.getError().getCode().equals("SQLITE_INTERRUPT"));
  }

  @Test
  void writeIsNeverBothInterruptedAndCommitted() {
    Client client = connect("CREATE TABLE t (a)");
    long committed = 0;
    for (int round = 0; round < 3000; round++) {
      nanosPerClockReading = REQUEST_NANOS / (2 + round % 4);
      committed += client.send(execute("INSERT INTO t VALUES (1), (2), (3)")).hasOk() ? 1 : 0;
    }
    nanosPerClockReading = 0;
    assertThat(committed).isBetween(1L, 2999L);
    assertThat(client.query("SELECT count(*) / 3 FROM t")).isEqualTo("" + committed);
  }

  @Test
  void deepSqlFailsAndTheProcessLives() throws Exception {
    Client client = connect("CREATE VIRTUAL TABLE f USING fts5 (a); INSERT INTO f VALUES ('a')");
    Runnable deep =
        () -> {
          assertThat(client.query("SELECT " + repeat(990, "+", _ -> "1"))).isEqualTo("990");
          String chain = repeat(25_000, ",", i -> "v%d AS (SELECT * FROM v%d)".formatted(i, i - 1));
          String not = "'a' || replace(hex(zeroblob(50000)), '00', ' NOT b')";
          for (String sql :
              List.of(
                  "WITH v0 AS (SELECT 1), " + chain + " SELECT * FROM v25000",
                  "SELECT json('" + "[".repeat(100_000) + "')")) {
            assertThat(client.error(sql)).matches("SQLITE_(ERROR|NOMEM): .*");
          }
          String brackets = "SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000);
          if (Sqlite.load().versionNumber() < 3_052_000) {
            // Arm's version sets its parser's depth no limit but that on memory.
            assertThat(client.query(brackets)).isEqualTo("1");
          } else {
            assertThat(client.error(brackets)).matches("SQLITE_(ERROR|NOMEM): .*");
          }
          // Later libraries refuse this one, and 3.40 recurses once for each NOT.
          client.send(execute("SELECT * FROM f(" + not + ")"));
          assertThat(client.query("SELECT 1")).isEqualTo("1");
        };
    FutureTask<Void> task = new FutureTask<>(deep, null);
    Thread.ofPlatform().stackSize(SqlThread.STACK_BYTES).start(task);
    task.get();
  }

  @Test
  void aLargeAnswerKeepsItsRowsInOrder() {
    assertThat(connect().query(NUMBERS.formatted(20_000) + "SELECT i, 'row' FROM n"))
        .isEqualTo(
            IntStream.rangeClosed(1, 20_000).mapToObj(i -> i + "|row").collect(joining(",")));
  }

  @Test
  void onlyALargeAnswerWaitsForItsRationAndItWritesNothingIfItsTimeRunsOut() {
    Client client = connect("CREATE TABLE t (x)");
    database.rationed = true;
    nanosPerClockReading = 1_000_000;
    assertThat(client.query("SELECT length(zeroblob(1000000))")).isEqualTo("1000000");
    assertThat(client.error("INSERT INTO t VALUES (1) RETURNING zeroblob(1000000)"))
        .startsWith("SQLITE_INTERRUPT")
        .contains("large answers");
    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void limitNeverLeavesAStatementHalfDone() {
    limits = SMALL;
    Client client =
        connect(
            """
            CREATE TABLE t (id INTEGER PRIMARY KEY, a); CREATE TABLE u (a, b);
            INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, printf('%.*c', 5000000, 'c')), (4, 'd');
            CREATE TRIGGER endless AFTER UPDATE ON u BEGIN UPDATE u SET a = a + 1; END;
            INSERT INTO u VALUES (1, 1); PRAGMA recursive_triggers = ON
            """);
    String content = "SELECT sum(length(a)) FROM t UNION ALL SELECT sum(a) FROM u";
    String before = client.query(content);
    for (String write :
        List.of(
            "UPDATE t SET a = a || a",
            "INSERT INTO u SELECT a, a FROM t",
            "DELETE FROM t WHERE a || a > ''",
            "INSERT INTO t (a) VALUES ('e') RETURNING (SELECT a || a FROM t WHERE id = 3)",
            "UPDATE u SET a = 2",
            "UPDATE t SET a = 'ee' WHERE 'e' NOT LIKE substr(a, 1, 2000)",
            "UPDATE t SET a = 'ee' || trim(a, substr(a, 1, 2000))",
            "INSERT INTO t (a) SELECT x.a FROM t x, t y",
            "UPDATE t SET a = a || 'e' RETURNING a")) {
      client.run("BEGIN");
      assertThat(client.error(write)).as(write).containsAnyOf("limit", "trigger", "too complex");
      if (client.send(execute("SELECT 1")).hasError()) {
        assertThat(client.error("COMMIT")).startsWith("TRANSACTION_LOST");
        client.run("ROLLBACK");
      } else {
        client.run("COMMIT");
      }
      assertThat(client.query(content)).as(write).isEqualTo(before);
    }
  }

  @Test
  void valueThatIsRefusedBeforeAnyRowHasChangedLeavesTheTransactionOpen() {
    Client client = connect("CREATE TABLE t (a)");
    client.run("BEGIN", "INSERT INTO t VALUES (1)");
    assertThat(client.error("INSERT INTO t VALUES (zeroblob(9000000))"))
        .startsWith("SQLITE_TOOBIG");
    client.run("COMMIT");
    assertThat(client.query("SELECT a FROM t")).isEqualTo("1");
  }

  @Test
  void aStreamsCopyOfALargeSchemaCountsAsItsMemory() {
    Client client = connect();
    for (int table = 0; table < 20; table++) {
      client.run("CREATE TABLE t%d (x /* %s */)".formatted(table, "x".repeat(900_000)));
    }
    client.run("CREATE TABLE g (a, b AS (a) STORED)");
    Client writer = connect("INSERT INTO t0 VALUES (1)");

    assertThat(writer.session.memoryBytes()).isGreaterThan(20 * 900_000);
  }

  @Test
  void noLimitStopsARollback() {
    limits = SMALL;
    Client client = connect("CREATE TABLE t (a);" + fill(5) + ";" + fill(5));
    int pastTheLimit = 0;
    for (int rows = 80; rows <= 100; rows += 2) {
      client.run("BEGIN");
      String update = "UPDATE t SET a = zeroblob(100000) WHERE rowid <= " + rows;
      boolean ran = client.send(execute(update)).hasOk();
      pastTheLimit += ran && rows * 100_000L > SMALL.transactionBytes() ? 1 : 0;
      if (rows % 3 == 0) {
        client.session.reset();
      } else {
        assertThat(client.send(rows % 3 == 1 ? Requests.CLOSE : execute("ROLLBACK")).hasOk())
            .isTrue();
      }
      assertThat(database.isIdle()).isTrue();
    }
    assertThat(pastTheLimit).as("with their last pages in SQLite's cache alone").isGreaterThan(2);
    assertThat(client.query("SELECT count(*) FROM t WHERE a = zeroblob(100000)")).isEqualTo("0");
  }

  @Test
  void shortErrorsCountTowardsTheAnswerInBytes() {
    limits = SMALL;
    StreamRequest[] failing = new StreamRequest[10_000];
    Arrays.fill(failing, execute("SELECT * FROM " + "表".repeat(140)));
    Run run = connect().start(failing);
    run.advance();
    List<StreamResult> results = run.results();
    assertThat(results).allMatch(it -> it.getError().getCode().equals("SQLITE_ERROR"));
    assertThat(results.stream().mapToInt(StreamResult::getSerializedSize).sum())
        .isLessThan(SMALL.answerBytes() + 40 * failing.length);
  }

  @Test
  void temporaryTablesOfAllAnAccountsStreamsStayOutOfTheDisksReserve() {
    String temporary = "CREATE TEMP TABLE t (a);" + fill(6) + "; PRAGMA shrink_memory";
    database.diskReserveBytes = 400L * MIB;
    database.spareDiskBytes = 0;
    connect(temporary);
    connect(temporary);
    assertThat(connect().error(sequence(temporary))).startsWith("SQLITE_FULL").contains("16 MiB");

    String sort =
        NUMBERS.formatted(300)
            + "SELECT length(x) FROM (SELECT randomblob(100000) x FROM n ORDER BY 1 LIMIT 300)";
    connect().run(sort);
    database = new MemoryDatabase();
    database.account = 2;
    database.diskReserveBytes = 400L * MIB;
    database.spareDiskBytes = -250L * MIB;
    connect().run(sort);
    connect(temporary);
    database.spareDiskBytes = -350L * MIB;
    assertThat(connect().error(sequence(temporary))).contains("too full");
    database.spareDiskBytes = -380L * MIB;
    assertThat(connect().error(sort)).startsWith("SQLITE_FULL");
  }

  @Test
  void abandonedRunOfSlowCallsOnAStoredValueEnds() {
    Client client =
        connect("CREATE TABLE t AS SELECT printf('%.*c', 4000000, 'é') AS x, 0 AS n; BEGIN");
    String steps = ("max(" + "x = x COLLATE NOCASE, ".repeat(500) + "0) + ").repeat(4);
    Run run = client.start(Requests.execute("UPDATE t SET n = " + steps + "1"));
    CompletableFuture<Void> abandoning =
        CompletableFuture.runAsync(
            client.session::abandon, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));

    Stopwatch watch = Stopwatch.createStarted();
    run.advance();
    Duration taken = watch.elapsed();
    abandoning.join();

    assertThat(taken).isLessThan(Duration.ofSeconds(5));
    assertThat(run.results().getFirst().getError().getCode()).isEqualTo("SQLITE_INTERRUPT");
    run.release();
    client.session.reset();
    assertThat(connect().query("SELECT length(x), n FROM t")).isEqualTo("4000000|0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"length(x)", "x = y COLLATE NOCASE", "CASE WHEN n THEN 0 ELSE length(x) END"})
  void aRunThatNothingCouldStopMeetsOnlyShortValues(String step) {
    Client client = connect("CREATE TABLE t AS SELECT printf('%.*c', 4000000, 'é') AS v");
    String steps = ("max(" + (step + ", ").repeat(500) + "0) + ").repeat(10);
    String query =
        "SELECT " + steps + "1 > 0 FROM (SELECT max(v) AS x, min(v) AS y, sum(0) AS" + " n FROM t)";

    assertThat(client.error(query)).startsWith("SQLITE_TOOBIG").endsWith("split it");

    assertThat(client.query("SELECT length(trim(v, 'a')) FROM t")).isEqualTo("4000000");
    client.run("UPDATE t SET v = 'short'");
    assertThat(client.query(query)).isEqualTo("1");
  }

  @Test
  void aLongListOfRowsIsNoSuchRun() {
    Client client = connect("CREATE TABLE t (v)");

    client.run("INSERT INTO t VALUES " + "(unhex('00')), ".repeat(5_000) + "(zeroblob(8000000))");
    client.run("INSERT INTO t VALUES " + "(random()), ".repeat(5_000) + "(zeroblob(8000000))");

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("10002");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# + 1",
        "'a' || #",
        "(# + 1) * 2 - 3",
        "upper('a' || # || 'b')",
        "abs(#)",
        "CAST(# AS TEXT) || 'a' || 'b'",
        "(SELECT abs(#))",
        "coalesce(NULL, hex(#))",
        "iif(# > 7, hex(#), 0)",
        "datetime(#, 'unixepoch')",
        "json_object('n', # * 2 + 1)",
        "random() + #"
      })
  void norIsOneOfComputedRows(String value) {
    Client client = connect("CREATE TABLE t (v)");
    String rows =
        IntStream.range(0, 5_000)
            .mapToObj(row -> "(" + value.replace("#", Integer.toString(row)) + "), ")
            .collect(Collectors.joining());

    client.execute("INSERT INTO t VALUES " + rows + "(?)", "a".repeat(4_000_000));

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("5001");
  }

  @Test
  void butOneWhoseRowsAllWorkOnOneLongArgumentIs() {
    Client client = connect("CREATE TABLE t (v)");
    String rows =
        IntStream.range(0, 5_000)
            .mapToObj(row -> "((?1 + " + row + ") * 2 - 3), ")
            .collect(Collectors.joining());

    assertThat(client.error("INSERT INTO t VALUES " + rows + "(?1)", "a".repeat(4_000_000)))
        .startsWith("SQLITE_TOOBIG");
  }
}
