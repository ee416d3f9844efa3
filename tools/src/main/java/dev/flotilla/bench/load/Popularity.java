package dev.flotilla.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Zipf's law over databases, with a hot set that moves: time and again the least popular database
 * becomes the most popular, as a new app does, and every other drops one rank. It is immutable.
 */
public final class Popularity implements Audience {
  /**
   * The ranks whose weights are in a table, which stays in the processor's cache. Beyond them, the
   * law's integral gives a rank's weight to within 0.001%.
   */
  private static final int TABLED = 1_024;

  private final double[] cumulative;
  private final int databases;
  private final double driftPerSecond;
  private final double exponent;
  private final double tabledWeight;
  private final double totalWeight;

  public Popularity(int databases, double skew, double driftPerSecond) {
    this.databases = databases;
    this.driftPerSecond = driftPerSecond;
    this.exponent = 1 - skew;
    this.cumulative = new double[Math.min(databases, TABLED)];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1.0, -skew));
    Arrays.parallelPrefix(cumulative, Double::sum);
    this.tabledWeight = cumulative[cumulative.length - 1];
    double edge = cumulative.length + 0.5;
    double span = Math.log((databases + 0.5) / edge);
    double integral = exponent == 0 ? span : Math.expm1(exponent * span) / exponent;
    this.totalWeight = tabledWeight + Math.pow(edge, exponent) * integral;
  }

  @Override
  public int draw(RandomGenerator random, double seconds) {
    double weight = random.nextDouble(totalWeight);
    int rank = weight < tabledWeight ? tabledRank(weight) : laterRank(weight - tabledWeight);
    return Math.floorMod((long) (seconds * driftPerSecond) - rank, databases);
  }

  private int tabledRank(double weight) {
    int found = Arrays.binarySearch(cumulative, weight);
    return found >= 0 ? found : -found - 1;
  }

  /** The inverse of the integral. */
  private int laterRank(double weight) {
    double edge = TABLED + 0.5;
    double integral = weight / Math.pow(edge, exponent);
    double span = exponent == 0 ? integral : Math.log1p(exponent * integral) / exponent;
    return Math.clamp((long) (edge * Math.exp(span) - 0.5), TABLED, databases - 1);
  }
}
