package dev.flotilla.compare;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The CPU that a system has spent so far, from {@code /proc}. */
final class Cpu {
  private static final double MICROS_PER_TICK = 10_000;

  /** In {@code stat}, after the name: user and system time, and then those of ended children. */
  private static final int FIRST_TIME_FIELD = 11;

  /** Of these processes and all their descendants, whether those are running or have ended. */
  static double micros(List<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .mapToDouble(process -> micros(read(folder(process).resolve("stat")), 4))
        .sum();
  }

  /** Gives the share of a core that each process, without its descendants, has used since now. */
  static Supplier<List<Long>> percentsFromNow(List<ProcessHandle> processes) {
    ToDoubleFunction<ProcessHandle> spent = it -> micros(read(folder(it).resolve("stat")), 2);
    Map<ProcessHandle, Double> before = Maps.toMap(processes, spent::applyAsDouble);
    long startNanos = System.nanoTime();
    return () ->
        processes.stream()
            .map(it ->
                Math.round(
                    1e5
                        * (spent.applyAsDouble(it) - before.get(it))
                        / (System.nanoTime() - startNanos)))
            .toList();
  }

  /** Of the compiler threads that these processes have now, if they are JVMs. */
  static double compilerMicros(List<ProcessHandle> processes) throws IOException {
    double micros = 0;
    for (ProcessHandle process : processes) {
      for (Path thread : compilers(process)) {
        micros += micros(read(thread.resolve("stat")), 2);
      }
    }
    return micros;
  }

  /** The folders of a JVM's compiler threads, which are named by their ids. */
  static List<Path> compilers(ProcessHandle process) throws IOException {
    return MoreFiles.listFiles(folder(process).resolve("task")).stream()
        .filter(thread -> read(thread.resolve("comm")).contains(" CompilerThre"))
        .toList();
  }

  private static double micros(String stat, int fields) {
    return MICROS_PER_TICK
        * Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(stat.substring(stat.lastIndexOf(')') + 1))
            .skip(FIRST_TIME_FIELD)
            .limit(fields)
            .mapToLong(Long::parseLong)
            .sum();
  }

  private static Path folder(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }

  private static String read(Path stat) {
    try {
      return Files.readString(stat);
    } catch (IOException ended) {
      return "";
    }
  }

  private Cpu() {}
}
