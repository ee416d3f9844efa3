package dev.flotilla.limits;

import dev.flotilla.runtime.Failure.Code;

/**
 * The places for one kind of work, of which each account may hold its {@link FairShare}. An account
 * that asks for more is refused with 429. Use it on one thread.
 */
public final class Places {
  private final FairPool pool;
  private final String refusal;

  /** {@code refusal} tells the caller what has run out. */
  public Places(long count, FairShare share, String refusal) {
    this.pool = new FairPool(count, share);
    this.refusal = refusal;
  }

  /** Throws {@code OVERLOADED} if the account has its share. */
  public void checkRoomFor(long account) {
    if (!pool.hasRoomFor(account)) {
      throw Code.OVERLOADED.because(refusal);
    }
  }

  /** The same, and otherwise takes a place. */
  public void take(long account) {
    checkRoomFor(account);
    takeAnyway(account);
  }

  /** For work that was let in earlier, and can no longer be refused. */
  public void takeAnyway(long account) {
    pool.overdraw(account, 1);
  }

  public void giveBack(long account) {
    pool.giveBack(account, 1);
  }

  /** For any thread. */
  public long taken() {
    return pool.totalDrawn();
  }
}
