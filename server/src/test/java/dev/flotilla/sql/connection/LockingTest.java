package dev.flotilla.sql.connection;

import static dev.flotilla.sql.Requests.batch;
import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.ok;
import static dev.flotilla.sql.Requests.sequence;
import static dev.flotilla.sql.Requests.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockingTest extends SessionFixture {
  private Client holder;
  private Client other;

  @BeforeEach
  void connectBoth() {
    holder = connect("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    other = connect();
  }

  @Test
  void readersSeeOnlyCommitsEvenWhenTheWriterSpills() {
    holder.run("BEGIN", NUMBERS.formatted(5000) + "INSERT INTO t SELECT zeroblob(2000) FROM n");
    assertThat(other.query("SELECT count(*) FROM t")).isEqualTo("1");
    other.run("BEGIN", "SELECT * FROM t");
    holder.run("COMMIT");
    assertThat(other.query("SELECT count(*) FROM t")).isEqualTo("1");
    other.run("COMMIT");
    assertThat(other.query("SELECT count(*) FROM t")).isEqualTo("5001");
  }

  @Test
  void waitingWriteRunsOnceOnAFreshSnapshot() {
    String append = "INSERT INTO t SELECT max(a) + 1 FROM t";
    int expected = 1;
    for (StreamRequest request :
        List.of(
            execute(append),
            batch(step("BEGIN IMMEDIATE"), step(ok(0), append), step(ok(1), "COMMIT")),
            batch(step("BEGIN"), step(ok(0), append), step(ok(1), "COMMIT")),
            sequence("SELECT 1; " + append + "; SELECT 2"))) {
      holder.run("BEGIN", append);
      Run run = other.start(execute("SELECT 1"), request);
      assertThat(run.advance()).isFalse();
      assertThat(run.advance()).isFalse();
      holder.run("COMMIT");
      assertThat(run.advance()).isTrue();
      expected += 2;
      assertThat(holder.query("SELECT count(*), max(a) FROM t"))
          .isEqualTo(expected + "|" + expected);
    }
  }

  @Test
  void waitingLeavesChangesAlone() {
    other.run("INSERT INTO t VALUES (2), (3)");
    holder.run("BEGIN IMMEDIATE", "DELETE FROM t", "ALTER TABLE t ADD COLUMN b");
    Run run = other.start(execute("INSERT INTO t (a) VALUES (changes())"));
    assertThat(run.advance()).isFalse();
    holder.run("COMMIT");
    assertThat(run.advance()).isTrue();
    assertThat(holder.query("SELECT a FROM t")).isEqualTo("2");
  }

  @Test
  void vacuumWaitsToo() {
    holder.run("BEGIN IMMEDIATE");
    Run run = other.start(execute("VACUUM"));
    assertThat(run.advance()).isFalse();
    holder.run("COMMIT");
    assertThat(run.advance()).isTrue();
    assertThat(run.results().getFirst().hasOk()).isTrue();
  }

  @Test
  void writeFromAStaleSnapshotFails() {
    other.run("BEGIN", "SELECT * FROM t");
    holder.run("BEGIN", "UPDATE t SET a = 2");
    Run run = other.start(execute("UPDATE t SET a = a + 10"));
    assertThat(run.advance()).isFalse();
    holder.run("COMMIT");
    assertThat(run.advance()).isTrue();
    assertThat(run.results().getFirst().getError().getCode()).isEqualTo("SQLITE_BUSY_SNAPSHOT");
    assertThat(other.query("SELECT a FROM t")).isEqualTo("1");
  }

  @Test
  void waitEndsAtTheDeadline() {
    holder.run("BEGIN IMMEDIATE");
    Run run = other.start(execute("BEGIN IMMEDIATE"), execute("DELETE FROM t"));
    assertThat(run.advance()).isFalse();
    nowNanos += REQUEST_NANOS;
    holder.run("COMMIT");
    assertThat(run.advance()).isTrue();
    assertThat(run.results())
        .extracting(result -> result.getError().getCode())
        .containsExactly("SQLITE_BUSY", "SQLITE_INTERRUPT");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void resettingDropsAWaitingRun() {
    holder.run("BEGIN IMMEDIATE");
    assertThat(other.start(sequence("BEGIN; DELETE FROM t; COMMIT")).advance()).isFalse();
    other.session.reset();
    holder.run("COMMIT");
    assertThat(other.query("SELECT a FROM t")).isEqualTo("1");
    assertThat(database.isIdle()).isTrue();
  }

  @Test
  void readOnlyClientNeverWritesOrHoldsTheLock() {
    holder.run(
        "CREATE VIRTUAL TABLE f USING fts4 (a)",
        "INSERT INTO f VALUES ('x')",
        "INSERT INTO f VALUES ('y')");
    database.commits.clear();
    other.readOnly = true;
    other.run("BEGIN IMMEDIATE", "SELECT * FROM t", "EXPLAIN DELETE FROM t");
    assertThat(database.isLockedBy(other.backing)).isFalse();
    other.run("COMMIT");
    for (String write :
        List.of("DELETE FROM t", "DROP TABLE IF EXISTS u", "PRAGMA user_version = 1", "VACUUM")) {
      assertThat(other.error(write)).startsWith("SQLITE_READONLY");
    }
    assertThat(other.error("SELECT optimize(f) FROM f LIMIT 1")).startsWith("SQLITE_READONLY");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void lostTransactionFailsUntilRollback() {
    other.run("BEGIN", "INSERT INTO t VALUES (2)");
    nanosPerClockReading = REQUEST_NANOS / 100;
    assertThat(other.error(NUMBERS.formatted(Long.MAX_VALUE) + "INSERT INTO t SELECT i FROM n"))
        .startsWith("SQLITE_INTERRUPT")
        .contains("30000 ms");
    assertThat(database.isIdle()).isTrue();
    for (String later : List.of("INSERT INTO t VALUES (3)", "SELECT 1", "BEGIN", "ROLLBACK TO x")) {
      assertThat(other.error(later)).startsWith("TRANSACTION_LOST");
      assertThat(other.session.inTransaction()).isTrue();
    }
    assertThat(other.error("COMMIT")).startsWith("TRANSACTION_LOST");
    other.run("ROLLBACK");
    assertThat(other.query("SELECT a FROM t")).isEqualTo("1");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void unreadablePageLosesTheTransaction() {
    other.run("BEGIN", "PRAGMA user_version = 1");
    database.unreadable = true;
    assertThat(other.error("SELECT * FROM t")).startsWith("SQLITE_IOERR");
    database.unreadable = false;
    assertThat(other.error("DELETE FROM t")).startsWith("TRANSACTION_LOST");
    other.run("ROLLBACK");
    assertThat(other.query("SELECT * FROM t, pragma_user_version")).isEqualTo("1|0");
  }

  @Test
  void orRollbackReturnsToAutocommitAsInSqlite() {
    other.run("BEGIN");
    assertThat(other.error("INSERT OR ROLLBACK INTO t (rowid) VALUES (1)"))
        .startsWith("SQLITE_CONSTRAINT");
    assertThat(other.session.inTransaction()).isFalse();
  }

  @Test
  void busyOfSqlitesOwnIsAnErrorAndNoReasonToWait() {
    holder.run("CREATE VIRTUAL TABLE f USING fts4 (a)", "INSERT INTO f VALUES ('x')");
    String write = "INSERT INTO t SELECT optimize(f) FROM f LIMIT 1";
    assertThat(other.error(write)).startsWith("SQLITE_BUSY");
    other.run("BEGIN");
    assertThat(other.error(write)).startsWith("SQLITE_BUSY");
    other.run("COMMIT");
    assertThat(other.query("SELECT count(*) FROM t")).isEqualTo("1");
  }

  @Test
  void writeThatWaitedIsJudgedByTheSchemaThatItMeets() {
    for (StreamRequest delete :
        List.of(execute("DELETE FROM t"), sequence("SELECT 1; DELETE FROM t"))) {
      holder.run("BEGIN", "CREATE TABLE log (a)");
      holder.run(
          "CREATE TRIGGER noted AFTER DELETE ON t BEGIN INSERT INTO log VALUES (1), (2); END");
      Run run = other.start(delete);
      assertThat(run.advance()).isFalse();
      holder.run("COMMIT");
      database.overLimit = true;
      assertThat(run.advance()).isTrue();
      assertThat(run.results().getFirst().getError().getCode()).isEqualTo("BLOCKED");
      database.overLimit = false;
      holder.run("DROP TRIGGER noted", "DROP TABLE log");
    }
  }

  @Test
  void connectingAVirtualTableTakesNoSnapshot() {
    holder.run(
        "CREATE VIRTUAL TABLE f USING fts5 (a)",
        "CREATE TABLE child (id INTEGER PRIMARY KEY, parent REFERENCES child)");
    for (String begin : List.of("BEGIN", "SAVEPOINT outermost")) {
      Client writer = connect(begin + "; SAVEPOINT 'S\"'; PRAGMA defer_foreign_keys = ON");
      holder.run("BEGIN", "INSERT INTO t VALUES (2)");
      Run run = writer.start(execute("INSERT INTO f VALUES ('x')"));
      assertThat(run.advance()).isFalse();
      holder.run("COMMIT");
      assertThat(run.advance()).isTrue();
      assertThat(run.results().getFirst().getError().getMessage()).isEmpty();
      writer.run("INSERT INTO child VALUES (1, 9)", "ROLLBACK TO 's\"'");
      writer.run(
          "INSERT INTO f VALUES ('y')", begin.equals("BEGIN") ? "COMMIT" : "RELEASE outermost");
      assertThat(writer.session.inTransaction()).isFalse();
    }
    assertThat(other.query("SELECT a FROM f")).isEqualTo("y,y");
  }
}
