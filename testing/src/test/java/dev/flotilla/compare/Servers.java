package dev.flotilla.compare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Where a target's servers run. */
record Servers(Path dir, Cores cores, int firstPort) {
  Process start(String... command) {
    List<String> pinned = new ArrayList<>(List.of("taskset", "-c", cores.list()));
    pinned.addAll(List.of(command));
    try {
      return new ProcessBuilder(pinned)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void run(String... command) {
    if (start(command).onExit().join().exitValue() != 0) {
      throw new IllegalStateException(String.join(" ", command) + " failed; see " + log());
    }
  }

  /** The kernel would otherwise write new files back later, in the middle of a measure. */
  void flushDisk() {
    run("sync", "--file-system", dir.toString());
  }

  void awaitPort(int port) {
    for (int tries = 0; tries < 300; tries++) {
      try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
        return;
      } catch (IOException notYet) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
    throw new IllegalStateException("nothing listens on port " + port + "; see " + log());
  }

  private Path log() {
    return dir.resolve("servers.log");
  }
}
