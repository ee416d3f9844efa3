package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.shard.Grant;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work in which SQLite looks at no clock is begun only if it can end in time. The clock here is the
 * thread's processor time, which a busy machine does not stretch.
 */
final class RunawayTest extends SessionFixture {
  private static final Duration TIME = Duration.ofSeconds(1);
  private static final String ZEROS = "0".repeat(8_000_000);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          500 ; substr(x, -1)
          1900; x + 1
          1900; x = y COLLATE NOCASE
          1900; NOT x
          400 ; char(x, x, x, x, x, x, x, x, x, x)
          1   ; x LIKE '%' || p
          30  ; x LIKE '%' || substr(p, -60)
          1   ; ltrim(x, printf('%.*c0', 500, 'a')) = ''
          """)
  void aRunOnAValueInMemoryEndsInTime(int count, String step) {
    String steps = (step + ", ").repeat(count);

    assertEndsInTime(
        connect(),
        "SELECT "
            + steps
            + "0 FROM (SELECT max(?1) x, min(?1) y, max(printf('%.*c1', 1000, '0')) p)");
  }

  @Test
  void soDoesTheWayBackFromRecursiveTriggers() {
    Client client =
        connect(
            """
            PRAGMA recursive_triggers = ON;
            CREATE VIEW v (n, x) AS SELECT 0, 0;
            CREATE TRIGGER deeper INSTEAD OF INSERT ON v WHEN new.n < 40 BEGIN
              INSERT INTO v VALUES (new.n + 1, new.x);
              SELECT %s 0;
            END
            """
                .formatted("new.x + 1, ".repeat(30)));

    assertEndsInTime(client, "INSERT INTO v VALUES (0, ?)");
    client.execute("INSERT INTO v VALUES (-900, 'short')");
  }

  @Test
  void aLoopBeginsNoRunThatWouldOutlastIt() {
    String steps = "?1 = +value, ".repeat(900);
    Client client = connect();
    nanosPerClockReading = Duration.ofMillis(100).toNanos();

    String error =
        client.error(
            "SELECT max(" + steps + "value) FROM generate_series(1)", "a".repeat(8_000_000));

    assertThat(error).contains("running time");
    assertThat(Duration.ofNanos(nowNanos))
        .isBetween(Duration.ofSeconds(20), Duration.ofSeconds(25));
  }

  @Test
  @ExpectedToFail("time to stop")
  void manySlowCallsWithNoLoopCanBeStopped() {
    Client client = connect("CREATE TABLE t AS SELECT printf('%.*c', 4000000, 'é') AS x");
    Run run = client.start(Requests.execute("SELECT " + "length(x), ".repeat(500) + "0 FROM t"));
    long thread = Thread.currentThread().threadId();
    long startNanos = cpuNanos();
    Runnable interruptIfDue =
        () -> {
          long nanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread) - startNanos;
          if (nanos > Duration.ofMillis(100).toNanos()) {
            run.interrupt();
          }
        };

    try (var watch = Executors.newSingleThreadScheduledExecutor()) {
      var _ = watch.scheduleAtFixedRate(interruptIfDue, 0, 1, TimeUnit.MILLISECONDS);
      run.advance();
    }
    Duration taken = Duration.ofNanos(cpuNanos() - startNanos);
    run.release();

    assertThat(taken).as("time to stop").isLessThan(Duration.ofMillis(200));
  }

  /** By the manual's rates, a hundred such calls may take 3.2 s. */
  @Test
  void aShortLoopOfSlowCallsLooksAtTheClock() {
    Client client = connect();
    String query = "SELECT max(substr(?1, -value, 1)) FROM generate_series(1, ?2)";
    client.execute(query, ZEROS, 2L);
    nanosPerClockReading = 1;

    client.execute(query, ZEROS, 2L);
    long ofTwoTurns = nowNanos;
    client.execute(query, ZEROS, 100L);

    assertThat(nowNanos - ofTwoTurns).as("readings of the clock").isGreaterThan(ofTwoTurns + 2);
  }

  @Test
  void theLongestPatternOnTheLongestValueNeedsUnderAThirdOfTheTime() {
    Client client = connect();
    Run run = client.start(Requests.execute("SELECT ? LIKE ?", ZEROS, "0".repeat(1023) + "%"));
    nowNanos = REQUEST_NANOS * 2 / 3;

    assertThat(run.advance()).isTrue();
    run.release();

    assertThat(run.results().getFirst().getError().getMessage()).isEmpty();
  }

  @Test
  void aCascadeMayGoDeepBesideALongValue() {
    Client client =
        connect(
            """
            PRAGMA recursive_triggers = ON;
            CREATE TABLE post (id INTEGER PRIMARY KEY, up REFERENCES post ON DELETE CASCADE, body);
            CREATE TABLE audit (id, size);
            CREATE TRIGGER note AFTER DELETE ON post BEGIN
              INSERT INTO audit VALUES (old.id, length(old.body));
            END;
            """
                + NUMBERS.formatted(30)
                + "INSERT INTO post SELECT i, nullif(i - 1, 0), '' FROM n");
    client.execute("UPDATE post SET body = ? WHERE id = 2", ZEROS);

    client.run("DELETE FROM post WHERE id = 1");

    assertThat(client.query("SELECT count(*) FROM audit")).isEqualTo("30");
  }

  @Test
  void oneLongValueMakesNoLoopLookAtTheClockInEachTurn() {
    Client client = connect();
    String query =
        NUMBERS.formatted(100_000)
            + "SELECT length(?1), (SELECT count(*) FROM n), "
            + numbered("abs(#), ", 60)
            + "0";
    nanosPerClockReading = 1;

    client.execute(query, ZEROS);

    assertThat(nowNanos).as("readings of the clock").isLessThan(20_000);
  }

  @Test
  void aLongRunOnShortValuesNeedsNoSpareTime() {
    Client client = connect("CREATE TABLE t AS SELECT 7 AS id, 0 AS v");
    String update = "UPDATE t SET v = CASE id " + numbered("WHEN # THEN -# ", 10_000) + "END";

    assertThat(runInTime(client, update).getMessage()).isEmpty();
    assertThat(client.query("SELECT v FROM t")).isEqualTo("-7");
    assertThat(runInTime(client, "UPDATE t SET v = lower(?)", ZEROS).getMessage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"(# < 7) + (# = 9)", "(?2 + #) * 2 - 3", "?2 || # || (?2 > #)"})
  void aLongListOfRowsThatWorkOnShortConstantsMayHaveALongValue(String value) {
    Client client = connect("CREATE TABLE t (v)");

    client.execute(
        "INSERT INTO t VALUES " + numbered("(" + value + "), ", 5_000) + "(?1), (?2)", ZEROS, 1L);

    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("5002");
  }

  private static String numbered(String pattern, int count) {
    return IntStream.range(0, count)
        .mapToObj(row -> pattern.replace("#", Integer.toString(row)))
        .collect(Collectors.joining());
  }

  private void assertEndsInTime(Client client, String sql) {
    SqlError error = runInTime(client, sql, ZEROS);

    assertThat(Duration.ofNanos(nowNanos)).isLessThan(TIME);
    assertThat(error.getMessage()).contains("running time");
  }

  private SqlError runInTime(Client client, String sql, Object... arguments) {
    Run run =
        new Run(
            client.session,
            Grant.getDefaultInstance(),
            TIME.toNanos(),
            Requests.execute(sql, arguments));
    long startNanos = cpuNanos();
    onClockReading = () -> nowNanos = cpuNanos() - startNanos;
    assertThat(run.advance()).isTrue();
    onClockReading.run();
    run.release();
    return run.results().getFirst().getError();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
