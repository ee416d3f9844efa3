package dev.flotilla.sim;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.EDGE;
import static dev.flotilla.fleet.Role.HOST;
import static dev.flotilla.fleet.Role.ROUTING;

import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Ready-made fleets. */
public final class Topologies {
  private Topologies() {}

  /** Nodes with these names and every role but control, each in its own site of one region. */
  public static Topology of(String... names) {
    return new Topology(Arrays.stream(names).map(name -> siteNode(name, "site-" + name)).toList());
  }

  /** Nodes site-1-a, site-1-b, site-2-a and so on, and central-a and so on for control. */
  public static Topology fleet(int sites, int nodesPerSite, int controlNodes) {
    List<Node> nodes = new ArrayList<>();
    for (int site = 1; site <= sites; site++) {
      for (int i = 0; i < nodesPerSite; i++) {
        nodes.add(siteNode("site-" + site + "-" + (char) ('a' + i), "site-" + site));
      }
    }
    for (int i = 0; i < controlNodes; i++) {
      nodes.add(new Node("central-" + (char) ('a' + i), "central", "central", Set.of(CONTROL)));
    }
    return new Topology(nodes);
  }

  /** As {@link #fleet}, with two control nodes, and the sites dealt into region-1 and so on. */
  public static Topology regions(int nodesPerSite, int... sitesPerRegion) {
    List<Node> nodes =
        new ArrayList<>(fleet(Arrays.stream(sitesPerRegion).sum(), nodesPerSite, 2).nodes());
    int next = 0;
    for (int region = 0; region < sitesPerRegion.length; region++) {
      for (int i = 0; i < sitesPerRegion[region] * nodesPerSite; i++) {
        Node node = nodes.get(next);
        nodes.set(
            next++, new Node(node.name(), node.site(), "region-" + (region + 1), node.roles()));
      }
    }
    return new Topology(nodes);
  }

  private static Node siteNode(String name, String site) {
    return new Node(name, site, "region-1", Set.of(EDGE, ROUTING, HOST));
  }
}
