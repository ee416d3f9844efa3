package dev.flotilla.limits;

/**
 * The parts of a node's heap, in MiB of the least one. They grow with it. Each holder that a tenant
 * can multiply is in the pool, or has a ceiling within one of the other parts.
 */
public enum HeapBudget {
  /** The {@link HeapPool}, for all that clients have under way or keep open. */
  POOL(576),
  /** Accounts that hold little may pass the pool by this much in all. */
  RESERVE(144),
  /** What connections keep for which no pool is charged. */
  CONNECTIONS(196),
  /** Likewise for the changed pages of the transactions that are running. */
  WORKERS(24),
  AWAKE_DATABASES(128),
  /** The tokens that an edge has verified. */
  TOKENS(48),
  /** Its other caches: of checked URLs, operations and routes. */
  EDGE_CACHES(224),
  /** The statistics of statements. */
  INSIGHTS(48),
  /** The cache of the shards' logs, and what the store has yet to write. */
  LOGS(104);

  private static final long LEAST_HEAP_MIB = 1536;

  private final int mib;

  HeapBudget(int mib) {
    this.mib = mib;
  }

  /** A JVM whose heap is smaller than its budget says, as a test's may be, has smaller parts. */
  public long bytes() {
    return Math.min(MemoryBudget.HEAP.bytes(), Runtime.getRuntime().maxMemory())
        / LEAST_HEAP_MIB
        * mib;
  }
}
