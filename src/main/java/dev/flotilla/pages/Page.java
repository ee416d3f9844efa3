package dev.flotilla.pages;

import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.wire.pages.PageChange;
import org.jspecify.annotations.Nullable;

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

  /** A page's new version, and the change that stores it. */
  public record Rewrite(Page page, PageChange change) {}

  /**
   * Stores new contents as a delta, or as an image once the deltas would cost more to read than a
   * page. The leader decides, so that followers never read a page to store a commit.
   *
   * @param before null if the page is past the end of the file
   */
  public static Rewrite rewrite(int number, @Nullable Page before, long version, byte[] bytes) {
    boolean first = before == null || before.inherited;
    if (before != null) {
      byte[] delta = PageCodec.delta(number, before.bytes, bytes);
      int chainCost = before.chainCost + costOf(delta);
      if (chainCost < BYTES) {
        return new Rewrite(
            new Page(version, bytes, chainCost, false), change(number, delta, first));
      }
    }
    byte[] image = PageCodec.image(number, bytes);
    return new Rewrite(new Page(version, bytes, 0, false), change(number, image, first));
  }

  static int costOf(byte[] delta) {
    return RECORD_COST + delta.length;
  }

  private static PageChange change(int number, byte[] record, boolean first) {
    return PageChange.newBuilder()
        .setPage(number)
        .setRecord(UnsafeByteOperations.unsafeWrap(record))
        .setFirst(first)
        .build();
  }
}
