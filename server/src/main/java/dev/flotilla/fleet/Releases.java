package dev.flotilla.fleet;

import dev.flotilla.wire.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which releases the fleet's nodes run, and so whether its level can be raised.
 *
 * @param reports lacks the nodes that did not answer
 */
public record Releases(Topology topology, Map<String, NodeStatus> reports) {
  public int level() {
    return reports.values().stream().mapToInt(NodeStatus::getLevel).max().orElse(0);
  }

  /** The level that a finalize would lead to. */
  public int newestLevel() {
    return reports.values().stream().mapToInt(NodeStatus::getNewestLevel).max().orElse(0);
  }

  /** A sentence for each node in service that may be unable to run {@link #newestLevel}. */
  public List<String> obstacles() {
    int wanted = newestLevel();
    return wanted == level()
        ? List.of()
        : topology.nodes().stream()
            .flatMap(node -> obstacle(node.name(), wanted).stream())
            .toList();
  }

  public boolean anyCannotRun(int level) {
    return reports.values().stream().anyMatch(report -> report.getNewestLevel() < level);
  }

  /** Whether every node in service has answered, and none is stopping. */
  public boolean areAllRunning() {
    return topology.nodes().stream()
        .map(node -> reports.get(node.name()))
        .allMatch(report -> report != null && !report.getStopping());
  }

  private Optional<String> obstacle(String node, int wanted) {
    NodeStatus report = reports.get(node);
    if (report == null) {
      return Optional.of(node + " does not answer, and may still have the older release");
    }
    if (report.getStopping()) {
      return Optional.of(node + " is stopping, and may come back as the older release");
    }
    return report.getNewestLevel() < wanted
        ? Optional.of(node + " still runs release " + report.getRelease())
        : Optional.empty();
  }
}
