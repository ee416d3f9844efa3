package dev.flotilla.check.history;

import java.util.List;

/**
 * A time in which something was broken on purpose. Faults excuse lateness, never a wrong answer.
 *
 * @param end when it was undone, and the processes that it stopped were listening again
 * @param stoppedEdges the host and port of each edge that was dead or paused
 */
public record Fault(
    String description, Scope scope, long start, long end, List<String> stoppedEdges) {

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
