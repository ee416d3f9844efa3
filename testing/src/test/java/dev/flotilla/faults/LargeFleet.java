package dev.flotilla.faults;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.EDGE;
import static dev.flotilla.fleet.Role.HOST;
import static dev.flotilla.fleet.Role.ROUTING;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.Authority;
import dev.flotilla.node.Delays;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Forty sites in eight regions on one machine, over real sockets with TLS and delays. The first
 * region also has the centre. A JVM runs one or more whole regions.
 */
final class LargeFleet implements AutoCloseable {
  /** It always has a JVM of its own. */
  static final String LAST_REGION = "region-8";

  private static final int REGIONS = 8;
  private static final int SITES_PER_REGION = 5;
  private static final Delays DELAYS = new Delays(100.0, 2.0);

  /** More would save compiling, but might need more open files than a process may have. */
  private static final int NODES_PER_JVM = 20;

  private final Http http = new Http();
  private final List<SharedJvm> jvms = new ArrayList<>();
  private final FleetFile file;

  /** A site's only node has every role. With more, two are routing replicas and nothing else. */
  LargeFleet(int nodesPerSite, int firstPort, Path folder) throws IOException {
    file =
        FleetFile.generate(layOut(nodesPerSite, firstPort))
            .with("node_tls", true)
            .with("delays", DELAYS);
    file.write(folder.resolve(FleetFile.NAME));
    Authority authority = new Authority(file, folder);
    for (NodeEntry node : file.nodes()) {
      authority.issue(node, folder);
    }
    List<String> others =
        file.nodes().stream().map(NodeEntry::region).distinct().limit(REGIONS - 1).toList();
    int regionsPerJvm = Math.max(1, NODES_PER_JVM / (SITES_PER_REGION * nodesPerSite));
    for (List<String> regions : Lists.partition(others, regionsPerJvm)) {
      List<NodeEntry> nodes = regions.stream().flatMap(it -> nodesIn(it).stream()).toList();
      jvms.add(new SharedJvm(String.join("+", regions), nodes, folder));
    }
    jvms.add(new SharedJvm(LAST_REGION, nodesIn(LAST_REGION), folder));
  }

  private static List<NodeEntry> layOut(int nodesPerSite, int firstPort) {
    int routingOnly = Math.min(2, nodesPerSite - 1);
    List<Role> serving = routingOnly == 0 ? List.of(EDGE, ROUTING, HOST) : List.of(EDGE, HOST);
    List<List<Role>> site = new ArrayList<>(Collections.nCopies(routingOnly, List.of(ROUTING)));
    site.addAll(Collections.nCopies(nodesPerSite - routingOnly, serving));
    List<NodeEntry> nodes = new ArrayList<>();
    for (int index = 0; index < REGIONS * SITES_PER_REGION; index++) {
      String region = "region-" + (1 + index / SITES_PER_REGION);
      Layout.addSite(nodes, "site-" + (index + 1), region, site, firstPort);
    }
    Layout.addSite(
        nodes, Layout.CENTRAL, Layout.REGION, Collections.nCopies(2, List.of(CONTROL)), firstPort);
    return nodes;
  }

  void start() throws IOException {
    for (SharedJvm jvm : jvms) {
      jvm.launch();
    }
    for (SharedJvm jvm : jvms) {
      jvm.awaitListening();
    }
  }

  ClusterFile cluster() {
    return Fleet.clusterOf(file);
  }

  SharedJvm lastRegion() {
    return jvms.getLast();
  }

  List<NodeEntry> nodesIn(String region) {
    return file.nodes().stream().filter(node -> node.region().equals(region)).toList();
  }

  /** Waits until the status is ready, with every node answering and nothing stuck. */
  void awaitReady(Duration limit) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    AdminClient admin =
        new EdgeClient(http, cluster().edges().getFirst().url(), Duration.ofSeconds(10))
            .admin(file.adminToken());
    while (true) {
      for (SharedJvm jvm : jvms) {
        jvm.checkRunning();
      }
      Reply<JsonNode> status = admin.status().join();
      if (status.ok()
          && status.value().path("ready").asBoolean()
          && status.value().path("stuck").isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        Object reason = status.ok() ? status.value().path("stuck") : status.message();
        throw new IOException("the fleet is not ready after %s: %s".formatted(limit, reason));
      }
      Thread.sleep(1_000);
    }
  }

  @Override
  public void close() {
    jvms.forEach(SharedJvm::kill);
    http.close();
  }
}
