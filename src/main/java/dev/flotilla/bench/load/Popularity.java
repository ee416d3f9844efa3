package dev.flotilla.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Zipf's law over databases, with a hot set that moves: time and again the least popular database
 * becomes the most popular, as a new app does, and every other drops one rank. It is immutable.
 */
public final class Popularity implements Audience {
  private final double[] cumulative;
  private final double driftPerSecond;

  public Popularity(int databases, double skew, double driftPerSecond) {
    this.driftPerSecond = driftPerSecond;
    this.cumulative = new double[databases];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1.0, -skew));
    Arrays.parallelPrefix(cumulative, Double::sum);
  }

  @Override
  public int draw(RandomGenerator random, double seconds) {
    int found =
        Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    int rank = found >= 0 ? found : -found - 1;
    return Math.floorMod((long) (seconds * driftPerSecond) - rank, cumulative.length);
  }
}
