package dev.flotilla.limits;

/** The parts of a node's heap, each a share of it. What they leave is for garbage. */
public enum HeapBudget {
  /**
   * The parent of every pool for what clients have under way or keep open: requests, answers,
   * commits, sockets and listeners.
   */
  POOL(24),
  /** Tenants who hold little may pass the pool by this much in all. */
  RESERVE(6),
  /** The tokens that an edge has verified. */
  TOKENS(2),
  /** The statistics of statements. */
  INSIGHTS(2);

  private static final int SHARES = 64;

  private final int shares;

  HeapBudget(int shares) {
    this.shares = shares;
  }

  /** A JVM whose heap is smaller than its budget says, as a test's is, has smaller parts. */
  public long bytes() {
    return Math.min(MemoryBudget.HEAP.bytes(), Runtime.getRuntime().maxMemory()) / SHARES * shares;
  }
}
