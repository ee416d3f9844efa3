package dev.flotilla.limits;

/**
 * How much one {@link Tenant} may hold of something limited: a multiple of what is left free. So
 * several greedy tenants end up with equal parts, and there is always room for one that asks for
 * little, with no need to know who else may come.
 */
public enum FairShare {
  /** For what may wait long, so that the account has room left for what does not. */
  THIRD(1, 2),
  /** Between that and the ordinary share. */
  TWO_FIFTHS(2, 3),
  /** As much as is free, for places and threads: half for one tenant, a third each for two. */
  HALF(1, 1),
  /** Twice what is free, for bytes, since one request may need most of them. */
  TWO_THIRDS(2, 1),
  /** For what an account needs to let go of the rest, such as the COMMIT that others wait for. */
  THREE_QUARTERS(3, 1),
  /** For a quiet database, whose account's others have taken three quarters. */
  SEVEN_EIGHTHS(7, 1);

  private final int heldParts;
  private final int freeParts;

  FairShare(int heldParts, int freeParts) {
    this.heldParts = heldParts;
    this.freeParts = freeParts;
  }

  public boolean allows(long held, long free) {
    return held * freeParts <= free * heldParts;
  }
}
