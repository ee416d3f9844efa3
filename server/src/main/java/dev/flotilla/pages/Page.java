package dev.flotilla.pages;

/**
 * One version of a page.
 *
 * @param version the commit that last changed it
 * @param bytes never changed
 * @param chainCost the work of reading the deltas that lie over its last image
 * @param inherited its newest record is in the layer of an ancestor
 */
public record Page(long version, byte[] bytes, int chainCost, boolean inherited) {
  public static final int BYTES = 4096;

  /** What fetching a record costs, as a number of bytes. It holds a chain to 15 deltas. */
  private static final int RECORD_COST = 256;

  static int costOf(int deltaBytes) {
    return RECORD_COST + deltaBytes;
  }
}
