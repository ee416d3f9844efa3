package dev.flotilla.sim.fleet;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.judge.Check;
import dev.flotilla.sim.fleet.workload.Life;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator who adds and drains nodes, in the middle of the faults. A drained node is switched
 * off for good. The others keep their old fleet files for as long as those name any live replica.
 */
final class Reshaper {
  private static final Logger LOG = LoggerFactory.getLogger(Reshaper.class);
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** A load balancer needs this long to notice an edge, or to finish its calls to one. */
  private static final Duration EDGE_DELAY = Duration.ofSeconds(5);

  private final Fleet fleet;
  private final World world;
  private final Client client;
  private final Reshaping plan;
  private final List<Node> file;
  private final Set<String> unfinished = new TreeSet<>();

  /** The entry of the last change that was asked for, by node. */
  private final Map<String, Long> lastPut = new HashMap<>();

  private long revision;
  private boolean started;

  Reshaper(Fleet fleet, Client client, Reshaping plan) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.client = client;
    this.plan = plan;
    this.file = new ArrayList<>(plan.founders().nodes());
    world.machines().forEach(machine -> machine.setFleetFile(plan.founders()));
    for (Node joiner : plan.joiners()) {
      machine(joiner).uninstall();
      fleet.edges().remove(machine(joiner));
    }
    // The process that a new machine comes with has read the default file.
    plan.founders().nodes().forEach(founder -> machine(founder).restart());
  }

  /** A site is lost only from a fleet that {@code hasSettled} since its founding. */
  void start(boolean hasSettled) {
    if (!started && !plan.isEmpty()) {
      started = true;
      plan.joiners().forEach(node -> unfinished.add("add " + node.name()));
      plan.leavers().forEach(node -> unfinished.add("drain " + node.name()));
      if (hasSettled && !plan.lost().isEmpty()) {
        soon(this::loseSite);
      } else {
        add(plan.joiners());
      }
    }
  }

  /** Waits for the plan's end, and then for the placer to come to rest and stay there. */
  void finish() {
    if (plan.isEmpty()) {
      return;
    }
    world.runUntil(unfinished::isEmpty, PATIENCE);
    Check.PROGRESS.require(unfinished.isEmpty(), "still to %s, with %s", unfinished, remarks());
    long deadline = world.nanos() + PATIENCE.toNanos();
    Duration rest = plan.policy().patience().multipliedBy(2).plusSeconds(5);
    for (long calmSince = world.nanos(); world.nanos() - calmSince < rest.toNanos(); ) {
      world.runFor(Duration.ofMillis(200));
      List<String> remarks = remarks();
      calmSince = remarks.isEmpty() ? calmSince : world.nanos();
      Check.PLACER_RESTS.require(calmSince < deadline, "still %s", remarks);
    }
  }

  private void loseSite() {
    LOG.debug("Fault: {} is destroyed", plan.lost().getFirst().site());
    fleet.expectTrouble();
    for (Node node : plan.lost()) {
      machine(node).uninstall();
      fleet.edges().remove(machine(node));
    }
    soon(() -> add(plan.joiners()));
  }

  private List<String> remarks() {
    return fleet.reports().values().stream()
        .flatMap(it -> Stream.concat(it.getChangesList().stream(), it.getStuckList().stream()))
        .toList();
  }

  private void add(List<Node> joiners) {
    if (joiners.isEmpty()) {
      plan.leavers().forEach(node -> soon(() -> drain(node)));
      return;
    }
    Node node = joiners.getFirst();
    put(
        node,
        State.ACTIVE,
        () -> {
          file.add(node);
          machine(node).setFleetFile(new Topology(file));
          soon(() -> install(node));
          add(joiners.subList(1, joiners.size()));
        });
  }

  private void install(Node node) {
    LOG.debug("The operator starts {}", node.name());
    machine(node).install();
    renewUselessFiles();
    world.after(
        EDGE_DELAY,
        () -> {
          if (node.has(Role.EDGE)) {
            fleet.edges().add(machine(node));
          }
          unfinished.remove("add " + node.name());
        });
  }

  private void drain(Node node) {
    Runnable forGood = () -> put(node, State.DRAINING, () -> awaitDrained(node));
    if (world.random().nextInt(5) == 0 && machine(node).isInstalled()) {
      put(
          node,
          State.DRAINING,
          () -> soon(() -> put(node, State.ACTIVE, () -> world.after(EDGE_DELAY, forGood))));
    } else {
      forGood.run();
    }
  }

  private void awaitDrained(Node node) {
    boolean lastEdge = fleet.edges().equals(List.of(machine(node)));
    if (lastEdge || unfinished.contains("add " + node.name()) || !isDrained(node)) {
      soon(() -> awaitDrained(node));
      return;
    }
    fleet.edges().remove(machine(node));
    world.after(
        node.has(Role.EDGE) && fleet.healthySince() != Life.NEVER ? EDGE_DELAY : Duration.ZERO,
        () -> stop(node));
  }

  /** What the status would show, at an edge that has heard of the drain. */
  private boolean isDrained(Node node) {
    return fleet.anyEdge().context().topology().records().stream()
        .anyMatch(it ->
            it.getName().equals(node.name())
                && it.getState() == State.DRAINED
                && it.getSequence() >= lastPut.get(node.name()));
  }

  private void stop(Node node) {
    LOG.debug("The operator stops {}", node.name());
    requireIdle(node.name());
    machine(node).uninstall();
    file.remove(node);
    renewUselessFiles();
    insist(
        "remove " + node.name(),
        (edge, deadline) -> edge.management().fleet().removeNode(node.name(), deadline),
        _ -> unfinished.remove("drain " + node.name()));
  }

  /** Only the latest of a shard's leaders counts, and none that may not know it is deposed. */
  private void requireIdle(String drained) {
    Map<Integer, Long> terms = new HashMap<>();
    Map<String, NodeStatus> reports = fleet.reports();
    reports.values().stream()
        .flatMap(report -> report.getReplicasList().stream())
        .forEach(replica -> terms.merge(replica.getShard(), replica.getTerm(), Math::max));
    reports.forEach((node, report) -> {
      for (ReplicaStatus replica : report.getReplicasList()) {
        Check.DRAINED_IS_IDLE.require(
            !replica.getRole().equals("leader")
                || replica.getTerm() < terms.get(replica.getShard())
                || world.machine(node).isPaused()
                || !replica.getMembersList().contains(drained),
            "%s is drained, but %s leads %s",
            drained,
            node,
            replica);
      }
    });
  }

  private void renewUselessFiles() {
    for (Node node : file) {
      Machine machine = machine(node);
      if (!namesLiveReplica(machine.fleetFile(), node)) {
        LOG.debug("The operator gives {} a new fleet file", node.name());
        machine.setFleetFile(new Topology(file));
      }
      if (machine.isUp()
          && !namesLiveReplica(machine.context().topology(), node)
          && namesLiveReplica(machine.fleetFile(), node)) {
        fleet.expectTrouble();
        machine.restart();
      }
    }
  }

  private boolean namesLiveReplica(Topology known, Node self) {
    return known.with(Role.ROUTING).stream().anyMatch(it -> !it.equals(self) && file.contains(it))
        || (self.has(Role.ROUTING) && new Topology(file).with(Role.ROUTING).size() == 1);
  }

  private void put(Node node, State state, Runnable next) {
    NodeRecord record = node.toRecord().setState(state).setRevision(++revision).build();
    insist(
        "make " + node.name() + " " + state,
        (edge, deadline) -> edge.management().fleet().putNode(record, deadline),
        published -> {
          lastPut.put(node.name(), published.getSequence());
          next.run();
        });
  }

  private <T> void insist(
      String what, BiFunction<Edge, Deadline, CompletableFuture<T>> action, Consumer<T> next) {
    client
        .change(fleet.anyEdge(), what, action)
        .thenAccept(reply -> {
          Check.EXPECTED_ERRORS.require(!reply.is(Code.CONFLICT), "%s", reply);
          if (reply.ok()) {
            next.accept(reply.value());
          } else {
            soon(() -> insist(what, action, next));
          }
        });
  }

  private void soon(Runnable step) {
    world.after(Duration.ofMillis(world.random().nextInt(1, 1_500)), step);
  }

  private Machine machine(Node node) {
    return world.machine(node.name());
  }
}
