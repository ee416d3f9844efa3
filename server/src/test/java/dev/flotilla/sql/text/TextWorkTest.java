package dev.flotilla.sql.text;

import static dev.flotilla.sql.Requests.sequence;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.TableRules;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Our own work on a schema's text keeps to the stream's memory and the request's time. */
class TextWorkTest extends SessionFixture {
  private static final int MIB = 1 << 20;
  private static final String STORED =
      "CREATE TABLE g (a, b AS (a) STORED UNIQUE); INSERT INTO g VALUES (1);";
  private static final String COMMENT = "/* " + "x".repeat(MIB / 2) + " */";

  private static String repeat(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining());
  }

  private static String commentedTables(int count) {
    return repeat(count, at -> "CREATE TABLE t%s (a %s);".formatted(at, COMMENT));
  }

  @Test
  void keptDefinitionsCountAsTheStreamsMemory() {
    Client client = connect(STORED);
    client.run("CREATE TEMP TABLE t (a " + COMMENT + ")", "UPDATE g SET a = 2");
    assertThat(client.session.memoryBytes()).isGreaterThan(2 * MIB);
  }

  @Test
  void endedStreamsGiveThemBack() {
    setLimit("queryMemoryBytes", 64 * MIB);
    connect(commentedTables(10) + STORED);
    for (int streams = 0; streams < 20; streams++) {
      Client client = connect();
      client.run("BEGIN", "CREATE TABLE more (a)", "UPDATE g SET a = 2");
      assertThat(client.session.memoryBytes()).isGreaterThan(20 * MIB);
      client.session.close();
    }
  }

  @Test
  void schemaThatIsTooLargeToCopyIsStillReadAndDropped() {
    setLimit("queryMemoryBytes", 32 * MIB);
    connect(commentedTables(40) + "CREATE TABLE g (a, b AS (a) STORED)").session.close();
    Client client = connect();
    assertThat(client.error("INSERT INTO t0 VALUES (1)")).startsWith("SQLITE_NOMEM");
    assertThat(client.query("SELECT count(*) FROM t0")).isEqualTo("0");
    client.run("DROP TABLE g", "INSERT INTO t0 VALUES (1)", "UPDATE t0 SET a = 2");
  }

  @Test
  void databaseKeepsNoLongNamesOnceItsConnectionsAreGone() {
    connect(
            repeat(
                20,
                at -> "CREATE TABLE %s%s (a, b AS (a) STORED);".formatted("t".repeat(100_000), at)))
        .session
        .close();
    int first = pagesReadByANewConnection();
    System.gc();
    assertThat(pagesReadByANewConnection()).isEqualTo(first);
  }

  private int pagesReadByANewConnection() {
    AtomicInteger pages = new AtomicInteger();
    database.beforeRead = pages::incrementAndGet;
    connect("SELECT 1").session.close();
    sessions.closeIdle();
    // A thread remembers the last connection that it used.
    MemoryDatabase own = database;
    database = new MemoryDatabase();
    connect("SELECT 1");
    database = own;
    return pages.get();
  }

  @Test
  void manyStreamsWriteUnderAVastSchemaThatHasNoStoredColumn() {
    setLimit("queryMemoryBytes", 32 * MIB);
    connect(commentedTables(40)).session.close();
    for (int streams = 0; streams < 16; streams++) {
      connect("PRAGMA recursive_triggers = ON; INSERT INTO t0 VALUES (1); UPDATE t0 SET a = 2");
    }
    assertThat(connect("CREATE TABLE g (a, b AS (a) STORED)").query("SELECT sum(a) FROM t0"))
        .isEqualTo("32");
  }

  @Test
  void surveyIsChargedForTheNameThatItRepeats() {
    setLimit("queryMemoryBytes", 32 * MIB);
    String table = "t".repeat(10_000);
    Client client = connect("CREATE TABLE %s (a)".formatted(table));
    client.grant = Grant.newBuilder().setTableRules(TableRules.getDefaultInstance()).build();
    assertThat(
            client.error(
                "SELECT 1 IN (1%s) FROM %s".formatted(repeat(1000, _ -> ", abs(a)"), table)))
        .startsWith("SQLITE_NOMEM");
  }

  @Test
  void readingASchemaOftenCostsNoMoreThanOnce() {
    setLimit("queryMemoryBytes", 16 * MIB);
    String tables = repeat(50, at -> "CREATE TABLE u%s (a);".formatted(at));
    assertThat(connect(commentedTables(2)).send(sequence(tables)).hasOk()).isTrue();
  }

  @Test
  void alterColumnIsChargedForTheNameThatItRepeats() {
    setLimit("queryMemoryBytes", 32 * MIB);
    String table = "t".repeat(30_000);
    Client client =
        connect("CREATE TABLE %s (a%s)".formatted(table, repeat(1999, at -> ", c" + at)));
    assertThat(client.error("ALTER TABLE %s ALTER COLUMN a TO a TEXT".formatted(table)))
        .startsWith("SQLITE_NOMEM");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void tokenizingEndsWithTheRequestsTime() {
    Client client = connect("CREATE TABLE t (a)");
    nanosPerClockReading = REQUEST_NANOS / 100;
    assertThat(client.error("ALTER TABLE t ALTER COLUMN a TO a " + "[".repeat(50_000)))
        .startsWith("SQLITE_INTERRUPT");
  }

  @Test
  void checkOfStoredColumnsEndsWithTheRequestsTimeAndChangesNothing() {
    // Each column rests on all that are before it.
    String chain = repeat(900, at -> ", c%s AS (c%s) STORED".formatted(at + 1, at));
    Client client =
        connect("CREATE TABLE g (c0%s UNIQUE); INSERT INTO g VALUES (1)".formatted(chain));
    onClockReading =
        () -> {
          if (StackWalker.getInstance()
              .walk(all -> all.anyMatch(it -> it.getClassName().endsWith("WatchedColumn")))) {
            nowNanos += REQUEST_NANOS;
          }
        };
    assertThat(client.error("UPDATE g SET c0 = 2")).startsWith("SQLITE_INTERRUPT");
    assertThat(client.query("SELECT c900 FROM g")).isEqualTo("1");
  }
}
