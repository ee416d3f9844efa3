package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code changes()} in triggers, on a connection that the stream's last write did not run on. */
class ChangesTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE other (x);
      INSERT INTO other VALUES (1), (2), (3), (4), (5), (6), (7);
      """;
  private static final String TRIGGER =
      """
      CREATE %1$s TABLE t (x);
      CREATE %1$s TABLE log (entry);
      CREATE %1$s TRIGGER noted AFTER INSERT ON t BEGIN
        INSERT INTO log VALUES (changes());
        UPDATE t SET x = 0 WHERE x < 0;
        INSERT INTO log VALUES (changes());
      END;
      """;
  private static final String INSERT = "INSERT INTO t VALUES (1), (2)";
  private static final String LOG = "SELECT group_concat(entry, ' ') FROM log";

  /** The stream has changed that many rows, and its connection, for another stream, seven. */
  private Client resumedAfter(int changes) {
    Client first = connect();
    first.run("UPDATE other SET x = x WHERE x <= " + changes);
    StreamState packed = requireNonNull(first.session.pack());
    first.session.reset();
    first.run("UPDATE other SET x = x");
    first.session.reset();
    Client client = connect();
    client.session.unpack(packed);
    database.commits.clear();
    return client;
  }

  @ParameterizedTest
  @CsvSource({
    "0, '', SELECT 1",
    "3, '', SELECT 1",
    "3, '', BEGIN",
    "3, TEMP, SELECT 1",
    "3, TEMP, BEGIN"
  })
  void isAsOnOneConnection(int changes, String temporary, String opening) {
    connect(SCHEMA + TRIGGER.formatted("")).session.reset();
    Client client = resumedAfter(changes);
    if (!temporary.isEmpty()) {
      assertThat(client.send(Requests.sequence(TRIGGER.formatted(temporary))).hasError()).isFalse();
    }

    client.run(opening);
    assertThat(client.execute(INSERT).getAffectedRowCount()).isEqualTo(2);

    assertThat(client.query(LOG)).isEqualTo("%s 0 %<s 0".formatted(changes));
    assertThat(client.query("SELECT changes(), total_changes()")).isEqualTo("2|" + (changes + 6));
    if (opening.equals("BEGIN")) {
      client.run("COMMIT");
    }
    assertThat(database.commits).isEqualTo(temporary.isEmpty() ? List.of(6L) : List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "CREATE TABLE new (x); COMMIT"})
  void outlastsATransactionsWaitOnTheStreamsOwnConnection(String holdersEnd) {
    Client client = connect(SCHEMA + TRIGGER.formatted(""));
    client.run("UPDATE other SET x = x WHERE x <= 3", "BEGIN");
    Client holder = connect();
    holder.run("BEGIN IMMEDIATE");
    Run run = client.start(Requests.execute("INSERT INTO t VALUES (changes())"));
    assertThat(run.advance()).isFalse();
    assertThat(run.advance()).isFalse();
    holder.run(holdersEnd.split("; "));

    assertThat(run.advance()).isTrue();
    assertThat(client.query("SELECT x FROM t")).isEqualTo("3");
    client.run("COMMIT");
  }

  @Test
  void outlastsAWaitForTheWriteLock() {
    connect(SCHEMA + TRIGGER.formatted("")).session.reset();
    Client client = resumedAfter(3);
    Backing other = database.newBacking();
    other.beginRead();
    other.beginWrite();
    Run run = client.start(Requests.execute(INSERT));
    assertThat(run.advance()).isFalse();
    assertThat(run.advance()).isFalse();
    other.endWrite();
    other.endRead();

    assertThat(run.advance()).isTrue();
    run.release();
    assertThat(client.query(LOG)).isEqualTo("3 0 3 0");
  }

  @Test
  void statementThatThenRunsOutOfTimeChangesNothing() {
    connect(SCHEMA + TRIGGER.formatted("")).session.reset();
    Client client = resumedAfter(3);
    nanosPerClockReading = REQUEST_NANOS / 100;

    assertThat(
            client.error(
                NUMBERS.formatted(100_000) + "INSERT INTO t SELECT i FROM n WHERE i % 999 = 0"))
        .startsWith("SQLITE_INTERRUPT");

    assertThat(database.commits).isEmpty();
    assertThat(database.isIdle()).isTrue();
  }
}
