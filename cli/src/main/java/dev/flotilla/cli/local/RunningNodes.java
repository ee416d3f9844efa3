package dev.flotilla.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The nodes that run from a fleet file on this machine, whoever started them. */
record RunningNodes(Path fleetFile) {
  /** As {@code bin/flotilla} names it on each node's command line. */
  static final String MAIN_CLASS = "dev.flotilla.cli.Main";

  private static final Duration CLEAN_STOP = Duration.ofSeconds(15);
  private static final Duration REAPING = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(20);

  boolean any() {
    return !list().isEmpty();
  }

  private List<ProcessHandle> list() {
    return ProcessHandle.allProcesses().filter(this::isNode).toList();
  }

  /** Stops the nodes, by force if they have not stopped cleanly in time, and counts them. */
  int stop() {
    List<ProcessHandle> nodes = list();
    nodes.forEach(ProcessHandle::destroy);
    await(CLEAN_STOP, () -> nodes.stream().noneMatch(this::isNode));
    nodes.stream().filter(this::isNode).forEach(ProcessHandle::destroyForcibly);
    // A dying process loses its arguments before its ports. One that nobody reaps never goes.
    await(REAPING, () -> nodes.stream().noneMatch(ProcessHandle::isAlive));
    return nodes.size();
  }

  private boolean isNode(ProcessHandle process) {
    List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
    int flag = arguments.indexOf("--fleet");
    if (!arguments.contains(MAIN_CLASS) || flag < 0 || flag + 1 == arguments.size()) {
      return false;
    }
    Path workingDir = Path.of("/proc", Long.toString(process.pid()), "cwd");
    try {
      return workingDir.resolve(arguments.get(flag + 1)).toRealPath().equals(fleetFile);
    } catch (IOException _) {
      return arguments.get(flag + 1).equals(fleetFile.toString());
    }
  }

  private static void await(Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
