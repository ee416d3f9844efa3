package dev.flotilla.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;

/**
 * A graph of vectors in which a greedy walk from any node soon reaches a query's nearest. Nodes are
 * numbered from 0, and that order must be random.
 *
 * <p>Each node has edges to near nodes in several directions. It also has edges to the nodes that
 * follow it in number. Those make a ring, so that every node can be reached, and they lead out of a
 * cluster.
 */
final class NeighbourGraph {
  private static final int NEAR_EDGES = 20;
  private static final int RING_EDGES = 4;
  static final int MAX_EDGES = NEAR_EDGES + RING_EDGES;

  /** How many of the nearest nodes so far a walk keeps in view. */
  private static final int BEAM = 70;

  private static final Comparator<Edge> NEAREST_FIRST =
      Comparator.comparingDouble(Edge::length).thenComparingInt(Edge::target);

  record Edge(int target, float length) {}

  interface Space {
    float distance(int from, int to);
  }

  private final Space space;
  private final List<List<Edge>> nearEdges = new ArrayList<>();

  NeighbourGraph(int nodes, Space space) {
    this.space = space;
    for (int node = 0; node < nodes; node++) {
      add(node);
    }
  }

  List<Edge> edgesOf(int node) {
    return targetsOf(node).stream()
        .distinct()
        .map(target -> new Edge(target, space.distance(node, target)))
        .toList();
  }

  private List<Integer> targetsOf(int node) {
    List<Integer> targets = new ArrayList<>(MAX_EDGES);
    nearEdges.get(node).forEach(edge -> targets.add(edge.target));
    for (int step = 1; step <= RING_EDGES && step < nearEdges.size(); step++) {
      targets.add((node + step) % nearEdges.size());
    }
    return targets;
  }

  private void add(int node) {
    List<Edge> edges = node == 0 ? new ArrayList<>() : spread(walkTo(node));
    nearEdges.add(edges);
    for (Edge edge : edges) {
      List<Edge> back = nearEdges.get(edge.target);
      back.add(new Edge(node, edge.length));
      if (back.size() > NEAR_EDGES) {
        back.sort(NEAREST_FIRST);
        nearEdges.set(edge.target, spread(back));
      }
    }
  }

  /** Edges from a node that is not yet in the graph to about its nearest, nearest first. */
  private Iterable<Edge> walkTo(int goal) {
    NavigableSet<Edge> best = new TreeSet<>(NEAREST_FIRST);
    Queue<Edge> unexplored = new PriorityQueue<>(NEAREST_FIRST);
    BitSet seen = new BitSet();
    List<Integer> reached = List.of(goal - 1);
    while (true) {
      for (int node : reached) {
        if (!seen.get(node)) {
          seen.set(node);
          Edge edge = new Edge(node, space.distance(goal, node));
          best.add(edge);
          if (best.size() <= BEAM || !best.removeLast().equals(edge)) {
            unexplored.add(edge);
          }
        }
      }
      Edge next = unexplored.poll();
      if (next == null || !best.contains(next)) {
        return best;
      }
      reached = targetsOf(next.target);
    }
  }

  /** Leaves out each candidate that is better reached through one that has been kept. */
  private List<Edge> spread(Iterable<Edge> nearestFirst) {
    List<Edge> kept = new ArrayList<>();
    for (Edge candidate : nearestFirst) {
      if (kept.size() < NEAR_EDGES
          && kept.stream()
              .noneMatch(
                  edge -> space.distance(edge.target, candidate.target) < candidate.length)) {
        kept.add(candidate);
      }
    }
    return kept;
  }
}
