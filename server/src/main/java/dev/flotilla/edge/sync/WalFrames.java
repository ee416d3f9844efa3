package dev.flotilla.edge.sync;

import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.sync.SyncPlan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A plan's steps as one transaction of a write-ahead log. libSQL computes the salts and checksums
 * itself.
 *
 * <p>SQLite stores a page only once in a transaction, but each frame must lie at its own number,
 * where other connections compare it. So a frame whose page comes again goes to a page far past the
 * file's end, which SQLite neither reads nor copies.
 */
public final class WalFrames implements Pieces {
  private static final int HEADER_BYTES = 24;

  private final Function<SyncPlan, Pieces> reader;
  private final Queue<SyncPlan> later;
  private Step step;
  private int sparePage = Integer.MAX_VALUE;

  /** {@code reader} gives the pages of one step. */
  public WalFrames(SyncPlan plan, Function<SyncPlan, Pieces> reader) {
    this.reader = reader;
    this.later = new ArrayDeque<>(plan.getLaterList());
    this.step = new Step(plan, reader.apply(plan));
  }

  /** One frame that commits nothing. */
  public static byte[] nudge() {
    return ByteBuffer.allocate(HEADER_BYTES + Page.BYTES).putInt(Integer.MAX_VALUE).array();
  }

  @Override
  public boolean hasNext() {
    return step.hasNext() || !later.isEmpty();
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (!step.hasNext()) {
      SyncPlan plan = later.remove();
      Step done = step;
      step = new Step(plan, reader.apply(plan));
      done.close();
    }
    return step.next();
  }

  @Override
  public void close() {
    step.close();
  }

  /** The first step's plan holds the later ones. */
  @Override
  public int keptBytes() {
    return step.keptBytes()
        + Integer.BYTES * later.stream().mapToInt(SyncPlan::getPagesCount).sum();
  }

  private boolean comesAgain(int number) {
    return later.stream()
        .anyMatch(plan ->
            plan.getPagesCount() == 0
                ? number <= plan.getPageCount()
                : Collections.binarySearch(plan.getPagesList(), number) >= 0);
  }

  /** {@code pagesAtCommit} is 0 unless the frame ends its transaction. */
  private static void frame(int number, int pagesAtCommit, byte[] page, Buffer out) {
    out.put(ByteBuffer.allocate(HEADER_BYTES).putInt(number).putInt(pagesAtCommit).array())
        .put(page);
  }

  private final class Step extends PlannedPages {
    private byte[] firstPage = {};

    Step(SyncPlan plan, Pieces pages) {
      super(plan, pages);
    }

    @Override
    void encode(int number, byte[] page, boolean isLast, Buffer out) {
      if (number == 1) {
        firstPage = page;
        for (int i = 0; i < plan.getPaddingFrames(); i++) {
          frame(sparePage--, 0, page, out);
        }
      }
      int pagesAtCommit = isLast && later.isEmpty() ? plan.getPageCount() : 0;
      frame(comesAgain(number) ? sparePage-- : number, pagesAtCommit, page, out);
      for (int i = 0; isLast && i < plan.getTrailingFrames(); i++) {
        frame(1, 0, firstPage, out);
      }
    }
  }
}
