package dev.flotilla.faults;

import static java.lang.ProcessBuilder.Redirect.appendTo;

import com.google.common.io.Resources;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.Node;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * One process that runs many nodes. Each has its own loop, sockets and store. They share the JVM's
 * classes, compiled code and heap, which are most of what a lightly loaded node costs.
 */
final class SharedJvm {
  private static final String STARTED = "All nodes are listening.";

  private final Path log;
  private final ProcessBuilder launcher;
  private Process process;

  /** {@code folder} holds the fleet file, and gets the nodes' data and the log {@code name.log}. */
  SharedJvm(String name, List<NodeEntry> nodes, Path folder) throws IOException {
    log = folder.resolve(name + ".log");
    Path options = folder.resolve("node-jvm.options");
    Files.write(options, Resources.toByteArray(Resources.getResource("node-jvm.options")));
    launcher =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + options,
                "-Xmx1536m",
                "-XX:MaxDirectMemorySize=4g",
                "-XX:ActiveProcessorCount=2",
                "-XX:-UseTransparentHugePages",
                "-XX:TieredStopAtLevel=1",
                "-XX:ReservedCodeCacheSize=128m",
                "-XX:ErrorFile=" + folder.resolve(name + ".crash"),
                "-Dflotilla.reserve.mib=1",
                "-Dlogback.configurationFile=logback-stderr.xml",
                "-Djava.io.tmpdir=" + Files.createDirectories(folder.resolve("tmp").resolve(name)),
                "-cp",
                System.getProperty("java.class.path"),
                SharedJvm.class.getName(),
                folder.toString())
            .redirectError(appendTo(log.toFile()));
    nodes.forEach(node -> launcher.command().add(node.name()));
  }

  /** Takes the folder and the nodes' names. It ends with its standard input, so with the test. */
  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    Path sharedMemory = Files.createDirectories(folder.resolve("shm"));
    for (String node : List.of(arguments).subList(1, arguments.length)) {
      Path dataDir = folder.resolve("data").resolve(node);
      Node.start(
          folder.resolve(FleetFile.NAME), node, dataDir, sharedMemory, folder.resolve("marks"));
    }
    System.out.println(STARTED);
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  void launch() throws IOException {
    process = launcher.start();
  }

  void awaitListening() throws IOException {
    if (process.inputReader().lines().noneMatch(STARTED::equals)) {
      throw new IOException("the nodes did not start; see " + log);
    }
  }

  void checkRunning() throws IOException {
    if (!process.isAlive()) {
      throw new IOException("a node has stopped its JVM; see " + log);
    }
  }

  void kill() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
