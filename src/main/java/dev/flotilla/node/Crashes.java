package dev.flotilla.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Finds the thread that has crashed the JVM, while the others still run. That thread starts the
 * command of {@code -XX:OnError} and waits for it, and a SQL worker never waits for a process
 * otherwise. So neither a kill nor another thread's crash is blamed on one.
 */
final class Crashes {
  /** The number of the system call {@code wait4}. */
  private static final int WAIT = "aarch64".equals(System.getProperty("os.arch")) ? 260 : 61;

  private Crashes() {}

  static boolean isReportedBy(int threadId) {
    try {
      return Files.readString(Path.of("/proc/self/task/" + threadId + "/syscall"))
          .startsWith(WAIT + " ");
    } catch (IOException hidden) {
      return false;
    }
  }
}
