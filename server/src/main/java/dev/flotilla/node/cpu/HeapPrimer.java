package dev.flotilla.node.cpu;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.flotilla.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Has the system provide the memory that the collector will promote into next. In a virtual machine
 * the first touch of a megabyte can take 3 ms, which was most of a growing heap's pauses. Touching
 * the whole heap at the start would make an idle node as large as a busy one. See
 * journal/long-pauses.md.
 */
public final class HeapPrimer {
  private static final long AHEAD_BYTES = 64 << 20;
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  /** The kernel keeps the core for the whole of a page's fault. */
  private static final Duration BETWEEN_PAGES = Duration.ofMillis(100);

  private static final Duration REST = Duration.ofSeconds(1);

  /** This advice changes no byte, and fails where nothing is mapped or Linux is older than 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  private static final MethodHandle ADVISE =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final MemoryPoolMXBean oldGeneration;

  /**
   * The node's JVM options put the heap there, and G1 fills it with old objects from the bottom.
   */
  private final long heapAddress =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("HeapBaseMinAddress")
              .getValue());

  private long primedBytes;

  private HeapPrimer(MemoryPoolMXBean oldGeneration) {
    this.oldGeneration = oldGeneration;
  }

  /** Does nothing under another collector than G1. */
  public static void start() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("G1 Old Gen")) {
        BulkThreads.among(Thread.ofPlatform().name("heap-primer").daemon().factory())
            .newThread(new HeapPrimer(pool)::run)
            .start();
      }
    }
  }

  private void run() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(tryPrimePage() ? BETWEEN_PAGES : REST);
    }
  }

  private boolean tryPrimePage() {
    if (primedBytes >= oldGeneration.getUsage().getUsed() + AHEAD_BYTES
        || Libc.call(ADVISE, heapAddress + primedBytes, HUGE_PAGE_BYTES, MADV_POPULATE_WRITE)
            != 0) {
      return false;
    }
    primedBytes += HUGE_PAGE_BYTES;
    return true;
  }
}
