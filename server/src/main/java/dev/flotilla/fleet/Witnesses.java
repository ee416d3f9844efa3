package dev.flotilla.fleet;

import static java.util.Comparator.comparingInt;

import dev.flotilla.fleet.Topology.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that remember how far each shard has come: the control nodes, and a few routing
 * replicas, which do so while the centre is away too.
 */
public final class Witnesses {

  /** So one of them is on none of a shard's machines. */
  private static final int REPLICAS = Shards.MEMBERS + 1;

  private final NodeContext context;
  private List<String> names = List.of();
  private List<String> outsideCentre = List.of();
  private @Nullable Topology chosenFor;

  public Witnesses(NodeContext context) {
    this.context = context;
  }

  public List<String> names() {
    Topology topology = context.topology();
    if (!topology.equals(chosenFor)) {
      chosenFor = topology;
      List<Node> replicas = farApart(topology.active(Role.ROUTING));
      names =
          Stream.concat(topology.with(Role.CONTROL).stream(), replicas.stream())
              .map(Node::name)
              .distinct()
              .toList();
      List<Node> centre = topology.with(Role.CONTROL);
      outsideCentre =
          replicas.stream()
              .filter(it -> centre.stream().noneMatch(control -> control.site().equals(it.site())))
              .map(Node::name)
              .toList();
    }
    return names;
  }

  /** The witnesses that an outage of the control nodes' sites leaves running. */
  public List<String> outsideCentre() {
    var _ = names();
    return outsideCentre;
  }

  private static List<Node> farApart(List<Node> replicas) {
    List<Node> rest = new ArrayList<>(replicas);
    List<Node> chosen = new ArrayList<>();
    while (chosen.size() < REPLICAS && !rest.isEmpty()) {
      Node next =
          Collections.min(
              rest,
              comparingInt((Node it) -> -chosen.stream().mapToInt(it::distanceTo).sum())
                  .thenComparing(Node::name));
      rest.remove(next);
      chosen.add(next);
    }
    return chosen;
  }
}
