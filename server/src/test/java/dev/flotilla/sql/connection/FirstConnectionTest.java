package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.pages.Header;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Grant;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The connection that made one database's first tables must make the next as a new one would. */
class FirstConnectionTest {
  private static final StreamRequest CLOSE =
      StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()).build();

  private static final List<String> MIGRATION =
      List.of("BEGIN", "CREATE TABLE t(v)", "CREATE INDEX i ON t(v)", "COMMIT");

  private static final List<String> ODD =
      List.of(
          "PRAGMA Auto_Vacuum = 1",
          "PRAGMA encoding = 'UTF-16'",
          "PRAGMA user_version = 7",
          "PRAGMA foreign_keys = OFF",
          "PRAGMA schema_version",
          "PRAGMA page_count",
          "SELECT * FROM sqlite_schema",
          "SELECT changes(), total_changes(), last_insert_rowid()",
          "CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT)",
          "INSERT INTO counted DEFAULT VALUES RETURNING id",
          "CREATE VIRTUAL TABLE stat USING dbstat",
          "BEGIN IMMEDIATE",
          "COMMIT");

  private Sessions pooled;
  private Sessions unpooled;

  @BeforeEach
  void start(@TempDir Path tempDir) {
    pooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir, 1 << 20);
    unpooled = new Sessions(Sqlite.load(), Limits.DEFAULT, () -> 0, tempDir);
  }

  @Test
  void anAccountsNewDatabasesOpenOneConnection() {
    for (int i = 0; i < 10; i++) {
      runAndClose(pooled, new MemoryDatabase(), MIGRATION);
    }

    assertThat(pooled.opens()).isOne();
  }

  @ParameterizedTest
  @MethodSource("dev.flotilla.sql.connection.ReuseDifferentialTest#seeds")
  void itGivesTheAnswersAndThePagesOfANewOne(long seed) {
    Random random = new Random(seed);
    int databases = 60;
    for (int i = 0; i < databases; i++) {
      List<String> statements = firstStatements(random);
      MemoryDatabase actual = new MemoryDatabase();
      MemoryDatabase reference = new MemoryDatabase();
      unpooled.closeIdle();

      assertThat(runAndClose(pooled, actual, statements))
          .as("%s", statements)
          .isEqualTo(runAndClose(unpooled, reference, statements));
      assertSamePages(actual.pages(), reference.pages());
    }
    assertThat(pooled.opens()).isLessThan(databases - 5);
  }

  @Test
  void aStreamThatGoesOnMayStillChooseAutoVacuum() {
    runAndClose(pooled, new MemoryDatabase(), MIGRATION);

    try (Session session = pooled.open(new MemoryDatabase().newBacking())) {
      run(session, Stream.of("PRAGMA recursive_triggers = ON").map(Requests::execute));
      List<StreamResult> results =
          run(
              session,
              Stream.of("PRAGMA auto_vacuum = 1", "CREATE TABLE t(v)", "PRAGMA auto_vacuum")
                  .map(Requests::execute));

      assertThat(firstValue(results.getLast())).isOne();
    }
  }

  @Test
  void theFormatOfAFileThatArrivesMeanwhileDoesNotPassToTheNextDatabase() {
    MemoryDatabase filled = new MemoryDatabase();
    Session early = pooled.open(filled.newBacking());
    run(early, Stream.of(Requests.execute("SELECT 1")));
    runAndClose(unpooled, filled, List.of("PRAGMA auto_vacuum = 1", "CREATE TABLE t(v)"));
    run(early, Stream.of(Requests.execute("SELECT * FROM t"), CLOSE));
    early.reset();
    MemoryDatabase next = new MemoryDatabase();

    runAndClose(pooled, next, MIGRATION);

    assertThat(firstValue(runAndClose(pooled, next, List.of("PRAGMA auto_vacuum")).getFirst()))
        .isZero();
  }

  /** The header's count of commits may start anywhere. */
  static void assertSamePages(List<byte[]> actual, List<byte[]> expected) {
    assertThat(actual).hasSameSizeAs(expected);
    assertThat(actual.isEmpty() || Header.sameContent(actual.getFirst(), expected.getFirst()))
        .isTrue();
    for (int i = 1; i < actual.size(); i++) {
      assertThat(actual.get(i)).isEqualTo(expected.get(i));
    }
  }

  private static List<String> firstStatements(Random random) {
    StatefulSql sql = new StatefulSql(random);
    List<String> schema = sql.schema();
    List<String> statements = new ArrayList<>(schema.subList(0, random.nextInt(schema.size())));
    for (int left = random.nextInt(4); left > 0; left--) {
      statements.add(random.nextInt(statements.size() + 1), ODD.get(random.nextInt(ODD.size())));
      statements.addAll(sql.transaction());
    }
    return statements;
  }

  private static long firstValue(StreamResult result) {
    return result.getOk().getExecute().getResult().getRows(0).getValues(0).getInteger();
  }

  static List<StreamResult> runAndClose(
      Sessions sessions, MemoryDatabase database, List<String> statements) {
    Session session = sessions.open(database.newBacking());
    List<StreamResult> results =
        run(session, Stream.concat(statements.stream().map(Requests::execute), Stream.of(CLOSE)));
    session.reset();
    return results;
  }

  private static List<StreamResult> run(Session session, Stream<StreamRequest> requests) {
    Run run =
        new Run(session, Grant.getDefaultInstance(), 1, requests.toArray(StreamRequest[]::new));
    assertThat(run.advance()).isTrue();
    return run.results();
  }
}
