package dev.flotilla.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a fleet at one moment, and where they stand. The fleet changes while it runs, so ask
 * the {@link NodeContext} each time, and keep no topology in a field.
 */
public final class Topology {
  /** What a node, a site or a region may be called. */
  public static final String NAME = "[a-z0-9][a-z0-9-]{0,63}";

  /** One process. */
  public record Node(String name, String site, String region, Set<Role> roles) {
    public Node {
      roles = Set.copyOf(roles);
    }

    public static Node of(NodeRecord record) {
      Set<Role> roles = record.getRolesList().stream().map(Role::valueOf).collect(toSet());
      return new Node(record.getName(), record.getSite(), record.getRegion(), roles);
    }

    /** An active node's record, with no address. */
    public NodeRecord.Builder toRecord() {
      return NodeRecord.newBuilder()
          .setName(name)
          .setSite(site)
          .setRegion(region)
          .addAllRoles(roles.stream().sorted().map(Role::name).toList());
    }

    public boolean has(Role role) {
      return roles.contains(role);
    }

    /** Whether the other is in another region. */
    public boolean isFarFrom(Node other) {
      return !region.equals(other.region);
    }

    /** 0 for this node, 1 within its site, 2 within its region, and 3 beyond. */
    public int distanceTo(Node other) {
      if (name.equals(other.name)) {
        return 0;
      }
      if (site.equals(other.site)) {
        return 1;
      }
      return isFarFrom(other) ? 3 : 2;
    }
  }

  private final Map<String, NodeRecord> records = new LinkedHashMap<>();
  private final Map<String, Node> byName = new LinkedHashMap<>();
  private final Map<String, String> regions = new HashMap<>();
  private final List<Node> inService;
  private final Map<Role, List<Node>> byRole = new EnumMap<>(Role.class);

  /** A fleet whose nodes are all active. */
  public Topology(List<Node> nodes) {
    this(nodes.stream().map(node -> node.toRecord().build()));
  }

  private Topology(Stream<NodeRecord> all) {
    for (NodeRecord record : all.toList()) {
      String name = record.getName();
      checkArgument(records.put(name, record) == null, "two nodes are named %s", name);
      byName.put(name, Node.of(record));
      if (isInService(name) || !regions.containsKey(record.getSite())) {
        regions.put(record.getSite(), record.getRegion());
      }
    }
    inService = byName.values().stream().filter(node -> isInService(node.name())).toList();
    for (Role role : Role.values()) {
      byRole.put(role, inService.stream().filter(node -> node.has(role)).toList());
    }
  }

  public static Topology of(Collection<NodeRecord> records) {
    return new Topology(records.stream());
  }

  /** The nodes that are in service: active, or still draining. */
  public List<Node> nodes() {
    return inService;
  }

  /** The nodes that have no more work, but have not been forgotten. */
  public List<Node> drained() {
    return records.values().stream()
        .filter(record -> record.getState() == NodeRecord.State.DRAINED)
        .map(Node::of)
        .toList();
  }

  /** Every node that the fleet has ever had. */
  public Collection<NodeRecord> records() {
    return Collections.unmodifiableCollection(records.values());
  }

  /** A node in any state. */
  public Node node(String name) {
    Node node = byName.get(name);
    checkArgument(node != null, "the topology has no node named %s", name);
    return node;
  }

  /** False if either is not known. */
  public boolean sharesSite(String one, String other) {
    Node first = byName.get(one);
    Node second = byName.get(other);
    return first != null && second != null && first.site().equals(second.site());
  }

  /**
   * The site of the node {@code name}, if that is known to be in another region than {@code from}.
   */
  public @Nullable String siteIfFar(String name, Node from) {
    Node node = byName.get(name);
    return node != null && from.isFarFrom(node) ? node.site() : null;
  }

  /** Also of a site that has been drained. Empty for one that the fleet never had. */
  public String regionOf(String site) {
    return regions.getOrDefault(site, "");
  }

  /** A node that was never heard of counts as removed. */
  public State state(String name) {
    NodeRecord record = records.get(name);
    return record == null ? State.REMOVED : record.getState();
  }

  public boolean isActive(String name) {
    return state(name) == State.ACTIVE;
  }

  public boolean isInService(String name) {
    return isActive(name) || state(name) == State.DRAINING;
  }

  /** The nodes in service that have {@code role}. */
  public List<Node> with(Role role) {
    return requireNonNull(byRole.get(role));
  }

  /** The nodes with this role that may be given new duties. */
  public List<Node> active(Role role) {
    return with(role).stream().filter(node -> isActive(node.name())).toList();
  }

  /** The nodes that have {@code role}, nearest to {@code from} first. */
  public List<Node> nearest(Role role, Node from) {
    return with(role).stream().sorted(Comparator.comparingInt(from::distanceTo)).toList();
  }

  /** The sites where an active node has {@code role}. */
  public List<String> sitesWith(Role role) {
    return active(role).stream().map(Node::site).distinct().toList();
  }
}
