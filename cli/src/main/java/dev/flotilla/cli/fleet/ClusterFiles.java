package dev.flotilla.cli.fleet;

import dev.flotilla.client.ClusterFile;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** Writes {@code cluster.json}, which is a fleet as its tools see it. */
public final class ClusterFiles {
  private ClusterFiles() {}

  public static ClusterFile.Node node(
      NodeEntry node, long pid, String dataDir, List<String> command) {
    return new ClusterFile.Node(
        node.name(),
        node.site(),
        node.region(),
        roles(node),
        pid,
        dataDir,
        node.metricsUrl(),
        command);
  }

  static List<String> roles(NodeEntry node) {
    return node.roles().stream().map(Role::label).toList();
  }

  public static ClusterFile write(Path folder, FleetFile fleet, List<ClusterFile.Node> nodes)
      throws IOException {
    ClusterFile cluster = new ClusterFile(fleet.adminToken(), edges(fleet, fleet::edgeUrl), nodes);
    PrivateFiles.write(folder.resolve(ClusterFile.NAME), cluster.toJson());
    return cluster;
  }

  static List<ClusterFile.Edge> edges(FleetFile fleet, Function<NodeEntry, URI> url) {
    return fleet.nodes().stream()
        .filter(node -> node.has(Role.EDGE) && !node.drains())
        .map(node -> new ClusterFile.Edge(node.site(), node.region(), url.apply(node)))
        .toList();
  }
}
