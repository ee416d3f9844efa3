package dev.flotilla.check.history;

import java.util.List;
import java.util.Objects;

/**
 * A time in which something was broken on purpose. Faults excuse lateness, never a wrong answer.
 *
 * @param end when it was undone, and the processes that it stopped were listening again
 * @param stoppedEdges the host and port of each edge that was dead or paused
 * @param nodes every broken process, disk or link is at one of these. A fault that names none may
 *     have touched any.
 */
public record Fault(
    String description,
    Scope scope,
    long start,
    long end,
    List<String> stoppedEdges,
    List<Node> nodes) {

  public Fault {
    nodes = Objects.requireNonNullElse(nodes, List.of());
  }

  /**
   * A node, by its name in the status.
   *
   * @param edge its host and port, or empty if it is no edge
   */
  public record Node(String name, String site, String edge) {}

  /** What a fault touches, which decides what it excuses. */
  public enum Scope {
    /** Wall clocks. It excuses only the point that a restore starts from. */
    CLOCK,
    /** The room on the hosts' disks. It excuses refused writes and creates, but no failed read. */
    ROOM,
    /** Control nodes, the central store or the links to them. It excuses management calls. */
    CENTRE,
    /** One node of a site, or all of its links. While no other is broken, usage and limits hold. */
    NODE,
    /** Edges, routing replicas, hosts or the links between them. */
    SITES
  }
}
