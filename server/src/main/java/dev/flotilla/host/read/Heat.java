package dev.flotilla.host.read;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.object.Activity;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** How many reads one database gets, from which edges, and where they are served. */
final class Heat {
  /**
   * What a window leaves of the rates before it. A database that is left alone cools in seconds.
   */
  private static final double KEPT = 0.75;

  /** In reads a second. A node with less is forgotten. */
  private static final double LEAST_RATE = 0.05;

  /** So a few huge reads make no database hot. Copies would give them back to the leader. */
  private static final double MAX_WEIGHT = 100;

  /** Reads a second, by the names of nodes. */
  static final class Rates {
    private Multiset<String> inWindow = LinkedHashMultiset.create();
    private Multiset<String> lastWindow = LinkedHashMultiset.create();
    private final Map<String, Double> rates = new TreeMap<>();

    void add(String node, long reads) {
      inWindow.add(node, (int) reads);
    }

    double of(String node) {
      return rates.getOrDefault(node, 0.0);
    }

    int inLastWindow(String node) {
      return lastWindow.count(node);
    }

    Set<String> nodes() {
      return rates.keySet();
    }

    private void endWindow(double seconds) {
      rates.replaceAll((_, rate) -> KEPT * rate);
      inWindow.forEachEntry(
          (node, reads) -> rates.merge(node, (1 - KEPT) * reads / seconds, Double::sum));
      rates.values().removeIf(rate -> rate < LEAST_RATE);
      lastWindow = inWindow;
      inWindow = LinkedHashMultiset.create();
    }
  }

  final Rates byEdge = new Rates();
  final Rates byCopy = new Rates();

  private double readsPerSecond;
  private double answers;
  private double weightOfAnswers;

  void onAnswers(long requests, long rowsRead) {
    answers += (double) requests;
    weightOfAnswers += (double) Activity.weight(requests, rowsRead);
  }

  /** The total rises at once, and falls slowly. */
  void endWindow(double seconds) {
    readsPerSecond = Math.max(byEdge.inWindow.size() / seconds, KEPT * readsPerSecond);
    byEdge.endWindow(seconds);
    byCopy.endWindow(seconds);
    answers *= KEPT;
    weightOfAnswers *= KEPT;
  }

  /** See {@link Activity#weight}. */
  double weightOfOneRead() {
    return answers == 0 ? 1 : Math.min(weightOfAnswers / answers, MAX_WEIGHT);
  }

  double weightPerSecond() {
    return readsPerSecond * weightOfOneRead();
  }
}
