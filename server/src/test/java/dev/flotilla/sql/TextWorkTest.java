package dev.flotilla.sql;

import static dev.flotilla.sql.Requests.sequence;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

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
