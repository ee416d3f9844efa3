package dev.flotilla.fleet;

/** A shard's number tells its kind. Numbers start at 1 and are never reused. */
public final class Shards {
  /** Lower numbers are the usage ledger's. */
  public static final int FIRST_DATA_SHARD = 1_000;

  /** The voters of a shard, in a fleet that has so many hosts. */
  public static final int MEMBERS = 3;

  /** Shorter than it takes to lose a shard again, and long enough for an era to fit an int. */
  private static final long ERA_MILLIS = 2_000;

  private Shards() {}

  /**
   * The least era for a shard that is overridden or founded anew. No disk in reach may know its
   * last era. The catalog does, unless it has had no time to hear of it, and the clock covers for
   * that.
   */
  public static int nextEra(int lastInCatalog, long wallMillis) {
    return Math.max(lastInCatalog + 1, Math.toIntExact(wallMillis / ERA_MILLIS));
  }

  public static boolean isLedger(int shard) {
    return shard < FIRST_DATA_SHARD;
  }
}
