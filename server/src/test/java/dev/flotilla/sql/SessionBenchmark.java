package dev.flotilla.sql;

import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.sql.Requests.CLOSE;
import static dev.flotilla.sql.Requests.execute;
import static dev.flotilla.sql.Requests.ok;
import static dev.flotilla.sql.Requests.step;

import com.sun.management.ThreadMXBean;
import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Grant;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times whole streams over pages on the heap. An argument picks the lines that contain it. */
final class SessionBenchmark {
  private static final int DATABASES = 10_000;
  private static final int ACCOUNTS = 300;
  private static final int ROWS = 64;
  private static final String READ = "SELECT id, name, score FROM t0 WHERE id = ?";
  private static final String UPDATE = "UPDATE t0 SET count = count + 1 WHERE id = ?";
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Sessions sessions =
      new Sessions(Sqlite.load(), Limits.DEFAULT, System::nanoTime, Path.of("target"), 192 << 20);
  private final MemoryDatabase.View backing = new MemoryDatabase().newBacking();
  private final Session session = sessions.open(backing);
  private final Buffer answer = new Buffer();
  private final WireReader results = new WireReader();
  private final SplittableRandom random = new SplittableRandom(1);
  private final String filter;

  private SessionBenchmark(String filter) {
    this.filter = filter;
  }

  static void main(String[] arguments) {
    System.out.println("SQLite " + Sqlite.load().version());
    new SessionBenchmark(String.join(" ", arguments)).run();
  }

  private void run() {
    Buffer[] reads = requests(ROWS, id -> execute(READ, id));
    Buffer[] updates = requests(ROWS, id -> execute(UPDATE, id));
    MemoryDatabase[] one = {create(0, schema(10), 10_000)};
    report("read, one database", 300_000, one, reads);
    report(
        "read, compiled each time",
        30_000,
        one,
        requests(10_000, id -> execute(READ.replace("?", "" + id))));
    report("update, one database", 50_000, one, updates);
    report(
        "update between BEGIN and COMMIT",
        50_000,
        one,
        requests(
            ROWS,
            id ->
                Requests.batch(
                    step("BEGIN IMMEDIATE"),
                    step(ok(0), UPDATE.replace("?", "1")),
                    step(ok(1), "COMMIT"))));
    report(
        "replace() on 10,000 rows",
        20,
        one,
        requests(1, _ -> execute("SELECT max(replace(name, 'name', 'row')) FROM t0")));
    report("1,000 rows", 1000, one, requests(1, _ -> execute("SELECT * FROM t0 LIMIT 1000")));
    report(
        "open, first query and close",
        3000,
        _ -> {
          send(one[0], reads[0]);
          sessions.closeIdle();
        });
    report(
        "create 3 tables, 3 indexes and 10 rows, and read",
        1000,
        _ -> send(create(0, schema(3), 10), reads[0]));
    report(
        "join with USING, compiled each time",
        10_000,
        one,
        requests(
            10_000,
            id -> execute("SELECT b.name FROM t0 JOIN t0 b USING (score) WHERE t0.id = " + id)));
    reportPatterns();
    reportMisses();

    MemoryDatabase[] many = new MemoryDatabase[DATABASES];
    for (boolean own : new boolean[] {false, true}) {
      String which = own ? "half with their own schema" : "one schema";
      if (("read, update, 10,000 databases, " + which).contains(filter)) {
        String table = "CREATE TABLE own%d (a);";
        Arrays.setAll(
            many,
            i ->
                create(
                    i % ACCOUNTS, schema(2) + (own && i % 2 == 0 ? table.formatted(i) : ""), ROWS));
        report("read, 10,000 databases, " + which, 200_000, many, reads);
        report("update, 10,000 databases, " + which, 50_000, many, updates);
        System.out.printf("  idle connections: %d MiB%n", sessions.idleBytes() >> 20);
      }
    }
    if ("scan of 3 million rows".contains(filter)) {
      MemoryDatabase[] large = {create(0, schema(1), 3_000_000)};
      Buffer[] scan = requests(1, _ -> execute("SELECT sum(length(name) + count) FROM t0"));
      report("scan of 3 million rows", 1, large, scan);
    }
  }

  private void reportPatterns() {
    String index = "CREATE INDEX by_name ON t0 (%s name COLLATE NOCASE);";
    MemoryDatabase[] first = {create(0, schema(1) + index.formatted(""), 10_000)};
    MemoryDatabase[] second = {create(0, schema(1) + index.formatted("count,"), 10_000)};
    String search = "SELECT id FROM t0 WHERE count = 0 AND name LIKE ";
    IntFunction<String> start = id -> "name " + (1000 + id) + "%";
    Buffer[] bound = requests(9000, id -> execute(search + "?", start.apply(id)));
    Buffer[] literal = requests(9000, id -> execute(search + "'" + start.apply(id) + "'"));
    report("pattern by an index", 20_000, first, bound);
    report("pattern by an index, compiled each time", 10_000, first, literal);
    report("pattern by an index's second column", 10_000, second, bound);
    report("pattern on 10,000 rows", 200, first, requests(1, _ -> execute(search + "?", "%7777%")));
  }

  private void reportMisses() {
    String name = "join, 30,000 databases, each with its own schema";
    if (name.contains(filter)) {
      MemoryDatabase[] many = new MemoryDatabase[3 * DATABASES];
      String table = "CREATE TABLE own%d (a);";
      Arrays.setAll(many, i -> create(i % ACCOUNTS, schema(3) + table.formatted(i), ROWS));
      String join = "SELECT a.name, b.name FROM t0 a JOIN t0 b ON b.score = a.id WHERE a.id = ?";
      report(name, 20_000, many, requests(ROWS, id -> execute(join, id)));
    }
  }

  private static String schema(int tables) {
    StringBuilder schema = new StringBuilder();
    for (int table = 0; table < tables; table++) {
      schema.append(
          "CREATE TABLE t%d (id INTEGER PRIMARY KEY, name TEXT, score INT, count INT);"
              .formatted(table));
      schema.append("CREATE INDEX i%d ON t%<d (score);".formatted(table));
    }
    return schema.toString();
  }

  private MemoryDatabase create(long account, String schema, int rows) {
    MemoryDatabase database = new MemoryDatabase();
    database.account = account;
    String fill =
        SessionFixture.NUMBERS.formatted(rows)
            + "INSERT INTO t0 SELECT i, 'name ' || i, i, 0 FROM n";
    send(database, Run.encode(Requests.sequence("BEGIN;" + schema + fill + "; COMMIT"), CLOSE));
    return database;
  }

  private static Buffer[] requests(int count, IntFunction<StreamRequest> request) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> Run.encode(request.apply(id), CLOSE))
        .toArray(Buffer[]::new);
  }

  /** As a node does it: briefly, and if that gives up, again. */
  private void send(MemoryDatabase database, Buffer request) {
    backing.turnTo(database);
    for (boolean brief = true; ; brief = false) {
      session.start(
          request,
          answer.clear(),
          Grant.getDefaultInstance(),
          System.nanoTime() + SessionFixture.REQUEST_NANOS);
      Progress progress = session.advance(brief);
      session.reset();
      session.release();
      if (progress == Progress.FINISHED) {
        break;
      }
    }
    database.commits.clear();
    checkState(
        results.open(answer).next() && results.enter(results).next(StreamResult.OK_FIELD_NUMBER));
  }

  private void report(String name, int rounds, MemoryDatabase[] databases, Buffer[] requests) {
    report(
        name,
        rounds,
        _ ->
            send(
                databases[random.nextInt(databases.length)],
                requests[random.nextInt(requests.length)]));
  }

  /** The median of nine passes, in this thread's CPU time, and the heap that the last one took. */
  private void report(String name, int rounds, IntConsumer work) {
    if (!name.contains(filter)) {
      return;
    }
    double[] micros = new double[9];
    long bytes = 0;
    for (int pass = 0; pass < micros.length; pass++) {
      long start = THREADS.getCurrentThreadCpuTime();
      bytes = -THREADS.getCurrentThreadAllocatedBytes();
      for (int round = 0; round < rounds; round++) {
        work.accept(round);
      }
      bytes += THREADS.getCurrentThreadAllocatedBytes();
      micros[pass] = (THREADS.getCurrentThreadCpuTime() - start) / 1e3 / rounds;
    }
    Arrays.sort(micros);
    System.out.printf("%s: %.2f µs, %d B%n", name, micros[micros.length / 2], bytes / rounds);
  }
}
