package dev.flotilla.sqlite.vector;

/** A kind of distance between two vectors. */
public enum Metric {
  /** One minus the cosine, or for vectors of bits the number that differ. */
  COSINE("vector_distance_cos"),
  /** The Euclidean distance. */
  L2("vector_distance_l2");

  private final String function;

  Metric(String function) {
    this.function = function;
  }

  /** The function of SQL that measures it. */
  public String function() {
    return function;
  }
}
