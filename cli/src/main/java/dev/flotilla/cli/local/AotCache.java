package dev.flotilla.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The JDK's cache of linked classes and of the profiles of the methods that run, with which a node
 * starts sooner and is slow for less long. It fits one build of the program and of the JDK, so it
 * is made where it is used, by a second JVM that records a {@link Rehearsal}.
 */
record AotCache(Path file) {
  /** Where the launcher keeps the cache, whether or not there is one yet. */
  static final String PROPERTY = "flotilla.aot";

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  static Optional<AotCache> ofThisJvm() {
    return Optional.ofNullable(System.getProperty(PROPERTY)).map(Path::of).map(AotCache::new);
  }

  /** Whether this JVM was given a cache, and found that it fits. */
  static boolean isInUse() {
    return System.getProperty("java.vm.info").contains("sharing")
        && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
            .anyMatch(option -> option.startsWith("-XX:AOTCache="));
  }

  /** The options of a JVM that uses the cache if it is there. */
  List<String> jvmOptions() throws IOException {
    String property = "-D" + PROPERTY + "=" + file;
    return FileChecks.exists(file) ? List.of(property, "-XX:AOTCache=" + file) : List.of(property);
  }

  /** Makes the cache, unless it fits already. Returns whether it did. */
  boolean renew() throws IOException, InterruptedException {
    if (fits()) {
      return false;
    }
    try (FileChannel lock = FileChannel.open(sibling(".lock"), CREATE, WRITE)) {
      lock.lock();
      if (fits()) {
        return false;
      }
      // Always the same folder, so that what a killed rehearsal leaves is cleared by the next.
      Path work = Files.createDirectories(sibling(".work")).toAbsolutePath();
      MoreFiles.deleteDirectoryContents(work, RecursiveDeleteOption.ALLOW_INSECURE);
      try {
        record(work);
      } finally {
        MoreFiles.deleteRecursively(work, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      return true;
    }
  }

  /** This JVM accepted it, or another process has written it since. */
  private boolean fits() throws IOException {
    RuntimeMXBean jvm = ManagementFactory.getRuntimeMXBean();
    return FileChecks.exists(file)
        && (Files.getLastModifiedTime(file).toMillis() > jvm.getStartTime() || isInUse());
  }

  private void record(Path work) throws IOException, InterruptedException {
    Path next = sibling(".next");
    Path log = sibling(".log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The switches decide whether a cache fits. Options with a value could name files in use.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches("(-XX:[+-]|-Xmx|--|-Dio\\.netty).*"))
        .forEach(command::add);
    // JDK 25 can confuse two of the adapters that it saves, and then warns at every start.
    Collections.addAll(command, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");
    Collections.addAll(command, "-XX:AOTCacheOutput=" + next, "-Djava.io.tmpdir=" + work);
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"));
    Collections.addAll(command, Rehearsal.class.getName(), work.toString());
    Process recorder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      if (!recorder.waitFor(PATIENCE) || recorder.exitValue() != 0) {
        throw new IOException("the rehearsal failed; see " + log);
      }
    } finally {
      recorder.destroyForcibly();
    }
    Files.move(next, file, ATOMIC_MOVE);
    Files.delete(log);
  }

  private Path sibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
