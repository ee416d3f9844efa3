package dev.flotilla.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a connection is charged, and how often SQLite calls into Java for memory. */
class AllocatorTest {
  private static final String JOIN = "SELECT * FROM t a JOIN t b ON b.id = a.n WHERE a.id = 1";

  private final Counter counter = new Counter();

  private Connection openFilled() {
    Connection connection = Sqlite.load().open(counter);
    connection.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, n, name TEXT UNIQUE)");
    connection.execute("INSERT INTO t VALUES (1, 1, 'one')");
    return connection;
  }

  @Test
  void allIsGivenBackWhicheverThreadsFreeIt() {
    Connection connection = openFilled();
    Statement large = connection.prepare("SELECT randomblob(1000000)");
    long before = counter.bytes;
    onNewThread(large::step);
    assertThat(counter.bytes - before).isBetween(1_000_000L, 1_300_000L);
    onNewThread(large::reset);
    assertThat(counter.bytes).isEqualTo(before);

    onNewThread(() -> assertThatThrownBy(() -> connection.execute("SELECT (1, 2) FROM t")));
    onNewThread(large::step);
    onNewThread(large::close);
    onNewThread(connection::releaseMemory);
    onNewThread(connection::forgetSchema);
    onNewThread(connection::loadSchema);
    connection.close();
    assertThat(counter.bytes).isZero();
  }

  @Test
  void whatOneStepHasFreedMakesRoomForItsNextBlock() {
    try (Connection connection = openFilled()) {
      counter.limit = 4 << 20;
      String rows = "WITH RECURSIVE n AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT 50) SELECT ";
      connection.execute(rows + "sum(length(hex(randomblob(300000)))) FROM n");
      assertThatThrownBy(
              () -> connection.execute(rows + "group_concat(hex(randomblob(300000))) FROM n"))
          .hasRootCauseMessage("over the limit");
    }
  }

  @Test
  void allocationsStayFew() {
    openFilled().close();
    counter.allocations = 0;
    try (Connection connection = Sqlite.load().connect(counter)) {
      assertThat(counter.take()).as("to open").isLessThan(180);
      connection.loadSchema();
      connection.forgetSchema();
      var _ = counter.take();
      connection.loadSchema();
      assertThat(counter.take()).as("to load a table and its index").isLessThan(85);
      try (Script script = Script.of(JOIN);
          Statement join = connection.prepareNext(script, /* keep= */ true)) {
        assertThat(counter.take()).as("to compile a join").isLessThan(125);
        assertThat(join.step()).isEqualTo(Statement.Step.ROW);
        assertThat(counter.take()).as("to run it, for the table's page").isOne();
      }
    }
  }

  private static void onNewThread(Runnable work) {
    CompletableFuture.runAsync(work, task -> new Thread(task).start()).join();
  }

  @Test
  void aListingThatFailsToCompileLeavesTheStatementAsItWas() {
    try (Connection connection = openFilled();
        Statement small = connection.prepare("SELECT 7")) {
      counter.allows = false;
      assertThatThrownBy(() -> small.forEachInstruction(_ -> {}))
          .hasStackTraceContaining("not now");
      counter.allows = true;

      assertThat(small.isExplain()).isFalse();
      assertThat(small.textRows()).containsExactly(List.of("7"));
    }
  }

  @Test
  void aListingAfterARunShowsTheSameProgram() {
    String blobs = ", x'41414141414141414141414141414141'".repeat(12);
    try (Connection connection = openFilled();
        Statement query = connection.prepare("SELECT 1" + blobs)) {
      List<String> before = opcodes(query);
      assertThat(query.step()).isEqualTo(Statement.Step.ROW);
      query.reset();

      assertThat(opcodes(query)).isEqualTo(before);
    }
  }

  private static List<String> opcodes(Statement statement) {
    List<String> opcodes = new ArrayList<>();
    statement.forEachInstruction(it -> opcodes.add(it.opcode()));
    return opcodes;
  }

  private static final class Counter implements Supervisor {
    private final MemoryFile file = new MemoryFile();
    long limit = Long.MAX_VALUE;
    long bytes;
    int allocations;
    boolean allows = true;

    int take() {
      int taken = allocations;
      allocations = 0;
      return taken;
    }

    @Override
    public VfsFile database() {
      return file;
    }

    @Override
    public VfsFile createTemporaryFile() {
      return new MemoryFile();
    }

    @Override
    public boolean authorize(Action action, String subject, String detail, String schema) {
      if (!allows) {
        throw new IllegalStateException("not now");
      }
      return true;
    }

    @Override
    public void checkProgress() {}

    @Override
    public void checkAllocation(long more) {
      allocations++;
      if (bytes + more > limit) {
        throw new IllegalStateException("over the limit");
      }
    }

    @Override
    public void allocated(long more) {
      bytes += more;
    }
  }
}
