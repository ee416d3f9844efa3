package dev.flotilla.control.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.SequencerHandover;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Follows the nodes that are draining, and declares one drained once nothing depends on it. */
final class Drains {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** If no successor took over from a draining sequencer, it tries again only after this long. */
  private static final Duration RESIGN_AGAIN = Duration.ofSeconds(15);

  private final Epoch epoch;
  private final Nodes nodes;
  private final ShardFounder shardFounder;
  private final SequencerHandover handover;
  private final long mayResignNanos;

  /** The nodes that had no duty at the last review, and where the log ended then. */
  private List<String> idle = List.of();

  private long lastAtReview;

  Drains(Epoch epoch, Nodes nodes, ShardFounder shardFounder, SequencerHandover handover) {
    this.handover = handover;
    this.epoch = epoch;
    this.nodes = nodes;
    this.shardFounder = shardFounder;
    boolean active = epoch.context.topology().isActive(epoch.context.name());
    this.mayResignNanos = epoch.nanoTime() + (active ? 0 : RESIGN_AGAIN.toNanos());
  }

  void describe(NodeStatus.Builder status) {
    duties()
        .forEach((node, duties) ->
            status.addChanges(
                node
                    + " is draining"
                    + (duties.isEmpty() ? "" : ": it ")
                    + String.join(", and ", duties)));
  }

  /**
   * A node must be idle at two reviews. By the second, any entry that gave it a duty before its
   * drain was known has been published, and edges have had time to hear where its shards went.
   */
  void review() {
    Map<String, List<String>> duties = duties();
    List<String> idleNow = List.copyOf(Maps.filterValues(duties, List::isEmpty).keySet());
    if (epoch.log.published().getSequence() >= lastAtReview) {
      idleNow.stream().filter(idle::contains).forEach(nodes::finishDrain);
    }
    idle = idleNow;
    lastAtReview = epoch.log.last().getSequence();
    if (!epoch.context.topology().isActive(epoch.context.name())
        && epoch.nanoTime() - mayResignNanos >= 0) {
      epoch.context.topology().active(Role.CONTROL).forEach(this::resignIfReady);
    }
  }

  /** What each draining node still does. */
  private Map<String, List<String>> duties() {
    Topology topology = epoch.context.topology();
    Map<String, List<String>> all = new TreeMap<>();
    topology.nodes().stream()
        .filter(node -> !topology.isActive(node.name()))
        .forEach(node -> all.put(node.name(), new ArrayList<>()));
    if (all.isEmpty()) {
      return all;
    }
    Multiset<String> replicas = HashMultiset.create();
    shardFounder.founders().forEach(replicas::add);
    for (Placement placement : epoch.log.map().placements()) {
      Stream.concat(placement.getMembersList().stream(), placement.getWantedMembersList().stream())
          .distinct()
          .forEach(replicas::add);
    }
    all.forEach((node, duties) -> {
      if (replicas.contains(node)) {
        duties.add("is still a member of " + replicas.count(node) + " of the shards");
      }
      if (epoch.log.map().fleet().mayVote(node)) {
        duties.add("still counts in the catalog's quorums");
      }
      if (node.equals(epoch.context.name())) {
        duties.add("is still the sequencer");
      }
    });
    return all;
  }

  /** A successor is ready once its copy of the catalog has nearly caught up. */
  private void resignIfReady(Node successor) {
    Position recent = epoch.log.published();
    Read read = Read.newBuilder().setCursor(recent).setHorizon(epoch.log.horizon()).build();
    epoch.after(
        Duration.ofSeconds(1),
        () ->
            epoch.after(
                epoch
                    .context
                    .network()
                    .call(successor.name(), FeedCalls.READ_SEQUENCER, read, TIMEOUT),
                segment -> {
                  if (segment.getPublished() >= recent.getSequence()) {
                    handover.handOver(successor.name(), "this node is draining");
                  }
                },
                _ -> {}));
  }
}
