package dev.flotilla.limits;

import java.util.function.LongConsumer;

/**
 * Gives the cache of a large store's tables up to half of what a {@link Loan} lends to pages. One
 * cache always shrinks before the other grows. Thread-safe.
 */
public final class TablesLoan implements Loan.Lender {
  private final Loan.Lender lender;
  private final LongConsumer resizeTables;
  private LongConsumer resizePages = _ -> {};
  private long lentBytes;
  private long wantedBytes;
  private long givenBytes;

  /** {@code resizeTables} is told, on any thread, how many borrowed bytes that cache may hold. */
  public TablesLoan(Loan.Lender lender, LongConsumer resizeTables) {
    this.lender = lender;
    this.resizeTables = resizeTables;
  }

  @Override
  public void lendTo(Loan.Borrower borrower, LongConsumer resize) {
    lender.lendTo(
        borrower, borrower == Loan.Borrower.PAGES ? bytes -> onLent(bytes, resize) : resize);
  }

  /** The tables could now use this much. */
  public synchronized void want(long bytes) {
    if (bytes != wantedBytes) {
      wantedBytes = bytes;
      divide();
    }
  }

  private synchronized void onLent(long bytes, LongConsumer resize) {
    lentBytes = bytes;
    resizePages = resize;
    divide();
  }

  private void divide() {
    long before = givenBytes;
    givenBytes = Math.min(wantedBytes, lentBytes / 2);
    if (givenBytes < before) {
      resizeTables.accept(givenBytes);
    }
    resizePages.accept(lentBytes - givenBytes);
    if (givenBytes > before) {
      resizeTables.accept(givenBytes);
    }
  }
}
