package dev.flotilla.bench.hosts;

import java.io.IOException;

/** The search for the highest rate that is held: short tries find it, and a long one proves it. */
final class Peak {
  private static final int TRY_SECONDS = 6;
  private static final double FIRST_STEP = 1.4;

  /** The search ends within this factor of the peak. */
  private static final double LAST_STEP = 1.09;

  /** Below this, the cluster is broken. */
  private static final double LEAST_RATE = 100;

  interface Trial {
    boolean holds(double rate, int seconds) throws IOException, InterruptedException;
  }

  private Peak() {}

  /** Gives a rate that was held for {@code seconds}, or 0. */
  static double find(double from, int seconds, Trial trial)
      throws IOException, InterruptedException {
    double rate = from;
    for (double step = FIRST_STEP; step > LAST_STEP / 1.01; step = Math.sqrt(step)) {
      while (trial.holds(rate * step, TRY_SECONDS)) {
        rate *= step;
      }
    }
    while (rate >= LEAST_RATE && !trial.holds(rate, seconds)) {
      rate /= LAST_STEP;
    }
    return rate < LEAST_RATE ? 0 : rate;
  }
}
