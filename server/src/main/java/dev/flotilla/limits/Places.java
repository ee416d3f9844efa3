package dev.flotilla.limits;

import dev.flotilla.runtime.Failure.Code;

/**
 * The places for one kind of work, of which each tenant may hold its {@link FairShare}. One that
 * asks for more is refused with 429. Use it on one thread.
 */
public final class Places {
  private final FairPool pool;
  private final String refusal;

  /** {@code refusal} tells the caller what has run out. */
  public Places(long count, FairShare share, String refusal) {
    this.pool = new FairPool(count, share);
    this.refusal = refusal;
  }

  /** Throws {@code OVERLOADED} if the tenant has its share. */
  public void checkRoomFor(Tenant tenant) {
    if (!pool.hasRoomFor(tenant)) {
      throw Code.OVERLOADED.because(refusal);
    }
  }

  /** Like {@link #checkRoomFor}, and otherwise takes a place. */
  public void take(Tenant tenant) {
    checkRoomFor(tenant);
    takeAnyway(tenant);
  }

  /** For work that was let in earlier, and can no longer be refused. */
  public void takeAnyway(Tenant tenant) {
    pool.overdraw(tenant, 1);
  }

  public void giveBack(Tenant tenant) {
    pool.giveBack(tenant, 1);
  }
}
