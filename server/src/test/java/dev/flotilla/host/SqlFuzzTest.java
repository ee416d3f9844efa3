package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.sql.UnusualSql;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends unusual SQL through a leader's loop and workers. Every request gets an answer, no node
 * stops or logs an exception, another stream's transaction lives on, and the database stays sound.
 */
class SqlFuzzTest {
  private static final int REQUESTS = 150;

  private HostRig rig;
  private Database database;

  @BeforeEach
  void start(@TempDir Path temporary) {
    rig = new HostRig(temporary, 256 << 20);
    database = rig.create();
  }

  @Test
  void queryThatCommitsAndThenLeavesTheLoopStopsNothing() {
    rig.run(database, "CREATE TABLE a (x UNIQUE)", "CREATE TABLE b (x UNIQUE)");
    for (int round = 0; round < 4; round++) {
      Answer answer =
          ask(rig.query(database, "SELECT count(*) LIKE '0' FROM pragma_optimize(0x10002)"));
      assertThat(answer.getResults(0).hasOk()).isTrue();
    }
  }

  @Test
  void noSqlStopsANodeOrAnotherStream() {
    Fuzz.run("SQL", 10, this::trial);
  }

  private void trial(Random random) {
    UnusualSql sql = new UnusualSql(random);
    database = rig.create();
    rig.run(database, sql.schema());
    String bystander = ask(rig.open(database, "BEGIN")).getBaton();
    String baton = "";
    for (int request = 0; request < REQUESTS; request++) {
      String[] statements = sql.request();
      Query.Builder query =
          random.nextInt(3) == 0 ? rig.open(database, statements) : rig.query(database, statements);
      for (int left = baton.isEmpty() && random.nextBoolean() ? 2 : 0; left > 0; left--) {
        // From the second time on, its statements are cached.
        ask(rig.query(database, statements));
      }
      baton = ask(query.setBaton(baton)).getBaton();
      bystander = ask(rig.open(database, "SELECT 1").setBaton(bystander)).getBaton();
    }
    ask(rig.query(database).setBaton(baton));
    ask(rig.query(database).setBaton(bystander));
    assertThat(ask(rig.query(database, "PRAGMA integrity_check")).getResults(0).toString())
        .contains("text: \"ok\"");
    rig.delete(database);
  }

  private Answer ask(Query.Builder query) {
    try {
      return rig.world.await(rig.send(query));
    } catch (RuntimeException e) {
      throw new AssertionError(query.getRequestsList().toString(), e);
    }
  }
}
