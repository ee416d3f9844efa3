package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.flotilla.runtime.Libc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CoreTurnsTest {
  // Fields of a thread's stat file.
  private static final int NICENESS = 18;
  private static final int POLICY = 40;
  private static final String BATCH = "3";

  @Test
  void aThreadThatNeverInterruptsKeepsItsPriority() throws Exception {
    FutureTask<String> stat =
        new FutureTask<>(() -> {
          new Niceness().shareWith(1_000);
          new CoreTurns(Libc.threadId()).neverInterrupt();
          return Files.readString(Path.of("/proc/thread-self/stat"));
        });
    Thread.ofPlatform().name("polite").start(stat);
    List<String> fields = Splitter.on(' ').splitToList(stat.get());

    assertThat(fields.get(POLICY)).isEqualTo(BATCH);
    assertThat(fields.get(NICENESS)).isEqualTo("19");
  }
}
