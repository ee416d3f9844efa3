package dev.flotilla.limits;

/**
 * How much one account may hold of something limited: a multiple of what is left free. So several
 * greedy accounts end up with equal parts, and there is always room for one that asks for little,
 * with no need to know who else may come.
 */
public enum FairShare {
  /** As much as is free, for places and threads: half for one account, a third each for two. */
  HALF(1),
  /** Twice what is free, for bytes, since one request may need most of them. */
  TWO_THIRDS(2),
  /** For what an account needs to let go of the rest, such as the COMMIT that others wait for. */
  THREE_QUARTERS(3);

  private final int multiple;

  FairShare(int multiple) {
    this.multiple = multiple;
  }

  public boolean allows(long held, long free) {
    return held <= multiple * free;
  }
}
