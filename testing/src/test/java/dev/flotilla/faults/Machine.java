package dev.flotilla.faults;

import static java.lang.ProcessBuilder.Redirect.appendTo;

import dev.flotilla.cli.Main;
import dev.flotilla.fleet.Role;
import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One node's process, disk and clock. */
final class Machine {
  private static final int START_AGAIN = 75;
  private static final Duration START_TIME = Duration.ofMinutes(1);

  /** Held by the one fault that may stop or start this machine. */
  final ReentrantLock owner = new ReentrantLock(/* fair= */ true);

  private final NodeEntry entry;
  private final FleetFile fleet;
  private final Path log;
  private final Disk disk;
  private final Switches switches;
  private final ProcessBuilder launcher;
  private final Set<Path> marks = new LinkedHashSet<>();
  private volatile Process process;

  /** {@code run} holds the program, its JVM options and the compiled {@code faults.c}. */
  Machine(NodeEntry entry, FleetFile fleet, Path run) throws IOException {
    this.entry = entry;
    this.fleet = fleet;
    Path home = Files.createDirectories(run.resolve("machines").resolve(entry.name()));
    Path fleetFile = home.resolve(FleetFile.NAME);
    fleet.write(fleetFile);
    log = run.resolve(entry.name() + ".log");
    disk = new Disk(Files.createDirectory(home.resolve("disk")));
    switches = Switches.allOff(home.resolve("switches"));
    launcher =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + run.resolve("node-jvm.options"),
                "-XX:ActiveProcessorCount=2",
                "-Dflotilla.fronts=" + Layout.clientLoops(entry),
                "-Dflotilla.checkOwners=true",
                "-Djava.io.tmpdir=" + home,
                "-XX:AOTCache=" + run.resolve("program/node.aot"),
                "-cp",
                run.resolve("program/flotilla.jar").toString(),
                Main.class.getName(),
                "node",
                "--fleet=" + fleetFile,
                "--name=" + entry.name(),
                "--dir=" + disk.folder(),
                "--log=" + log)
            .directory(home.toFile())
            .redirectErrorStream(true)
            .redirectOutput(appendTo(run.resolve(entry.name() + ".out").toFile()));
    launcher.command().addAll(2, MemoryBudget.jvmOptions());
    launcher.environment().put("LD_PRELOAD", run.resolve("faults.so").toString());
    launcher.environment().put("FAULT_SWITCHES", switches.file().toString());
    launcher.environment().put("FLOTILLA_MARK_DIR", home.resolve("marks").toString());
    launcher.environment().put("FAULT_DISK", disk.folder() + "/");
  }

  String name() {
    return entry.name();
  }

  NodeEntry entry() {
    return entry;
  }

  /** Another machine, as this one's file has it. */
  NodeEntry sees(Machine other) {
    return fleet.node(other.name());
  }

  boolean isCentral() {
    return entry.has(Role.CONTROL);
  }

  Disk disk() {
    return disk;
  }

  Switches switches() {
    return switches;
  }

  Path log() {
    return log;
  }

  /** As systemd would, it starts a node again that has exited in order to be. */
  synchronized boolean isRunning() {
    if (process == null || process.isAlive()) {
      return process != null;
    }
    if (process.exitValue() != START_AGAIN) {
      return false;
    }
    try {
      launch();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void launch() throws IOException {
    process = launcher.start();
    process.onExit().thenRun(this::isRunning);
  }

  /** Returns false if the node exits instead. Its metrics port is the last that it opens. */
  boolean awaitListening() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + START_TIME.toNanos();
    while (isRunning()) {
      try (var _ = new Socket(entry.host(), entry.metricsPort())) {
        noteMarks();
        return true;
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(name() + " is not listening after " + START_TIME, e);
        }
        Thread.sleep(50);
      }
    }
    return false;
  }

  /** Finds what the node keeps in shared memory, which a reboot loses. */
  private void noteMarks() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          Path file = Files.readSymbolicLink(descriptor);
          if (file.startsWith("/dev/shm")) {
            marks.add(file);
          }
        } catch (NoSuchFileException _) {
          // It was closed just now.
        }
      }
    }
  }

  void signal(String signal) throws IOException, InterruptedException {
    // The id of a process that has ended may be another's by now.
    if (!process.isAlive()) {
      throw new IOException(name() + " has ended, and cannot take SIG" + signal);
    }
    Shell.run("kill", "-" + signal, process.pid());
  }

  /** Returns whether the process ended in time. */
  boolean awaitExit(Duration limit) throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (isRunning()) {
      if (!process.waitFor(Duration.ofNanos(deadline - System.nanoTime()))) {
        return false;
      }
    }
    return true;
  }

  void kill() throws InterruptedException {
    while (isRunning()) {
      process.destroyForcibly().waitFor();
    }
  }

  void forgetSharedMemory() throws IOException {
    for (Path mark : marks) {
      Files.deleteIfExists(mark);
    }
  }

  void losePower(RandomGenerator random) throws IOException, InterruptedException {
    kill();
    disk.dropUnsyncedWrites(random);
    forgetSharedMemory();
  }

  @Override
  public String toString() {
    return name();
  }
}
