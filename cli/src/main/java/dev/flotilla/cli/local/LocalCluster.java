package dev.flotilla.cli.local;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.fleet.ClusterFiles;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.restore.ShardRestores;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.node.Authority;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import java.io.File;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The processes that one {@code flotilla up} starts. */
final class LocalCluster {
  private static final Duration START_TIME = Duration.ofMinutes(2);
  private static final Duration PROBE_TIME = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  private final ClusterFolder folder;
  private final FleetFile fleet;
  private final Map<String, Process> processes = new LinkedHashMap<>();

  LocalCluster(ClusterFolder folder, FleetFile fleet) {
    this.folder = folder;
    this.fleet = fleet;
  }

  static void checkPortsAreFree(FleetFile fleet) throws IOException {
    for (NodeEntry node : fleet.nodes()) {
      for (int port : node.ports()) {
        try (ServerSocket probe = new ServerSocket()) {
          probe.bind(node.listenAddress(port));
        } catch (IOException e) {
          throw new IOException(
              "cannot use port %s (%s); choose other ports with --port"
                  .formatted(port, e.getMessage()),
              e);
        }
      }
    }
  }

  /** Starts every node, in a session of its own so that only {@code down} or a hook stops it. */
  ClusterFile start() throws IOException {
    folder.installProgram();
    Files.createDirectories(folder.logs());
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (NodeEntry node : fleet.nodes()) {
      if (fleet.nodesUseTls()) {
        new Authority(fleet, folder.path()).issue(node, folder.path());
      }
      List<String> command = folder.command(node.name(), fleet);
      ProcessBuilder builder = new ProcessBuilder("setsid"); // It execs, so the pid is the JVM's.
      builder.command().addAll(command);
      Process process =
          builder
              .directory(folder.path().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(folder.output(node.name()).toFile())
              .start();
      processes.put(node.name(), process);
      String dataDir = folder.dataDir(node.name()).toString();
      nodes.add(ClusterFiles.node(node, process.pid(), dataDir, command));
    }
    return ClusterFiles.write(folder.path(), fleet, nodes);
  }

  /**
   * For a cluster whose catalog has been restored. Shards that have a copy stay as they are. False
   * if deleted databases are still to be brought back.
   */
  boolean restoreShards(Http http, ClusterFile cluster) throws IOException, InterruptedException {
    await(http, cluster, status -> status.hasNonNull("sequencer") && hasEveryReplica(status));
    EdgeClient edge = new EdgeClient(http, cluster.edges().getFirst().url(), START_TIME);
    ManagementClient admin = new ManagementClient(edge, "/admin/v1", cluster.adminToken());
    ShardRestores restores = new ShardRestores(admin, folder.path(), /* acceptOlder= */ false);
    restores.restoreAll();
    try {
      restores.recoverDeleted();
      return true;
    } catch (IOException e) {
      // A failure would stop the nodes, which the remedy needs.
      System.err.println("error: " + e.getMessage());
      return false;
    }
  }

  /** Until its members answer, a shard that an earlier run restored seems to have no copy. */
  private static boolean hasEveryReplica(JsonNode status) {
    JsonNode shards = status.path("shards");
    return !shards.isEmpty()
        && shards
            .valueStream()
            .allMatch(shard -> shard.path("replicas").size() >= shard.path("members").size());
  }

  void awaitReady(Http http, ClusterFile cluster) throws IOException, InterruptedException {
    await(http, cluster, status -> status.path("ready").asBoolean());
  }

  /** A new fleet can be ready a moment before it has raised its level. */
  void awaitNewestLevel(Http http, ClusterFile cluster) throws IOException, InterruptedException {
    await(http, cluster, status -> isAtNewestLevel(status.path("upgrade")));
  }

  private static boolean isAtNewestLevel(JsonNode upgrade) {
    return upgrade.path("level").equals(upgrade.path("newest_level"));
  }

  /** Waits until every edge gives such a status. Throws if a node dies or the time runs out. */
  private void await(Http http, ClusterFile cluster, Predicate<JsonNode> isReady)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + START_TIME.toNanos();
    for (ClusterFile.Edge edge : cluster.edges()) {
      var admin = new EdgeClient(http, edge.url(), PROBE_TIME).admin(cluster.adminToken());
      Reply<JsonNode> status = admin.status().join();
      while (!status.ok() || !isReady.test(status.value())) {
        Optional<String> dead = firstDead();
        if (dead.isPresent()) {
          throw new IOException(obituary(dead.get()));
        }
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "the cluster was not ready after %s s: %s%nThe logs are in %s"
                  .formatted(
                      START_TIME.toSeconds(),
                      status.ok() ? status.value().path("stuck") : status.message(),
                      folder.logs()));
        }
        Thread.sleep(POLL);
        status = admin.status().join();
      }
    }
  }

  /** Reports each node that crashes. Returns once no node runs, not even one started by hand. */
  void watch() throws IOException, InterruptedException {
    while (!processes.isEmpty() || folder.runningNodes().any()) {
      Optional<String> dead = firstDead();
      if (dead.isPresent() && exitValue(dead.get()) != 0) {
        System.err.println(obituary(dead.get()));
      }
      dead.ifPresent(processes::remove);
      Thread.sleep(POLL);
    }
  }

  private Optional<String> firstDead() {
    return processes.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private int exitValue(String node) {
    return requireNonNull(processes.get(node)).exitValue();
  }

  private String obituary(String node) throws IOException {
    return "node %s exited with status %s; its log is %s%n%s"
        .formatted(node, exitValue(node), folder.log(node), Files.readString(folder.output(node)))
        .strip();
  }
}
