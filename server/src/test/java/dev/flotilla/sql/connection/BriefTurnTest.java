package dev.flotilla.sql.connection;

import static dev.flotilla.sql.Requests.CLOSE;
import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.pipeline.Session.Progress.FINISHED;
import static dev.flotilla.sql.pipeline.Session.Progress.NEEDS_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.shard.Grant;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BriefTurnTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id INTEGER PRIMARY KEY, a); INSERT INTO t VALUES (1, 'one');
      CREATE TABLE checked (a CHECK (a LIKE '%@%'));
      """;

  private Client client;

  @BeforeEach
  void create() {
    client = connect(SCHEMA);
    client.session.reset();
  }

  private Progress briefly(StreamRequest request) {
    client.start(request);
    Progress progress = client.session.advance(/* brief= */ true);
    client.session.reset();
    assertThat(database.isIdle()).isTrue();
    return progress;
  }

  @Test
  void ordinaryStatementsFinish() {
    for (String sql :
        List.of(
            "SELECT * FROM t WHERE id = 1",
            "UPDATE t SET a = replace(a, 'o', 'O') RETURNING upper(a)",
            "SELECT value FROM json_each('[1]') ORDER BY 1",
            "PRAGMA foreign_keys = ON",
            "SELECT nonsense")) {
      assertThat(briefly(execute(sql))).as(sql).isEqualTo(FINISHED);
    }
  }

  @Test
  void onlyTheFirstUpdateOfATableWithAStoredColumnNeedsAWorker() {
    client.run("CREATE TABLE g (x, s AS (-x) STORED UNIQUE)", "INSERT INTO g VALUES (1)");
    client.session.reset();
    client.run("SELECT 1");
    client.session.reset();
    String update = "UPDATE g SET x = x + 1";

    assertThat(briefly(execute("UPDATE t SET a = 1"))).isEqualTo(FINISHED);
    assertThat(briefly(execute(update))).isEqualTo(NEEDS_WORKER);
    client.run(update);
    client.session.reset();
    assertThat(briefly(execute(update))).isEqualTo(FINISHED);
    assertThat(client.query("SELECT s FROM g")).isEqualTo("-3");
  }

  @Test
  void whatCouldHoldTheLoopGoesToAWorkerAndRunsThere() {
    client.run("CREATE VIRTUAL TABLE f USING fts5 (a)");
    client.session.reset();
    for (StreamRequest request :
        List.of(
            execute("SELECT a LIKE '%n%' FROM t"),
            execute("INSERT INTO checked VALUES ('a@b')"),
            execute("SELECT length(randomblob(40000))"),
            execute("SELECT length(?)", "x".repeat(40_000)),
            execute("SELECT trim(?1, ?1)", "x".repeat(1000)),
            execute("SELECT 1" + " ".repeat(5000)),
            execute(NUMBERS.formatted(2000) + "SELECT i FROM n"),
            execute("SELECT * FROM f('x')"),
            execute("SELECT count(*) FROM dbstat"),
            execute("CREATE INDEX i ON t (a)"),
            Requests.sequence("SELECT 1"))) {
      database.commits.clear();
      assertThat(briefly(request)).as("%.99s", request).isEqualTo(NEEDS_WORKER);
      assertThat(database.commits).isEmpty();
      assertThat(client.send(request).hasOk()).as("%.99s", request).isTrue();
      client.session.reset();
    }
  }

  @Test
  void statementThatOverranIsNotTriedAgainUntilItHasBeenQuick() {
    String count =
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT max(i) FROM n";
    nanosPerClockReading = 10_000;
    long giveUpNanos = nowNanos + 500_000;
    database.beforeProgress =
        () -> {
          if (nowNanos > giveUpNanos) {
            throw NeedsWorker.INSTANCE;
          }
        };
    assertThat(briefly(execute(count, Long.MAX_VALUE))).isEqualTo(NEEDS_WORKER);
    database.beforeProgress = () -> {};
    assertThat(briefly(execute(count, 1))).isEqualTo(NEEDS_WORKER);
    client.execute(count, 1);
    client.session.reset();
    assertThat(briefly(execute(count, 1))).isEqualTo(FINISHED);
  }

  @Test
  void unlessWritersWaitForIt() {
    String count = NUMBERS.formatted(100) + "SELECT max(i) FROM n";
    nanosPerClockReading = 1_000_000;
    long giveUpNanos = nowNanos + 3_000_000;
    database.beforeProgress =
        () -> {
          if (nowNanos > giveUpNanos) {
            throw NeedsWorker.INSTANCE;
          }
        };
    assertThat(briefly(execute(count))).isEqualTo(NEEDS_WORKER);
    database.beforeProgress = () -> {};
    assertThat(briefly(execute(count))).isEqualTo(NEEDS_WORKER);

    database.awaited = true;
    assertThat(briefly(execute(count))).isEqualTo(FINISHED);
  }

  @Test
  void warmReadAllocatesNothingEvenAsItGoesFromOneDatabaseToAnother() {
    MemoryDatabase first = database;
    database = new MemoryDatabase();
    connect(SCHEMA).session.reset();
    MemoryDatabase.View backing = database.newBacking();
    Session session = sessions.open(backing);
    Buffer request = Run.encode(execute("SELECT * FROM t WHERE id = ? AND a = ?", 1, "one"), CLOSE);
    Buffer answer = new Buffer();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int reads = 20_000;
    long bytes = Long.MAX_VALUE;
    // Calls to and from C allocate until they have been compiled.
    for (int pass = 0; pass < 200 && bytes >= reads; pass++) {
      bytes = -threads.getCurrentThreadAllocatedBytes();
      for (int read = 0; read < reads; read++) {
        backing.turnTo(read % 2 == 0 ? first : database);
        session.start(request, answer.clear(), Grant.getDefaultInstance(), REQUEST_NANOS);
        session.advance(/* brief= */ true);
        session.reset();
        session.release();
      }
      bytes += threads.getCurrentThreadAllocatedBytes();
    }
    assertThat(answer.toByteString().toStringUtf8()).contains("one");
    assertThat(bytes / reads).isZero();
  }

  @Test
  void checksGoToAWorkerSinceTheyWouldTakeARefusedLikeForDamage() {
    client.run(
        "INSERT INTO checked VALUES ('a@b')",
        "CREATE VIEW mails AS SELECT rowid AS rowid, a FROM checked WHERE a LIKE '%@%'",
        "CREATE VIRTUAL TABLE f USING fts4 (a, content='mails')",
        "INSERT INTO f (f) VALUES ('rebuild')");
    client.session.reset();
    for (String sql : List.of("SELECT * FROM Pragma_Quick_Check", "PRAGMA integrity_check(f)")) {
      assertThat(briefly(execute(sql))).as(sql).isEqualTo(NEEDS_WORKER);
      assertThat(client.query(sql)).isEqualTo("ok");
      client.session.reset();
    }
  }
}
