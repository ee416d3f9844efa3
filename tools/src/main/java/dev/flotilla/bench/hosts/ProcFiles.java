package dev.flotilla.bench.hosts;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * What Linux says of a process. Unlike a scrape of its metrics, asking costs the process nothing.
 */
final class ProcFiles {
  private ProcFiles() {}

  static Path of(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }

  static String status(Path process, String field) throws IOException {
    return Files.readAllLines(process.resolve("status")).stream()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow();
  }

  static long residentMib(Path process) throws IOException {
    return Long.parseLong(status(process, "VmRSS").replace(" kB", "")) >> 10;
  }

  /** The CPU of the threads that live now, by their names without numbers. */
  static Map<String, Long> nanosByThread(Path process) throws IOException {
    Map<String, Long> nanos = new TreeMap<>();
    for (Path thread : MoreFiles.listFiles(process.resolve("task"))) {
      try {
        String name = Files.readString(thread.resolve("comm"));
        String ran =
            Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat"))).getFirst();
        nanos.merge(
            CharMatcher.anyOf("0123456789#- \n").trimTrailingFrom(name),
            Long.valueOf(ran),
            Long::sum);
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return nanos;
  }
}
