package dev.flotilla.limits;

import java.util.List;

/**
 * The parts of a node's memory. Each has a ceiling that is a share of one budget, and together they
 * are the budget. Whatever lives on the heap is bounded within {@link #HEAP}.
 */
public enum MemoryBudget {
  /** {@code bin/flotilla} knows this share and the next, as the JVM needs them at its start. */
  HEAP(24),
  /** The network's buffers, and the cache of pages. */
  DIRECT(11),
  /** SQLite's memory for idle connections and streams. */
  CONNECTIONS(5),
  /** What large statements, imports and exports take beyond a modest amount each. */
  STATEMENTS(12),
  STORE_CACHE(2),
  STORE_MEMTABLES(3),
  /** Left for the JVM's code, classes and collector, and for stacks. */
  RUNTIME(5),
  /** Given to no part. The allocators keep some memory that has been freed. */
  SLACK(2);

  private static final String PROPERTY = "flotilla.memory.mib";

  /** With less, one request of the default limits would not fit. */
  private static final long LEAST_MIB = 4096;

  private static final int SHARES = 64;

  private final int shares;

  MemoryBudget(int shares) {
    this.shares = shares;
  }

  /** This process's whole budget. */
  public static long totalMib() {
    return Long.getLong(PROPERTY, LEAST_MIB);
  }

  /** What gives another JVM this one's budget. */
  public static List<String> jvmOptions() {
    return List.of(
        "-D" + PROPERTY + "=" + totalMib(),
        "-Xmx" + (HEAP.bytes() >> 20) + "m",
        "-XX:MaxDirectMemorySize=" + (DIRECT.bytes() >> 20) + "m");
  }

  public long bytes() {
    return (totalMib() << 20) / SHARES * shares;
  }
}
