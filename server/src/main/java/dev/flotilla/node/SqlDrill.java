package dev.flotilla.node;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.collect.ImmutableList;
import dev.flotilla.node.cpu.BulkThreads;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.object.session.ScratchDatabase;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.shard.Grant;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs ordinary SQL on databases in memory, so that the JVM loads and compiles that code before a
 * host is given its first shard. The shard's queries would otherwise wait a second or two for it.
 * See journal/coming-back.md.
 */
final class SqlDrill {
  private static final int DATABASES = 60;
  private static final int ROUNDS_IN_EACH = 5;
  private static final int ACCOUNTS = 20;

  /** Each database has a schema of its own, so that each has it loaded. */
  private static final ImmutableList<String> SCHEMA =
      ImmutableList.of(
          "CREATE TABLE lists (id INTEGER PRIMARY KEY, name TEXT NOT NULL, size DEFAULT %s)",
          "CREATE TABLE items (id INTEGER PRIMARY KEY, list REFERENCES lists, price REAL)",
          "CREATE INDEX items_by_list ON items (list)");

  private static final ImmutableList<String> ROUND =
      ImmutableList.of(
          "INSERT INTO lists (id, name) VALUES (?, 'a list')",
          "BEGIN IMMEDIATE",
          "INSERT INTO items (list, price) VALUES (?, 0.5)",
          "UPDATE lists SET size = size + 1 WHERE id = ? RETURNING size",
          "COMMIT",
          "SELECT * FROM lists JOIN items ON list = lists.id WHERE list = ? ORDER BY price");

  private SqlDrill() {}

  /** Nobody else may use {@code sessions}. It ends once real queries have come to do its job. */
  static void start(Sessions sessions, BooleanSupplier hasQueries) {
    ThreadFactory threads =
        Thread.ofPlatform().name("drill").daemon().stackSize(SqlThread.STACK_BYTES).factory();
    BulkThreads.among(threads).newThread(() -> run(sessions, hasQueries, _ -> {})).start();
  }

  static void run(Sessions sessions, BooleanSupplier hasQueries, Consumer<Buffer> answers) {
    AtomicLong contentIds = new AtomicLong();
    for (int number = 0; number < DATABASES && !hasQueries.getAsBoolean(); number++) {
      ScratchDatabase database =
          new ScratchDatabase(
              number % ACCOUNTS, contentIds::incrementAndGet, TurnRunners.Pace.FREE);
      answers.accept(answer(sessions, database, pipeline(SCHEMA, number)));
      for (int round = 0; round < ROUNDS_IN_EACH; round++) {
        answers.accept(answer(sessions, database, pipeline(ROUND, round)));
      }
    }
    sessions.closeIdle();
  }

  private static PipelineRequest pipeline(List<String> statements, int number) {
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    for (String sql : statements) {
      Stmt.Builder statement = pipeline.addRequestsBuilder().getExecuteBuilder().getStmtBuilder();
      statement.setSql(sql.formatted(number));
      if (sql.contains("?")) {
        statement.addArgsBuilder().setInteger(number);
      }
    }
    pipeline.addRequestsBuilder().getCloseBuilder();
    return pipeline.build();
  }

  private static Buffer answer(
      Sessions sessions, ScratchDatabase database, PipelineRequest pipeline) {
    Buffer answer = new Buffer();
    try (Session session = sessions.open(database)) {
      long deadlineNanos = System.nanoTime() + MINUTES.toNanos(1);
      session.start(Buffer.of(pipeline), answer, Grant.getDefaultInstance(), deadlineNanos);
      var _ = session.advance(/* brief= */ false);
      session.release();
    }
    return answer;
  }
}
