package dev.flotilla.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster on one machine. Every node of a site is an edge and a host, and its first
 * two are routing replicas. The sites are dealt in order into the regions, and two control nodes
 * stand in a central site of the first region. Edges take the first ports, and then each node takes
 * one for its peers and one for its metrics.
 */
public record LocalLayout(int sites, int nodesPerSite, int regions, int firstPort) {
  public static final LocalLayout DEFAULT = new LocalLayout(3, 1, 1, 7001);

  private static final String CENTRAL = "central";
  private static final int CONTROL_NODES = 2;
  private static final int ROUTING_PER_SITE = 2;
  private static final int SITES_PER_REGION = 5;

  public LocalLayout {
    checkArgument(sites >= 1 && sites <= 100, "--sites must be from 1 to 100");
    checkArgument(nodesPerSite >= 1 && nodesPerSite <= 26, "--nodes-per-site must be from 1 to 26");
    checkArgument(
        regions >= 1 && regions <= sites,
        "--regions must be from 1 to the number of --sites, which is %s",
        sites);
    int lastFirstPort = 65_536 - 3 * sites * nodesPerSite - 2 * CONTROL_NODES;
    checkArgument(
        firstPort >= 1 && firstPort <= lastFirstPort, "--port must be from 1 to %s", lastFirstPort);
  }

  static LocalLayout of(FleetFile fleet) {
    int sites = fleet.topology().sitesWith(Role.EDGE).size();
    int edges = fleet.topology().with(Role.EDGE).size();
    long regions =
        fleet.topology().with(Role.EDGE).stream().map(Topology.Node::region).distinct().count();
    return new LocalLayout(
        sites, edges / sites, (int) regions, fleet.nodes().getFirst().ports().getFirst());
  }

  static int usualRegions(int sites) {
    return Math.max(1, sites / SITES_PER_REGION);
  }

  /** The nodes of a cluster that exists. Release 0.3.0 gave its centre a region of its own. */
  List<NodeEntry> nodesOf(FleetFile existing) {
    return nodes(existing.topology().regionOf(CENTRAL));
  }

  public List<NodeEntry> nodes() {
    return nodes("region-1");
  }

  private List<NodeEntry> nodes(String centralRegion) {
    List<NodeEntry> nodes = new ArrayList<>();
    for (int index = 0; index < sites; index++) {
      String site = "site-" + (index + 1);
      String region = "region-" + (1 + index * regions / sites);
      for (int member = 0; member < nodesPerSite; member++) {
        List<Role> roles =
            member < ROUTING_PER_SITE
                ? List.of(Role.EDGE, Role.ROUTING, Role.HOST)
                : List.of(Role.EDGE, Role.HOST);
        add(nodes, name(site, member), site, region, roles, firstPort + nodes.size());
      }
    }
    for (int member = 0; member < CONTROL_NODES; member++) {
      add(nodes, name("control", member), CENTRAL, centralRegion, List.of(Role.CONTROL), null);
    }
    return nodes;
  }

  private void add(
      List<NodeEntry> nodes,
      String name,
      String site,
      String region,
      List<Role> roles,
      @Nullable Integer httpPort) {
    int port = firstPort + sites * nodesPerSite + 2 * nodes.size();
    nodes.add(
        new NodeEntry(
            name, site, region, roles, NodeEntry.LOOPBACK, null, port, port + 1, httpPort, null));
  }

  private static String name(String prefix, int member) {
    return prefix + "-" + (char) ('a' + member);
  }
}
