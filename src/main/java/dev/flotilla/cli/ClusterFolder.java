package dev.flotilla.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.flotilla.node.FleetFile;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The folder of a local cluster, and the processes that run from it. */
record ClusterFolder(Path path) {
  private static final Duration CLEAN_STOP = Duration.ofSeconds(15);
  private static final Duration REAPING = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(20);

  /** Processes are known by the path in their arguments, so it has one spelling. */
  static ClusterFolder at(Path path) throws IOException {
    return new ClusterFolder(path.toRealPath());
  }

  Path fleetFile() {
    return path.resolve(FleetFile.NAME);
  }

  Path dataDir(String node) {
    return path.resolve("nodes").resolve(node);
  }

  Path logs() {
    return path.resolve("logs");
  }

  Path log(String node) {
    return logs().resolve(node + ".log");
  }

  /** Where a node's standard output and error go, which hold only its last words. */
  Path output(String node) {
    return logs().resolve(node + ".out");
  }

  /** Copies this program in, so that a rebuild disturbs no node and no restart. */
  void installProgram() throws IOException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(program()), RecursiveDeleteOption.ALLOW_INSECURE);
    URL ownJar = Main.class.getProtectionDomain().getCodeSource().getLocation();
    for (Path file :
        MoreFiles.listFiles(Path.of(URI.create(ownJar.toString())).resolveSibling(""))) {
      // An AOT cache knows its jars by their sizes and times.
      Files.copy(file, program().resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /**
   * The program's own if it came with one. Otherwise the nodes make one, which outlasts the copy.
   */
  private AotCache cache() {
    Path copied = program().resolve("node.aot");
    return new AotCache(Files.exists(copied) ? copied : path.resolve("node.aot"));
  }

  private Path program() {
    return path.resolve("program");
  }

  /** The command that starts one of a cluster of {@code nodes}. */
  List<String> command(String node, int nodes) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Resources.readLines(Resources.getResource("node-jvm.options"), UTF_8).stream()
        .filter(line -> line.startsWith("-"))
        .map(line -> line.replace("\"", "")) // As the JVM does when it reads the file itself.
        .forEach(command::add);
    if (nodes > 2 * Runtime.getRuntime().availableProcessors()) {
      // The optimising compilers would take every core after a start, and calls would miss their
      // deadlines.
      command.add("-XX:TieredStopAtLevel=1");
    }
    if (2 * nodes > Runtime.getRuntime().availableProcessors()) {
      // Each would take the machine's cores for its own, and start loops that have none to run on.
      command.add("-Dflotilla.fronts=0");
    }
    command.add("-XX:ErrorFile=" + logs().resolve(node + ".crash"));
    command.addAll(cache().jvmOptions());
    String extra = System.getenv().getOrDefault("FLOTILLA_JAVA_OPTS", "");
    Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(extra).forEach(command::add);
    Collections.addAll(command, "-cp", program() + "/flotilla.jar", Main.class.getName(), "node");
    Collections.addAll(command, "--fleet", fleetFile().toString(), "--name", node);
    Collections.addAll(command, "--dir", dataDir(node).toString(), "--log", log(node).toString());
    return command;
  }

  /** Every node that runs from this folder, whoever started it. */
  List<ProcessHandle> runningNodes() {
    return ProcessHandle.allProcesses().filter(this::isNode).toList();
  }

  /** Stops the nodes, by force if they have not stopped cleanly in time, and counts them. */
  int stopNodes() {
    List<ProcessHandle> nodes = runningNodes();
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
    if (!arguments.contains(Main.class.getName()) || flag < 0 || flag + 1 == arguments.size()) {
      return false;
    }
    Path workingDir = Path.of("/proc", Long.toString(process.pid()), "cwd");
    try {
      return workingDir.resolve(arguments.get(flag + 1)).toRealPath().equals(fleetFile());
    } catch (IOException _) {
      return arguments.get(flag + 1).equals(fleetFile().toString());
    }
  }

  private static void await(Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
