package dev.flotilla.node.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkThreadsTest {
  private static final List<String> BULK = List.of("C2 CompilerThre", "G1 Conc#0", "G1 Refine#0");

  /** Every query waits for the first two during a pause. */
  private static final List<String> URGENT =
      List.of("GC Thread#0", "VM Thread", "C1 CompilerThre", "sync");

  /** In a JVM of its own, because a priority cannot be raised again. */
  @Test
  void bulkThreadsAloneLosePriority() throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=4",
                "-XX:+UseG1GC",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-XX:CICompilerCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .start();
    List<String> levels = child.inputReader().lines().toList();

    int ordinary = nicenessOf(Path.of("/proc/thread-self"));
    assertThat(child.waitFor()).isZero();
    assertThat(levels)
        .contains("main " + ordinary)
        .containsAll(URGENT.stream().map(name -> name + " " + ordinary).toList())
        .containsAll(BULK.stream().map(name -> name + " " + Math.max(ordinary, 10)).toList());
  }

  private static int nicenessOf(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')'))).get(17));
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Thread.ofPlatform().name("sync").daemon().start(new Semaphore(0)::acquireUninterruptibly);
      List<String> names = Stream.concat(BULK.stream(), URGENT.stream()).toList();
      // A thread names itself when it first runs.
      for (int looks = 0; looks < 6_000 && !threads().keySet().containsAll(names); looks++) {
        Thread.sleep(10);
      }
      BulkThreads.giveWay();
      for (Map.Entry<String, Path> thread : threads().entrySet()) {
        System.out.println(thread.getKey() + " " + nicenessOf(thread.getValue()));
      }
      System.out.println("main " + nicenessOf(Path.of("/proc/thread-self")));
    }

    private static Map<String, Path> threads() throws IOException {
      Map<String, Path> byName = new HashMap<>();
      for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
        byName.put(Files.readString(thread.resolve("comm")).strip(), thread);
      }
      return byName;
    }
  }
}
