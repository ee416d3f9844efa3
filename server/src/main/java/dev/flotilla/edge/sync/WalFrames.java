package dev.flotilla.edge.sync;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.sync.SyncPlan;
import java.nio.ByteBuffer;

/** One transaction of a write-ahead log. libSQL computes the salts and checksums itself. */
public final class WalFrames extends PlannedPages {
  private static final int HEADER_BYTES = 24;

  private byte[] firstPage = {};

  public WalFrames(SyncPlan plan, Pieces pages) {
    super(plan, pages);
  }

  @Override
  void encode(int number, byte[] page, boolean isLast, Buffer out) {
    if (number == 1) {
      firstPage = page;
      repeatFirstPage(plan.getPaddingFrames(), out);
    }
    frame(number, isLast ? plan.getPageCount() : 0, page, out);
    if (isLast) {
      repeatFirstPage(plan.getTrailingFrames(), out);
    }
  }

  private void repeatFirstPage(int times, Buffer out) {
    for (int i = 0; i < times; i++) {
      frame(1, 0, firstPage, out);
    }
  }

  /** {@code pagesAtCommit} is 0 unless the frame ends its transaction. */
  private static void frame(int number, int pagesAtCommit, byte[] page, Buffer out) {
    out.put(ByteBuffer.allocate(HEADER_BYTES).putInt(number).putInt(pagesAtCommit).array())
        .put(page);
  }
}
