package dev.flotilla.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.flotilla.runtime.Libc;
import dev.flotilla.storage.StoreFailure;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node that cannot go on, at once: nothing is flushed and nothing more is answered, because
 * its state can no longer be trusted. To the fleet it is a crash like any other.
 */
final class Halt {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
  private static final int CLOSE_RANGE_CLOEXEC = 4;

  private Halt() {}

  /** Never returns. Threads that come second wait here for the end. */
  static synchronized void because(Throwable cause) {
    try {
      if (!(cause instanceof StoreFailure failure)) {
        LOG.error("Stopping the node: thread {} failed", Thread.currentThread().getName(), cause);
      } else if (failure.isHealedByRestart()) {
        LOG.error("Restarting the node with an empty store: {}", failure.getMessage());
        restartInPlace();
      } else {
        LOG.error("Stopping the node: {}", failure.getMessage());
      }
    } catch (Throwable e) {
      LOG.error("Stopping the node, which could not restart itself", e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Runs this process's command again under the same pid, so that no supervisor is needed. */
  private static void restartInPlace() throws Throwable {
    byte[] commandLine = Files.readAllBytes(Path.of("/proc/self/cmdline"));
    Arena arena = Arena.global();
    MemorySegment words =
        arena.allocate(commandLine.length).copyFrom(MemorySegment.ofArray(commandLine));
    MemorySegment arguments = arena.allocate(ADDRESS, commandLine.length + 1L);
    for (int start = 0, count = 0; start < commandLine.length; start++) {
      if (start == 0 || commandLine[start - 1] == 0) {
        arguments.setAtIndex(ADDRESS, count++, words.asSlice(start));
      }
    }
    MemorySegment java = arena.allocateFrom(Path.of("/proc/self/exe").toRealPath().toString());
    // Sockets and locks must not pass to the new program.
    MethodHandle closeRange =
        Libc.function("close_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    if ((int) closeRange.invokeExact(3, Integer.MAX_VALUE, CLOSE_RANGE_CLOEXEC) == 0) {
      Libc.function("execv", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
          .invokeExact(java, arguments);
    }
    throw new IllegalStateException("close_range or execv failed");
  }
}
