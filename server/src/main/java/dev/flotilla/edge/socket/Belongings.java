package dev.flotilla.edge.socket;

import dev.flotilla.limits.Charge;

/**
 * Charges for what a socket keeps until its client lets go of it: tokens, streams, cursors, stored
 * SQL and refusals. However little a client sends for one, none is free.
 */
final class Belongings {
  /** A hash table does not shrink, so this much of each stays until the socket ends. */
  private static final int SLOT_BYTES = 32;

  private final Charge charge;

  private int count;
  private int slots;

  Belongings(Charge charge) {
    this.charge = charge;
  }

  /** One more thing, of this size. */
  void add(long itsBytes) {
    if (++count > slots) {
      slots++;
      charge.add(SLOT_BYTES);
    }
    charge.add(itsBytes);
  }

  void remove(long itsBytes) {
    count--;
    charge.add(-itsBytes);
  }

  long bytes() {
    return charge.bytes();
  }

  /** The socket has ended. The things themselves are removed as each ends. */
  void releaseSlots() {
    charge.add((long) -SLOT_BYTES * slots);
    slots = 0;
  }
}
