package dev.flotilla.object.cache;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Gives idle connections the part of the page cache that the awake databases are too small to fill.
 * A small database's connection is several times as large as its pages. One side always shrinks
 * before the other grows. Thread-safe.
 */
public final class CacheBalance {
  // Memory moves in steps of an eighth of the cache's own, which keeps two of them.
  private static final int STEPS = 8;
  private static final int MAX_GIVEN_STEPS = 6;

  private final long ownBytes;
  private final long stepBytes;
  private final LongSupplier bytesPerPage;
  private final LongConsumer resizePages;
  private final LongFunction<CompletableFuture<Void>> resizeConnections;
  private long awakePages;
  private long lentBytes;
  private long givenSteps;
  private boolean isMoving;

  /** Each side is told how much more than its own it may hold. For pages, that can be negative. */
  public CacheBalance(
      long ownBytes,
      LongSupplier bytesPerPage,
      LongConsumer resizePages,
      LongFunction<CompletableFuture<Void>> resizeConnections) {
    this.ownBytes = ownBytes;
    this.stepBytes = Math.max(1, ownBytes / STEPS);
    this.bytesPerPage = bytesPerPage;
    this.resizePages = resizePages;
    this.resizeConnections = resizeConnections;
  }

  /** The page cache may now borrow this much. It gives away no more than that. */
  public synchronized void onLent(long bytes) {
    lentBytes = bytes;
    setGiven(givenSteps);
    review();
  }

  /** The awake databases have grown by this many pages, or shrunk. */
  public synchronized void addPages(long pages) {
    awakePages += pages;
    review();
  }

  /** Call it now and then, since the pages that are read may be fuller than those that leave. */
  public synchronized void review() {
    long spareSteps = (ownBytes + lentBytes - awakePages * bytesPerPage.getAsLong()) / stepBytes;
    // With a step of slack, a size that wavers moves nothing back and forth.
    long steady = Math.clamp(givenSteps, spareSteps - 1, spareSteps);
    long wanted = Math.clamp(steady, 0, Math.min(MAX_GIVEN_STEPS, lentBytes / stepBytes));
    if (wanted != givenSteps && !isMoving) {
      isMoving = true;
      setGiven(Math.max(givenSteps, wanted));
      resizeConnections.apply(wanted * stepBytes).thenRun(() -> onMoved(wanted));
    }
  }

  private synchronized void onMoved(long steps) {
    isMoving = false;
    setGiven(steps);
    review();
  }

  private void setGiven(long steps) {
    givenSteps = steps;
    resizePages.accept(lentBytes - steps * stepBytes);
  }
}
