package dev.flotilla.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The libraries' threads that want a core for seconds on end: the JVM's second compiler, and
 * RocksDB's compactions. Where cores are few, the loops would wait for them at every wake-up. See
 * journal/write-queue.md and journal/main-job.md.
 */
public final class BulkThreads {
  /** They still get some of a busy core, since a pause of the JVM, or a flush, may wait for one. */
  private static final int WEIGHT_DIVISOR = 9;

  /** Linux keeps 15 bytes of a thread's name. */
  private static final Set<String> NAMES = Set.of("C2 CompilerThre", "rocksdb:low");

  private BulkThreads() {}

  /** Lowers their priority. With the node's JVM options, all exist once its store is open. */
  public static void giveWay() throws IOException {
    for (int threadId : threadIds()) {
      new Niceness(threadId).shareWith(WEIGHT_DIVISOR);
    }
  }

  static List<Integer> threadIds() throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isBulk(thread)) {
          ids.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  private static boolean isBulk(Path thread) {
    try {
      return NAMES.contains(Files.readString(thread.resolve("comm")).strip());
    } catch (IOException ended) {
      return false;
    }
  }
}
