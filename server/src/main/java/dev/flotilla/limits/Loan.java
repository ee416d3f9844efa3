package dev.flotilla.limits;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Lends to caches most of a pool of memory that is seldom drawn on. They are told to give it back
 * before a draw returns, so a budget need count it only once. Thread-safe.
 */
public final class Loan {
  /** Who borrows, and how many sixths of the pool. Draws within the last sixth disturb nobody. */
  public enum Borrower {
    PAGES(4),
    CONNECTIONS(1);

    private final int sixths;

    Borrower(int sixths) {
      this.sixths = sixths;
    }
  }

  /** Where a cache borrows. */
  public interface Lender {
    Lender NONE = (_, _) -> {};

    /** {@code resize} is told, on any thread, how many borrowed bytes the cache may now hold. */
    void lendTo(Borrower borrower, LongConsumer resize);
  }

  private static final int LENT_SIXTHS = 5;

  /** The allocator takes this long to give freed memory back to the system. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  private final Loop loop;
  private final FairPool pool;
  private final long maxBytes;
  private final List<LongConsumer> borrowers = new ArrayList<>();

  private long lentBytes;

  /** Since the timer was set. */
  private long leastLendableBytes;

  private boolean hasTimer;

  private Loan(Loop loop, FairPool pool) {
    this.loop = loop;
    this.pool = pool;
    this.maxBytes = pool.free() / 6 * LENT_SIXTHS;
    this.lentBytes = maxBytes;
  }

  /** Nothing may have been drawn yet. */
  public static Lender from(FairPool pool, Loop loop) {
    Loan loan = new Loan(loop, pool);
    pool.watch(loan::onChange);
    return loan::lendTo;
  }

  private synchronized void lendTo(Borrower borrower, LongConsumer resize) {
    borrowers.add(bytes -> resize.accept(bytes / LENT_SIXTHS * borrower.sixths));
    borrowers.getLast().accept(lentBytes);
  }

  private long lendableBytes() {
    return Math.clamp(pool.free(), 0, maxBytes);
  }

  private synchronized void onChange() {
    long lendableBytes = lendableBytes();
    leastLendableBytes = Math.min(leastLendableBytes, lendableBytes);
    if (lendableBytes < lentBytes) {
      lend(lendableBytes);
    }
    renewLater();
  }

  private void renewLater() {
    if (!hasTimer && lentBytes < lendableBytes()) {
      hasTimer = true;
      leastLendableBytes = lendableBytes();
      loop.execute(() -> loop.schedule(SETTLING, this::renew));
    }
  }

  private synchronized void renew() {
    hasTimer = false;
    lend(leastLendableBytes);
    renewLater();
  }

  private void lend(long bytes) {
    lentBytes = bytes;
    borrowers.forEach(borrower -> borrower.accept(bytes));
  }
}
