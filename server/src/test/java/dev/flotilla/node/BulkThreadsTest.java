package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BulkThreadsTest {
  /** In a JVM of its own, because a priority cannot be raised again. */
  @Test
  void bulkThreadsAloneLosePriority() throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=4",
                "-XX:+UseSerialGC",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .start();
    List<String> compilerAndMain = child.inputReader().lines().toList();

    int ordinary = nicenessOf("thread-self");
    assertThat(child.waitFor()).isZero();
    assertThat(compilerAndMain)
        .map(Integer::valueOf)
        .containsExactly(Math.max(ordinary, 10), ordinary);
  }

  private static int nicenessOf(String thread) throws IOException {
    String status = Files.readString(Path.of("/proc", thread, "stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')'))).get(17));
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      // A thread names itself when it first runs.
      for (int looks = 0; looks < 6_000 && BulkThreads.threadIds().isEmpty(); looks++) {
        Thread.sleep(10);
      }
      BulkThreads.giveWay();
      System.out.println(nicenessOf("self/task/" + BulkThreads.threadIds().getFirst()));
      System.out.println(nicenessOf("thread-self"));
    }
  }
}
