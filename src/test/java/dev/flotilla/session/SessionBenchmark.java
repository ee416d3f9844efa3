package dev.flotilla.session;

import static dev.flotilla.session.Requests.CLOSE;
import static dev.flotilla.session.Requests.execute;

import com.google.common.base.Preconditions;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StreamRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Times sessions over pages on the heap: ten tables, ten indexes and 10,000 rows. */
final class SessionBenchmark {
  private static final int ROWS = 10_000;
  private static final String POINT_READ = "SELECT id, name, score FROM t0 WHERE id = ?";
  private static final Sessions SESSIONS =
      new Sessions(Sqlite.load(), Limits.DEFAULT, System::nanoTime, Path.of("target"));

  private final MemoryDatabase database = new MemoryDatabase();
  private final Session warm = SESSIONS.open(database.newBacking());

  private SessionBenchmark() {
    run(warm, Requests.sequence(schema()));
    String fill = "INSERT INTO t0 SELECT i, 'name ' || i, i FROM n";
    run(warm, execute(SessionFixture.NUMBERS.formatted(ROWS) + fill));
  }

  private static String schema() {
    StringBuilder schema = new StringBuilder();
    for (int table = 0; table < 10; table++) {
      schema.append(
          "CREATE TABLE t%d (id INTEGER PRIMARY KEY, name TEXT, score INT);".formatted(table));
      schema.append("CREATE INDEX i%d ON t%<d (score);".formatted(table));
    }
    return schema.toString();
  }

  static void main() {
    System.out.println("SQLite " + Sqlite.load().version());
    SessionBenchmark one = new SessionBenchmark();
    report("point read", 200_000, one::pointRead);
    report("point read, compiled each time", 30_000, one::compiledRead);
    report("replace() on 10,000 rows", 20, one::replace);
    report("update and commit", 30_000, one::update);
    report("the same between BEGIN and COMMIT", 30_000, one::transaction);
    report("open, first query and close", 3000, one::firstQuery);
    report("create the schema", 200, _ -> migrate());
    System.out.printf("idle session: %d KiB%n", one.idleBytes() >> 10);
    double[] micros =
        IntStream.range(0, 8)
            .parallel()
            .mapToDouble(_ -> time(200_000, new SessionBenchmark()::pointRead))
            .toArray();
    System.out.printf(
        "point read, on each of 8 threads: %.1f µs%n",
        Arrays.stream(micros).average().orElseThrow());
  }

  private static int key(int round) {
    return 1 + (int) (round * 7919L % ROWS);
  }

  private void pointRead(int round) {
    run(warm, execute(POINT_READ, key(round)));
  }

  private void compiledRead(int round) {
    run(warm, execute(POINT_READ.replace("?", Integer.toString(key(round)))));
  }

  private void replace(int round) {
    run(warm, execute("SELECT max(replace(name, 'name', 'row')) FROM t0"));
  }

  private void update(int round) {
    run(warm, execute("UPDATE t0 SET score = score + 1 WHERE id = ?", key(round)));
    database.commits.clear();
  }

  private void transaction(int round) {
    String update = "UPDATE t0 SET score = score + 1 WHERE id = ?";
    run(warm, execute("BEGIN"), execute(update, key(round)), execute("COMMIT"));
    database.commits.clear();
  }

  private void firstQuery(int round) {
    try (Session session = SESSIONS.open(database.newBacking())) {
      run(session, execute(POINT_READ, key(round)));
    }
  }

  private static void migrate() {
    try (Session session = SESSIONS.open(new MemoryDatabase().newBacking())) {
      run(session, Requests.sequence("BEGIN;" + schema() + "COMMIT"));
    }
  }

  private long idleBytes() {
    try (Session session = SESSIONS.open(database.newBacking())) {
      run(session, execute(POINT_READ, 1));
      return session.memoryBytes();
    }
  }

  /** One whole stream, as a client's single query is. */
  private static void run(Session session, StreamRequest... requests) {
    List<StreamRequest> pipeline = new ArrayList<>(List.of(requests));
    pipeline.add(CLOSE);
    Session.Run run =
        session.start(pipeline, false, System.nanoTime() + SessionFixture.REQUEST_NANOS);
    Preconditions.checkState(
        run.advance() && run.results().getFirst().hasOk() && session.recycle());
  }

  private static void report(String name, int rounds, IntConsumer work) {
    System.out.printf("%s: %.1f µs%n", name, time(rounds, work));
  }

  /** The median of seven passes, in microseconds a round. */
  private static double time(int rounds, IntConsumer work) {
    double[] micros = new double[7];
    for (int pass = 0; pass < micros.length; pass++) {
      long start = System.nanoTime();
      IntStream.range(0, rounds).forEach(work);
      micros[pass] = (System.nanoTime() - start) / 1e3 / rounds;
    }
    Arrays.sort(micros);
    return micros[micros.length / 2];
  }
}
