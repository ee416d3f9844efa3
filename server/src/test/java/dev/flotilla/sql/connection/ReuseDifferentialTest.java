package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Grant;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends random transactions to several databases of one account, through pooled connections and
 * brief turns that give up at random. Each must be answered as by a connection that was opened for
 * it alone. Plain SQLite is no reference here, as a used connection of its own has these faults.
 * {@code -Dsql.seeds=N} runs more seeds.
 */
class ReuseDifferentialTest {
  private static final int DATABASES = 3;
  private static final int STEPS = 1200;

  @TempDir Path tempDir;
  private Random random;
  private Sessions pooled;
  private Sessions unpooled;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sql.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void usedConnectionsAnswerAsNewOnes(long seed) {
    StatefulSql sql = start(seed, /* poolBytes= */ 1 << 20);
    compare(sql, Stream.generate(() -> new Twins(sql, List.of())).limit(DATABASES).toList());
  }

  /** The same names stand for other pages in each database, and the files' formats differ. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soDoThoseOfAFullPoolThatPassFromSchemaToSchema(long seed) throws Exception {
    StatefulSql sql = start(seed, /* poolBytes= */ 200 << 10);
    List<Twins> databases = new ArrayList<>();
    for (String format : List.of("", "", "", "", "encoding = 'UTF-16be'", "auto_vacuum = 1")) {
      databases.add(new Twins(sql, fileWith(format, databases.size())));
    }
    compare(sql, databases);
    assertThat(pooled.schemaLoads() - pooled.opens()).as("those that passed").isGreaterThan(30);
  }

  private List<byte[]> fileWith(String pragma, int tables) throws Exception {
    Path path = tempDir.resolve(tables + ".db");
    try (var stock = DriverManager.getConnection("jdbc:sqlite:" + path);
        var statement = stock.createStatement()) {
      statement.executeUpdate("PRAGMA " + (pragma.isEmpty() ? "user_version = 0" : pragma));
      for (int table = 0; table <= tables; table++) {
        statement.executeUpdate("CREATE TABLE own%s (a)".formatted(table));
      }
    }
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
    MemoryDatabase made = new MemoryDatabase();
    made.load(file.putInt(/* the writer's mark */ 96, pooled.writerVersion().value()).array());
    return made.pages();
  }

  private StatefulSql start(long seed, long poolBytes) {
    random = new Random(seed);
    pooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir, poolBytes);
    unpooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir);
    return new StatefulSql(random);
  }

  private void compare(StatefulSql sql, List<Twins> databases) {
    for (int step = 0; step < STEPS; step++) {
      Twins twins = databases.get(random.nextInt(databases.size()));
      switch (random.nextInt(20)) {
        case 0 -> twins.sleep();
        case 7 -> twins.copy(databases.get(random.nextInt(databases.size())));
        case 8 -> twins.behindMigration(sql.migration(), List.of("BEGIN", sql.write(), "COMMIT"));
        case 1, 2, 3, 4, 5, 6 -> twins.onLongStream(sql.transaction());
        default -> twins.onNewStream(sql.transaction());
      }
    }
    for (Twins twins : databases) {
      twins.onNewStream(List.of("PRAGMA integrity_check"));
      twins.sleep();
    }
    pooled.closeIdle();
    assertThat(pooled.idleBytes()).isZero();
  }

  /** A database, and its copy on which no connection is used twice. */
  private final class Twins {
    final MemoryDatabase actual = new MemoryDatabase();
    final MemoryDatabase reference = new MemoryDatabase();
    final Session brief = pooled.open(actual.newBacking());
    final List<Session> longStreams =
        List.of(pooled.open(actual.newBacking()), pooled.open(actual.newBacking()));

    Twins(StatefulSql sql, List<byte[]> pages) {
      actual.load(pages);
      reference.load(pages);
      sql.schema().forEach(statement -> onNewStream(List.of(statement)));
    }

    void sleep() {
      longStreams.forEach(Session::reset);
      actual.sleep();
    }

    /** Databases share connections only while they look alike. */
    void copy(Twins source) {
      sleep();
      actual.load(source.actual.pages());
      reference.load(source.reference.pages());
    }

    /** The write waits for the lock, and must be answered as if it had come afterward. */
    void behindMigration(List<String> migration, List<String> write) {
      Session migrating = longStreams.getFirst();
      assertThat(start(migrating, migration).advance()).isTrue();
      Run waiting = start(brief, write);
      boolean failedAtOnce = waiting.advance();
      assertThat(start(migrating, List.of("COMMIT")).advance()).isTrue();
      assertThat(failedAtOnce || waiting.advance()).isTrue();
      brief.reset();
      try (Session fresh = unpooled.open(reference.newBacking())) {
        assertThat(start(fresh, migration).advance()).isTrue();
        assertThat(start(fresh, List.of("COMMIT")).advance()).isTrue();
      }
      compare(write, waiting);
      onNewStream(List.of("PRAGMA integrity_check(notes)"));
    }

    void onLongStream(List<String> statements) {
      Run run = start(longStreams.get(random.nextInt(longStreams.size())), statements);
      assertThat(run.advance()).isTrue();
      compare(statements, run);
    }

    void onNewStream(List<String> statements) {
      Runnable undo = actual.checkpoint();
      int[] patience = {random.nextInt(40)};
      actual.beforeRead =
          actual.beforeProgress =
              () -> {
                if (patience[0]-- == 0) {
                  throw NeedsWorker.INSTANCE;
                }
              };
      Run run = start(brief, statements);
      Progress progress = brief.advance(/* brief= */ true);
      patience[0] = -1;
      if (progress != Progress.FINISHED) {
        brief.reset();
        undo.run();
        run = start(brief, statements);
        assertThat(run.advance()).isTrue();
      }
      brief.reset();
      compare(statements, run);
    }

    private void compare(List<String> statements, Run run) {
      assertThat(actual.isIdle()).as("nothing is held after %s", statements).isTrue();
      try (Session fresh = unpooled.open(reference.newBacking())) {
        Run expected = start(fresh, statements);
        assertThat(expected.advance()).isTrue();
        assertThat(describe(run)).as("%s", statements).isEqualTo(describe(expected));
      }
      assertThat(actual.commits).as("%s", statements).isEqualTo(reference.commits);
    }
  }

  private static Run start(Session session, List<String> statements) {
    return new Run(
        session,
        Grant.getDefaultInstance(),
        1,
        statements.stream().map(Requests::execute).toArray(StreamRequest[]::new));
  }

  private static List<String> describe(Run run) {
    List<String> described = new ArrayList<>();
    for (StreamResult result : run.results()) {
      StmtResult rows = result.getOk().getExecute().getResult();
      described.add(result.getError().getCode() + rows.getColsList() + Requests.text(rows));
    }
    return described;
  }
}
