package dev.flotilla.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The nodes of a fleet, and where they stand. Every node has the same topology. */
public final class Topology {
  /** One process. */
  public record Node(String name, String site, String region, Set<Role> roles) {
    public Node {
      roles = Set.copyOf(roles);
    }

    public boolean has(Role role) {
      return roles.contains(role);
    }

    /** 0 for this node, 1 within its site, 2 within its region, and 3 beyond. */
    public int distanceTo(Node other) {
      if (name.equals(other.name)) {
        return 0;
      }
      if (site.equals(other.site)) {
        return 1;
      }
      return region.equals(other.region) ? 2 : 3;
    }
  }

  private final Map<String, Node> nodes = new LinkedHashMap<>();

  public Topology(List<Node> nodes) {
    for (Node node : nodes) {
      checkArgument(
          this.nodes.put(node.name(), node) == null, "two nodes are named %s", node.name());
    }
  }

  public List<Node> nodes() {
    return List.copyOf(nodes.values());
  }

  public Node node(String name) {
    Node node = nodes.get(name);
    checkArgument(node != null, "the topology has no node named %s", name);
    return node;
  }

  public List<Node> with(Role role) {
    return nodes.values().stream().filter(node -> node.has(role)).toList();
  }

  /** The nodes that have {@code role}, nearest to {@code from} first. */
  public List<Node> nearest(Role role, Node from) {
    return with(role).stream().sorted(Comparator.comparingInt(from::distanceTo)).toList();
  }

  public List<String> sitesWith(Role role) {
    return with(role).stream().map(Node::site).distinct().toList();
  }
}
