package dev.flotilla.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The JVM's second compiler, which wants a core for a new node's first minutes. Where nodes share
 * few cores, their loops would wait for it at every wake-up. See journal/write-queue.md.
 */
public final class OptimizingCompiler {
  /** Its threads still get some of a busy core, since a pause of the JVM may wait for one. */
  private static final int WEIGHT_DIVISOR = 9;

  /** Linux keeps 15 bytes of a thread's name. */
  private static final String THREAD_NAME = "C2 CompilerThre";

  private OptimizingCompiler() {}

  /** Lowers its priority. The node's JVM options start all of its threads before this runs. */
  public static void giveWay() throws IOException {
    for (int threadId : threadIds()) {
      new Niceness(threadId).shareWith(WEIGHT_DIVISOR);
    }
  }

  static List<Integer> threadIds() throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompiler(thread)) {
          ids.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(THREAD_NAME);
    } catch (IOException ended) {
      return false;
    }
  }
}
