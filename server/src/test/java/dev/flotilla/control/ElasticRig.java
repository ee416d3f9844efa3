package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A {@link CatalogRig} with spare machines, and an operator who adds and drains them. */
public final class ElasticRig {
  public final CatalogRig rig;
  public final World world;
  private final List<Node> file;

  public ElasticRig(Topology founders, List<Node> spares) {
    List<Node> all = Stream.concat(founders.nodes().stream(), spares.stream()).toList();
    this.rig = new CatalogRig(1, new Topology(all), 3_000);
    this.world = rig.world;
    this.file = new ArrayList<>(world.topology().nodes());
    file.removeAll(spares);
    spares.forEach(spare -> world.machine(spare.name()).uninstall());
    Topology first = new Topology(file);
    for (Machine machine : world.machines()) {
      machine.setFleetFile(machine.name().equals(CatalogRig.CLIENT) ? world.topology() : first);
      machine.restart();
    }
    rig.withAccount();
  }

  public static Node site(String name, String region) {
    return new Node(name + "-a", name, region, Set.of(Role.EDGE, Role.ROUTING, Role.HOST));
  }

  public void add(List<Node> nodes) {
    nodes.forEach(node -> put(node.name(), State.ACTIVE));
    file.addAll(nodes);
    Topology next = new Topology(file);
    for (Node node : nodes) {
      world.machine(node.name()).setFleetFile(next);
      world.machine(node.name()).install();
    }
  }

  /** Drains nodes, and switches them off for good. */
  public void drain(List<String> nodes) {
    nodes.forEach(node -> put(node, State.DRAINING));
    rig.await(() -> nodes.stream().allMatch(node -> state(node) == State.DRAINED));
    nodes.forEach(node -> world.machine(node).uninstall());
  }

  public NodeRecord put(String node, State state) {
    NodeRecord record = world.topology().node(node).toRecord().setState(state).build();
    return rig.manage(FleetCalls.PUT_NODE, record);
  }

  State state(String node) {
    return world.context(rig.sequencer()).topology().state(node);
  }

  /** Waits until nothing has been under way for as long as the placer could take to begin it. */
  public void awaitRest() {
    long rest = CatalogRig.POLICY.patience().multipliedBy(3).toNanos();
    long deadline = world.nanos() + Duration.ofMinutes(20).toNanos();
    for (long calmSince = world.nanos(); world.nanos() - calmSince < rest; ) {
      world.runFor(Duration.ofMillis(200));
      List<String> changes = rig.status(rig.sequencer()).getChangesList();
      calmSince = changes.isEmpty() ? calmSince : world.nanos();
      assertThat(calmSince).as("still %s", changes).isLessThan(deadline);
    }
  }
}
