package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A local cluster with node TLS, in which each host is started on cores of its own.
 *
 * @param program the {@code flotilla} command that the nodes come from
 */
record PinnedCluster(Path program, Path dir, Cores cores) {
  /** The target's sites have 18 GiB for five cores. */
  private static final double MEMORY_MIB_A_CORE = 18_432 / 5.0;

  private static final long LEAST_MEMORY_MIB = 4_096;

  /** Stops the folder's nodes if they run, and starts them with their data and this program. */
  ClusterFile start(int port, int sites, int siteDelayMillis)
      throws IOException, InterruptedException {
    stop();
    flotilla("warm");
    flotilla(
        "up",
        "--detach",
        "--node-tls",
        "--dir=" + dir,
        "--port=" + port,
        "--sites=" + sites,
        "--site-delay=" + siteDelayMillis,
        "--nodes-per-site=" + cores.hosts().size() / sites);
    // A JVM counts its cores once, so the nodes are started anew.
    stop();
    ClusterFile unpinned = ClusterFile.read(dir);
    Iterator<List<Integer>> free = cores.hosts().iterator();
    List<Node> nodes = new ArrayList<>();
    for (Node node : unpinned.nodes()) {
      nodes.add(pin(node, node.roles().contains("host") ? free.next() : cores.control()));
    }
    try (LocalFleet fleet = new LocalFleet(with(unpinned, nodes))) {
      fleet.start(nodes);
      fleet.awaitHealth();
    }
    return recordPids(with(unpinned, nodes));
  }

  /** Writes {@code cluster.json} with the processes that run now, for profilers. */
  ClusterFile recordPids(ClusterFile cluster) throws IOException {
    List<Node> nodes =
        cluster.nodes().stream()
            .map(node -> with(node, LocalFleet.process(node).pid(), node.command()))
            .toList();
    Files.write(dir.resolve(ClusterFile.NAME), with(cluster, nodes).toJson());
    return with(cluster, nodes);
  }

  void stop() throws IOException, InterruptedException {
    if (MoreFiles.listFiles(Files.createDirectories(dir)).contains(dir.resolve(ClusterFile.NAME))) {
      flotilla("down", "--dir=" + dir);
    }
  }

  /** Takes this process off the hosts' cores. */
  void standAside() throws IOException, InterruptedException {
    run(
        List.of(
            "taskset",
            "-acp",
            Cores.asList(cores.generator()),
            Long.toString(ProcessHandle.current().pid())));
  }

  private static Node pin(Node node, List<Integer> cores) {
    List<String> command = new ArrayList<>(List.of("taskset", "-c", Cores.asList(cores)));
    command.addAll(node.command());
    command.removeIf(option -> option.startsWith("-XX:ActiveProcessorCount="));
    return with(node, node.pid(), command);
  }

  private static Node with(Node node, long pid, List<String> command) {
    return new Node(
        node.name(),
        node.site(),
        node.region(),
        node.roles(),
        pid,
        node.dataDir(),
        node.metricsUrl(),
        command);
  }

  private static ClusterFile with(ClusterFile cluster, List<Node> nodes) {
    return new ClusterFile(cluster.adminToken(), cluster.edges(), nodes);
  }

  private void flotilla(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(program.toString()));
    command.addAll(List.of(arguments));
    run(command);
  }

  private void run(List<String> command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    long memoryMib =
        Math.max(LEAST_MEMORY_MIB, Math.round(cores.ofLargestHost() * MEMORY_MIB_A_CORE));
    builder.environment().putIfAbsent("FLOTILLA_MEMORY_MIB", Long.toString(memoryMib));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    checkState(process.waitFor() == 0, "%s failed:\n%s", String.join(" ", command), output);
  }
}
