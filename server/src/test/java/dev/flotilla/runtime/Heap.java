package dev.flotilla.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;

/** For tests of memory that no pool is charged for, and so none can show. */
public final class Heap {
  private Heap() {}

  /** What {@code work} leaves reachable, in MiB. */
  public static long keptMib(Runnable work) {
    long before = liveBytes();
    work.run();
    return (liveBytes() - before) >> 20;
  }

  private static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
