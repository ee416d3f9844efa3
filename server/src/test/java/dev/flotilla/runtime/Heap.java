package dev.flotilla.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/** Measures what is really kept, which no pool can show. */
public final class Heap {
  private Heap() {}

  /** What {@code work} leaves reachable, in MiB. */
  public static long keptMib(Runnable work) {
    long before = liveBytes();
    work.run();
    return (liveBytes() - before) >> 20;
  }

  /** It is read as of the collection, since a thread's next allocation can reserve megabytes. */
  public static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
