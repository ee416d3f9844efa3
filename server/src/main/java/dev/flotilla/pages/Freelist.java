package dev.flotilla.pages;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * SQLite's list of free pages: a chain of trunks, each of which names up to a thousand leaves.
 * SQLite adds pages at the start of the chain, and never reads what a leaf holds.
 */
public final class Freelist {
  private static final int FIRST_TRUNK = 32;

  // In a trunk.
  private static final int NEXT_TRUNK = 0;
  private static final int LEAF_COUNT = 4;
  private static final int LEAVES = 8;

  private static final int[] NONE = {};

  private Freelist() {}

  /** In rising order, the leaves of the trunks before the first that {@code pages} lacks. */
  public static int[] leaves(byte[] header, IntFunction<byte @Nullable []> pages) {
    int left = Header.freePages(header);
    byte[] trunk = left == 0 ? null : pages.apply(ByteBuffer.wrap(header).getInt(FIRST_TRUNK));
    if (trunk == null) {
      return NONE;
    }
    IntStream.Builder leaves = IntStream.builder();
    while (trunk != null) {
      ByteBuffer fields = ByteBuffer.wrap(trunk);
      int count = fields.getInt(LEAF_COUNT);
      for (int leaf = 0; leaf < count; leaf++) {
        leaves.add(fields.getInt(LEAVES + leaf * Integer.BYTES));
      }
      left -= 1 + count;
      trunk = left > 0 ? pages.apply(fields.getInt(NEXT_TRUNK)) : null;
    }
    return leaves.build().sorted().toArray();
  }
}
