package dev.flotilla.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds this process's threads, native ones too. Linux keeps 15 bytes of a thread's name. */
final class NamedThreads {
  private NamedThreads() {}

  /** The kernel's ids. */
  static List<Integer> ids(Predicate<String> isWanted) throws IOException {
    List<Integer> ids = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (hasName(thread, isWanted)) {
          ids.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
    return ids;
  }

  private static boolean hasName(Path thread, Predicate<String> isWanted) {
    try {
      return isWanted.test(Files.readString(thread.resolve("comm")).strip());
    } catch (IOException ended) {
      return false;
    }
  }
}
