package dev.flotilla.catalog;

/**
 * The numbers that a rotation gives to a database's or a group's tokens. A fleet's restore loses
 * some rotations, but not the tokens that were minted under them, so a number must never be given
 * out again. It therefore also rises with the catalog's sequence, which a restore skips ahead.
 */
public final class Generations {
  private static final int SEQUENCE_BITS = 24;
  private static final int ROTATION_BITS = 16;

  /** Enough to leave the block of sequence numbers that the lost entries may have reached. */
  public static final long SKIPPED_SEQUENCES = 2L << SEQUENCE_BITS;

  private static final int HIGHEST_FLOOR = 1 << 30;

  private Generations() {}

  /** For the entry with this sequence number. */
  public static int after(int generation, long sequence) {
    long floor = sequence >> SEQUENCE_BITS << ROTATION_BITS;
    return Math.max(generation + 1, (int) Math.min(floor, HIGHEST_FLOOR));
  }
}
