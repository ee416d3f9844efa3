package dev.flotilla.fleet;

/** A shard's number tells its kind. Numbers start at 1 and are never reused. */
public final class Shards {
  /** Lower numbers are the usage ledger's. */
  public static final int FIRST_DATA_SHARD = 1_000;

  /** The voters of a shard, in a fleet that has so many hosts. */
  public static final int MEMBERS = 3;

  private Shards() {}

  public static boolean isLedger(int shard) {
    return shard < FIRST_DATA_SHARD;
  }
}
