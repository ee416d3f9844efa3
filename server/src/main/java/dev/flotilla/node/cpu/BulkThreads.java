package dev.flotilla.node.cpu;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Pattern;

/**
 * The threads that want a core for long, and that no query waits for: the JVM's second compiler,
 * the collector's concurrent work, and the store's checkpoints, flushes and compactions. Where
 * cores are few, each would otherwise halve the loop's speed while it runs. See
 * journal/slowest-percent.md.
 */
public final class BulkThreads {
  /** They still get some of a busy core, since a pause of the JVM, or a flush, may wait for one. */
  private static final int WEIGHT_DIVISOR = 9;

  /** Linux keeps 15 bytes of a thread's name. */
  private static final Pattern NAMES =
      Pattern.compile("C2 CompilerThre|G1 (Conc|Refine)#\\d+|checkpoint|rocksdb:(low|high)");

  /** Every write waits for it, and it needs a core only for moments. See journal/write-tail.md. */
  private static final Pattern SYNC = Pattern.compile("sync");

  private BulkThreads() {}

  /**
   * Lowers their priority, and lets the log's sync thread pass every other. With the node's JVM
   * options, the first of each kind exists once its store is open.
   */
  public static void giveWay() throws IOException {
    for (int threadId : threadIds(NAMES)) {
      new Niceness(threadId).shareWith(WEIGHT_DIVISOR);
    }
    for (int threadId : threadIds(SYNC)) {
      new Niceness(threadId).shortenTurns();
    }
  }

  /** Makes further threads of their priority. */
  public static ThreadFactory among(ThreadFactory threads) {
    return Niceness.sharing(WEIGHT_DIVISOR, threads);
  }

  private static List<Integer> threadIds(Pattern names) throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isNamed(thread, names)) {
          ids.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  static boolean isNamed(Path thread, Pattern names) {
    try {
      return names.matcher(Files.readString(thread.resolve("comm")).strip()).matches();
    } catch (IOException ended) {
      return false;
    }
  }
}
