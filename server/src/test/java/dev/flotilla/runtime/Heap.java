package dev.flotilla.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;

/** Measures what is really kept, which no pool can show. */
public final class Heap {
  private Heap() {}

  /** What {@code work} leaves reachable, in MiB. */
  public static long keptMib(Runnable work) {
    long before = liveBytes();
    work.run();
    return (liveBytes() - before) >> 20;
  }

  public static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
