package dev.flotilla.node.memory;

import com.sun.management.ThreadMXBean;
import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.limits.guard.MemoryProbe;
import dev.flotilla.sqlite.CallingThread;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.ToLongFunction;

/** This JVM's memory, and SQLite's within it. */
public final class ProcessMemory implements MemoryProbe {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Under every collector, only the pool of old objects takes a threshold. */
  private final List<MemoryPoolMXBean> oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final BufferPoolMXBean buffers =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findAny()
          .orElseThrow();

  private final ToLongFunction<MemoryArea> ceilings;

  public ProcessMemory(ToLongFunction<MemoryArea> ceilings) {
    this.ceilings = ceilings;
  }

  @Override
  public long allocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }

  @Override
  public long allocatedBytes(Thread thread) {
    return THREADS.getThreadAllocatedBytes(thread.threadId());
  }

  @Override
  public long usedBytes(MemoryArea area) {
    return switch (area) {
      case HEAP -> oldGeneration.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
      case SQLITE -> CallingThread.allocatedByAll();
      case DIRECT -> buffers.getMemoryUsed();
    };
  }

  @Override
  public long ceilingBytes(MemoryArea area) {
    return ceilings.applyAsLong(area);
  }

  @Override
  public void collect() {
    System.gc();
  }
}
