package dev.flotilla.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.flotilla.fleet.Role;
import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.node.FleetFile;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The folder of a local cluster, and the commands that run nodes from it. */
record ClusterFolder(Path path) {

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
    URL ownJar = ClusterFolder.class.getProtectionDomain().getCodeSource().getLocation();
    for (Path file :
        MoreFiles.listFiles(Path.of(URI.create(ownJar.toString())).resolveSibling(""))) {
      // An AOT cache knows its jars by their sizes and times.
      Files.copy(file, program().resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** There is one if {@code flotilla warm} was run before the program was copied. */
  private AotCache cache() {
    return new AotCache(program().resolve("node.aot"));
  }

  private Path program() {
    return path.resolve("program");
  }

  /** The command that starts one node of a fleet that is all on this machine. */
  List<String> command(String node, FleetFile fleet) throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    List<String> command = new ArrayList<>(List.of("env"));
    command.addAll(words(System.getProperty("flotilla.node.environment", "")));
    command.add("FLOTILLA_MARK_DIR=" + path.resolve("marks"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Resources.readLines(Resources.getResource("node-jvm.options"), UTF_8).stream()
        .filter(line -> line.startsWith("-"))
        .map(line -> line.replace("\"", ""))
        .forEach(command::add);
    if (fleet.nodes().size() > 2 * cores) {
      // The optimising compilers would take every core after a start, and calls would miss their
      // deadlines.
      command.add("-XX:TieredStopAtLevel=1");
    }
    // Each would take all the cores for its own, and start threads that have none to run on.
    long hosts = fleet.nodes().stream().filter(it -> it.has(Role.HOST)).count();
    long share = Math.max(Math.min(2, cores), cores / Math.max(1, hosts));
    command.add("-XX:ActiveProcessorCount=" + share);
    command.addAll(MemoryBudget.jvmOptions());
    command.addAll(cache().jvmOptions());
    command.addAll(words(System.getenv().getOrDefault("FLOTILLA_JAVA_OPTS", "")));
    Collections.addAll(
        command, "-cp", program() + "/flotilla.jar", RunningNodes.MAIN_CLASS, "node");
    Collections.addAll(command, "--fleet", fleetFile().toString(), "--name", node);
    Collections.addAll(command, "--dir", dataDir(node).toString(), "--log", log(node).toString());
    return command;
  }

  private static List<String> words(String text) {
    return Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(text);
  }

  RunningNodes runningNodes() {
    return new RunningNodes(fleetFile());
  }
}
