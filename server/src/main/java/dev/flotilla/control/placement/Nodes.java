package dev.flotilla.control.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.FleetMap;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides the changes to the fleet's nodes. The operator moves a node along all but one of these
 * arrows, and {@link Drains} along the one to {@code DRAINED}. From any state it can be made active
 * again.
 *
 * <pre>
 * ACTIVE --> DRAINING --> DRAINED --> REMOVED
 * </pre>
 */
public final class Nodes {
  private final Epoch epoch;
  private final Sequencer sequencer;
  private final FleetMap map;
  private final Pins pins;

  /** Each decision waits for the one before it to settle. */
  private CompletableFuture<Void> settled = completedFuture(null);

  Nodes(Epoch epoch, Sequencer sequencer, Pins pins) {
    this.pins = pins;
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.map = epoch.log.map().fleet();
  }

  /** A new fleet's nodes are those of the first sequencer's file. */
  void start() {
    if (map.voters() == null) {
      for (NodeRecord founder : epoch.context.topology().records()) {
        if (map.node(founder.getName()) == null) {
          append(founder.toBuilder());
        }
      }
    }
  }

  /** A request that has a revision cannot undo a later one, however late it arrives. */
  public void put(AdmittedCall<NodeRecord> request, NodeRecord asked) {
    if (!settled.isDone()) {
      request.decideAfter(settled, () -> put(request, asked));
      return;
    }
    NodeRecord known = record(asked.getName());
    NodeRecord.Builder next = asked.toBuilder();
    if (known.getState() == State.DRAINED && asked.getState() == State.DRAINING) {
      next.setState(State.DRAINED);
    }
    boolean sameAddress =
        known.getHost().equals(asked.getHost()) && known.getPort() == asked.getPort();
    next.setRevision(Math.max(asked.getRevision(), known.getRevision() + (sameAddress ? 0 : 1)));
    Optional<String> objection =
        asked.getRevision() != 0 && asked.getRevision() < known.getRevision()
            ? Optional.of(asked.getName() + " has been changed by a later revision")
            : objection(known, next.build());
    if (objection.isPresent()) {
      request.refuse(null, Code.CONFLICT.because(objection.get()));
    } else {
      Entry entry = append(next);
      request.onceSettled(entry, () -> request.answer().complete(entry.getNode()));
    }
  }

  public void remove(AdmittedCall<Empty> request, NodeRecord asked) {
    String name = asked.getName();
    NodeRecord known = record(name);
    Entry latest = map.node(name);
    if (latest == null) {
      request.refuse(null, Code.NOT_FOUND.because("the fleet has no node named " + name));
    } else if (objectionToRemoval(known).isPresent()) {
      request.refuse(latest, Code.CONFLICT.because(objectionToRemoval(known).get()));
    } else {
      Entry entry = append(known.toBuilder().setState(State.REMOVED));
      request.onceSettled(entry, () -> request.answer().complete(Empty.getDefaultInstance()));
    }
  }

  public static Optional<String> objectionToRemoval(NodeRecord known) {
    String advice = " is not drained; drain it, and remove it once the status says that it is";
    return isInService(known) ? Optional.of(known.getName() + advice) : Optional.empty();
  }

  /** This method does nothing if the operator has just called the drain off. */
  void finishDrain(String name) {
    NodeRecord known = record(name);
    if (known.getState() == State.DRAINING) {
      append(known.toBuilder().setState(State.DRAINED));
    }
  }

  private Optional<String> objection(NodeRecord known, NodeRecord next) {
    Collection<NodeRecord> all = map.nodesSince(0);
    return objection(known, next, all)
        .or(() -> displacesPin(known, next))
        .or(() ->
            next.getState() == State.DRAINING
                ? shortOfRegion(Node.of(next), othersInService(all, next))
                : Optional.empty());
  }

  private static List<NodeRecord> othersInService(Collection<NodeRecord> all, NodeRecord node) {
    return all.stream()
        .filter(it -> isInService(it) && !it.getName().equals(node.getName()))
        .toList();
  }

  /** The objections that follow from the nodes alone, which the CLI can foresee. */
  public static Optional<String> objection(
      NodeRecord known, NodeRecord next, Collection<NodeRecord> all) {
    Node node = Node.of(next);
    if (known.getState() == State.REMOVED && next.getState() != State.ACTIVE) {
      return Optional.of(node.name() + " is not in the fleet, so it cannot be drained");
    }
    if (known.getState() != State.REMOVED && !Node.of(known).equals(node)) {
      return Optional.of(
          "the site, region and roles of %s cannot change; add a node of another name, and drain it"
              .formatted(node.name()));
    }
    List<NodeRecord> others = othersInService(all, next);
    for (NodeRecord other : others) {
      if (other.getSite().equals(node.site()) && !other.getRegion().equals(node.region())) {
        return Optional.of("site %s is in the region %s".formatted(node.site(), other.getRegion()));
      }
    }
    return next.getState() == State.DRAINING ? shortOfRole(node, others) : Optional.empty();
  }

  private Optional<String> displacesPin(NodeRecord known, NodeRecord next) {
    if (known.getState() != State.REMOVED) {
      return Optional.empty();
    }
    List<NodeRecord> after = new ArrayList<>(epoch.context.topology().records());
    after.removeIf(
        it -> it.getName().equals(next.getName()) || it.getSite().equals(next.getSite()));
    after.add(next);
    return pins.siteDisplacedBy(Topology.of(after))
        .map(site ->
            "groups are pinned to the site %s, and the node %s would take that site out of its region; give the node or its site another name"
                .formatted(site, next.getName()));
  }

  private Optional<String> shortOfRegion(Node leaver, List<NodeRecord> others) {
    long staying =
        others.stream()
            .filter(it -> it.getState() == State.ACTIVE && it.getRegion().equals(leaver.region()))
            .filter(it -> Node.of(it).has(Role.HOST))
            .count();
    if (!leaver.has(Role.HOST) || staying >= Shards.MEMBERS || !pins.confine(leaver.region())) {
      return Optional.empty();
    }
    return Optional.of(
        "draining %s would leave %s hosts in the region %s, to which organizations or groups are pinned, and their replicas need %s; add one there first, or delete those"
            .formatted(leaver.name(), staying, leaver.region(), Shards.MEMBERS));
  }

  private static Optional<String> shortOfRole(Node leaver, List<NodeRecord> others) {
    for (Role role : EnumSet.copyOf(leaver.roles())) {
      int needed = role == Role.HOST ? Shards.MEMBERS : 1;
      long staying =
          others.stream()
              .filter(it -> it.getState() == State.ACTIVE && Node.of(it).has(role))
              .count();
      if (staying < needed) {
        return Optional.of(
            "draining %s would leave %s active with the role %s, and %s must stay; add one first"
                .formatted(leaver.name(), staying, role.label(), needed));
      }
    }
    return Optional.empty();
  }

  private static boolean isInService(NodeRecord node) {
    return node.getState() == State.ACTIVE || node.getState() == State.DRAINING;
  }

  /** A node that the fleet never had counts as removed. */
  private NodeRecord record(String name) {
    Entry latest = map.node(name);
    return latest == null
        ? NodeRecord.newBuilder().setState(State.REMOVED).build()
        : latest.getNode();
  }

  private Entry append(NodeRecord.Builder node) {
    node.setSequence(sequencer.nextSequence());
    Entry entry = sequencer.append(Sequencer.replacing(map.node(node.getName())).setNode(node));
    settled = sequencer.settling(entry);
    return entry;
  }
}
