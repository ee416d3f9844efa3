package dev.flotilla.object.port;

import dev.flotilla.limits.MemoryBudget;

/** The parts of a host's memory for its databases, in twelfths. */
public enum ObjectMemory {
  PAGES(5),
  IDLE_CONNECTIONS(3),
  IDLE_STREAMS(2),
  /** The objects themselves, on the heap. */
  OBJECTS(2);

  public static final int SHARES = 12;

  private final int shares;

  ObjectMemory(int shares) {
    this.shares = shares;
  }

  /** All parts together, unless an operator has set that. */
  public static long defaultBytes() {
    return MemoryBudget.CONNECTIONS.bytes() / 5 * SHARES;
  }

  public long of(long totalBytes) {
    return totalBytes / SHARES * shares;
  }
}
