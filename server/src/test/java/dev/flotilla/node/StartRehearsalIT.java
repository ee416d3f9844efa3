package dev.flotilla.node;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartRehearsalIT {
  @TempDir Path temp;

  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private final FairPool memory = new FairPool(MemoryBudget.STATEMENTS.bytes());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itEndsByItsCountAndLeavesNothing(boolean hasTls) throws Exception {
    rehearsal(hasTls, 3_000, Sqlite.ownLibrary().toString()).start(end).get(3, MINUTES);

    assertThatNothingIsLeft();
  }

  @Test
  void itCanBeEndedEarly() throws Exception {
    var gone = rehearsal(false, Integer.MAX_VALUE, Sqlite.ownLibrary().toString()).start(end);
    while (threads().stream().noneMatch(name -> name.startsWith("sql-"))) {
      assertThat(gone).isNotDone();
      Thread.sleep(50);
    }
    assertThat(memory.totalDrawn()).isEqualTo(StartRehearsal.MEMORY_BYTES);
    end.complete(null);
    gone.get(3, MINUTES);

    assertThatNothingIsLeft();
  }

  @Test
  void itsFailureDoesNotStopTheProcess() throws Exception {
    var gone = rehearsal(false, 3_000, temp.resolve("no-sqlite.so").toString()).start(end);

    assertThatThrownBy(() -> gone.get(3, MINUTES)).hasMessageContaining("the rehearsal failed");
    assertThatNothingIsLeft();
  }

  @Test
  void itDoesNotBeginWithoutItsMemory() throws Exception {
    memory.overdraw(/* account= */ 1, MemoryBudget.STATEMENTS.bytes());

    assertThat(rehearsal(false, 3_000, "").start(end)).isCompletedExceptionally();
    memory.giveBack(/* account= */ 1, MemoryBudget.STATEMENTS.bytes());
    assertThatNothingIsLeft();
  }

  private StartRehearsal rehearsal(boolean hasTls, int queries, String sqlite) throws IOException {
    FleetFile real = PrivateFleet.plan().with("node_tls", hasTls).with("edge_tls", hasTls);
    return new StartRehearsal(real, () -> sqlite, temp.resolve("rehearsal"), memory, queries);
  }

  private void assertThatNothingIsLeft() throws IOException, InterruptedException {
    for (int waits = 0; !threads().isEmpty() && waits < 100; waits++) {
      Thread.sleep(Duration.ofMillis(100));
    }
    assertThat(threads()).as("the rehearsal's threads").isEmpty();
    assertThat(temp).isEmptyDirectory();
    assertThat(memory.totalDrawn()).isZero();
    for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
      if (Files.isSymbolicLink(descriptor)) {
        assertThat(Files.readSymbolicLink(descriptor).toString()).doesNotStartWith(temp.toString());
      }
    }
  }

  private static List<String> threads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(it -> it.getThreadGroup() instanceof ThreadGroup group && isCast(group))
        .map(Thread::getName)
        .toList();
  }

  private static boolean isCast(ThreadGroup group) {
    return group.getName().equals("rehearsal");
  }
}
