package dev.flotilla.faults;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.EDGE;
import static dev.flotilla.fleet.Role.HOST;
import static dev.flotilla.fleet.Role.ROUTING;

import dev.flotilla.fleet.Role;
import dev.flotilla.node.NodeEntry;
import java.util.ArrayList;
import java.util.List;

/** The shapes of fleet that are tested. Each also has two control nodes in a central site. */
enum Layout {
  /** Every node is a member of every shard. */
  THREE_SITES(3, List.of(List.of(EDGE, ROUTING, HOST))),
  /** Edges reach shards and feed entries that they have no replica of. */
  FIVE_SITES(5, List.of(List.of(EDGE, ROUTING, HOST))),
  /** Each role can fail alone. */
  SPLIT_ROLES(3, List.of(List.of(EDGE), List.of(ROUTING), List.of(HOST))),
  /** A site has a second routing replica to fall back on. */
  PAIRS(3, List.of(List.of(EDGE, ROUTING, HOST), List.of(EDGE, ROUTING, HOST))),
  /** Three sites in each, so that queries, moves and the feed cross between regions. */
  TWO_REGIONS(6, List.of(List.of(EDGE, ROUTING, HOST)));

  static final String REGION = "region-1";
  static final String CENTRAL = "central";

  private final int sites;
  private final List<List<Role>> site;

  Layout(int sites, List<List<Role>> site) {
    this.sites = sites;
    this.site = site;
  }

  /** One site serves its clients as a larger machine would, on loops that run lone reads. */
  static int clientLoops(NodeEntry node) {
    return node.site().equals("site-2") ? 2 : 0;
  }

  /** Each node takes three ports. */
  List<NodeEntry> nodes(int firstPort) {
    List<NodeEntry> nodes = new ArrayList<>();
    for (int number = 1; number <= sites; number++) {
      String region = this == TWO_REGIONS && number > 3 ? "region-2" : REGION;
      addSite(nodes, "site-" + number, region, site, firstPort);
    }
    addSite(nodes, CENTRAL, CENTRAL, List.of(List.of(CONTROL), List.of(CONTROL)), firstPort);
    return nodes;
  }

  static void addSite(
      List<NodeEntry> nodes, String site, String region, List<List<Role>> members, int firstPort) {
    char letter = 'a';
    for (List<Role> roles : members) {
      nodes.add(node(site + "-" + letter++, site, region, roles, firstPort + 3 * nodes.size()));
    }
  }

  static NodeEntry node(String name, String site, String region, List<Role> roles, int port) {
    Integer httpPort = roles.contains(EDGE) ? port + 2 : null;
    return new NodeEntry(name, site, region, roles, null, null, port, port + 1, httpPort, null);
  }
}
