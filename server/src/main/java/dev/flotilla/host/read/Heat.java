package dev.flotilla.host.read;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.object.port.Activity;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** How many reads one database gets, from which edges, and where they are served. */
final class Heat {
  /** The counts are turned into rates this often, and sooner in a surge. */
  static final Duration WINDOW = Duration.ofMillis(200);

  /** Fewer reads are too few to tell a rate from. */
  private static final int LEAST_SURGE = 100;

  /**
   * What a whole window leaves of the rates before it. A database that is left alone cools in
   * seconds.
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

    double sum() {
      return rates.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    private void endWindow(double seconds, double kept) {
      rates.replaceAll((_, rate) -> kept * rate);
      inWindow.forEachEntry(
          (node, reads) -> rates.merge(node, (1 - kept) * reads / seconds, Double::sum));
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

  /** Whether this window already has twice the reads that were expected in all of it. */
  boolean isSurging() {
    return byEdge.inWindow.size()
        >= Math.max(LEAST_SURGE, 2 * readsPerSecond * WINDOW.toMillis() / 1e3);
  }

  /** The total rises at once, and falls slowly. */
  void endWindow(double seconds) {
    double kept = Math.pow(KEPT, seconds * 1e3 / WINDOW.toMillis());
    readsPerSecond = Math.max(byEdge.inWindow.size() / seconds, kept * readsPerSecond);
    byEdge.endWindow(seconds, kept);
    byCopy.endWindow(seconds, kept);
    answers *= kept;
    weightOfAnswers *= kept;
  }

  /** See {@link Activity#weight}. */
  double weightOfOneRead() {
    return answers == 0 ? 1 : Math.min(weightOfAnswers / answers, MAX_WEIGHT);
  }

  double weightPerSecond() {
    return readsPerSecond * weightOfOneRead();
  }
}
