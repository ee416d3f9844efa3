package dev.flotilla.bench.load;

import java.util.random.RandomGenerator;

/** Says which database each arrival is for. Any thread may ask. */
public interface Audience {
  /** An arrival that another generator sends. */
  int ELSEWHERE = -1;

  /** The index of a database to query, this long after the start, or {@link #ELSEWHERE}. */
  int draw(RandomGenerator random, double seconds);
}
