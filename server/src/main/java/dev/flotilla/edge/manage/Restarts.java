package dev.flotilla.edge.manage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.wire.status.NodeStatus;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Says which nodes may restart now, so that every shard and the catalog keep their quorums. */
final class Restarts {
  /**
   * A shard's voters.
   *
   * @param ready those of them that could commit its next entry
   */
  record Group(int shard, List<String> voters, List<String> ready) {}

  private final Topology topology;
  private final Map<String, NodeStatus> reports;
  private final ListMultimap<String, Group> groupsByVoter = ArrayListMultimap.create();
  private final Quorums catalog;

  /** {@code reports} lacks the nodes that did not answer. */
  Restarts(Topology topology, Map<String, NodeStatus> reports, List<Group> groups) {
    this.topology = topology;
    this.reports = reports;
    groups.forEach(group -> group.voters().forEach(voter -> groupsByVoter.put(voter, group)));
    this.catalog =
        new Quorums(
            reports.values().stream()
                .filter(report -> report.getQuorumsCount() > 0)
                .max(Comparator.comparingLong(NodeStatus::getFeedSequence))
                .orElse(NodeStatus.getDefaultInstance())
                .getQuorumsList());
  }

  /** Why the node may not restart, if it were the only one to. One that is down costs nothing. */
  Optional<String> obstacle(String node) {
    return isUp(node) ? obstacle(node, Set.of()) : Optional.empty();
  }

  /** As many of the candidates as may restart at once. Earlier ones are preferred. */
  List<String> together(List<String> candidates) {
    Set<String> chosen = new LinkedHashSet<>();
    for (String node : candidates) {
      if (isUp(node) && obstacle(node, chosen).isEmpty()) {
        chosen.add(node);
      }
    }
    return List.copyOf(chosen);
  }

  private Optional<String> obstacle(String node, Set<String> alsoRestarting) {
    Predicate<String> stays =
        other -> isUp(other) && !other.equals(node) && !alsoRestarting.contains(other);
    for (Group group : groupsByVoter.get(node)) {
      if (group.ready().stream().filter(stays).count() <= group.voters().size() / 2) {
        return Optional.of("shard " + group.shard() + " would have no quorum");
      }
    }
    for (Group group : groupsByVoter.get(node)) {
      for (String voter : group.voters()) {
        if (!voter.equals(node) && reportOf(voter).getStuckList().contains(NodeCalls.REHEARSING)) {
          return Optional.of(voter + " has just started, and is not carrying its share yet");
        }
      }
    }
    if (catalog.isVoter(node) && !catalog.canFence(stays.and(this::countsInCatalog))) {
      return Optional.of("the catalog would have no quorum");
    }
    for (Role role : List.of(Role.CONTROL, Role.EDGE)) {
      if (topology.node(node).has(role)
          && topology.with(role).stream().map(Topology.Node::name).noneMatch(stays)) {
        return Optional.of("no other " + role.label() + " node is up");
      }
    }
    Predicate<String> canSequence = other -> reportOf(other).getCanSequence();
    if (canSequence.test(node) && reports.keySet().stream().noneMatch(stays.and(canSequence))) {
      return Optional.of("no other control node is ready to take over");
    }
    return Optional.empty();
  }

  private boolean countsInCatalog(String node) {
    return reportOf(node).getCountsInQuorums();
  }

  private NodeStatus reportOf(String node) {
    return reports.getOrDefault(node, NodeStatus.getDefaultInstance());
  }

  private boolean isUp(String node) {
    NodeStatus report = reports.get(node);
    return report != null && !report.getStopping();
  }
}
