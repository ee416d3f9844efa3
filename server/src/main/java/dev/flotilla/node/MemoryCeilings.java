package dev.flotilla.node;

import com.google.common.base.Ascii;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.object.port.ObjectMemory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ceilings that are in force: their shares of the budget, unless a setting has moved one. */
final class MemoryCeilings {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryCeilings.class);

  private MemoryCeilings() {}

  static void publish(FleetFile fleet, MeterRegistry metrics) {
    long totalBytes = 0;
    for (MemoryBudget part : MemoryBudget.values()) {
      long bytes = of(part, fleet);
      totalBytes += bytes;
      Gauge.builder("flotilla.memory.ceiling.bytes", () -> bytes)
          .tag("part", Ascii.toLowerCase(part.name()))
          .register(metrics);
    }
    if (totalBytes >> 20 > MemoryBudget.totalMib()) {
      LOG.warn(
          "Settings raise the memory ceilings to {} MiB, over the budget of {} MiB",
          totalBytes >> 20,
          MemoryBudget.totalMib());
    }
  }

  static long of(MemoryBudget part, FleetFile fleet) {
    Limits limits = fleet.effectiveLimits();
    long objectBytes = fleet.effectiveObjectMemoryBytes();
    return switch (part) {
      case HEAP -> jvmOption("MaxHeapSize");
      case DIRECT -> jvmOption("MaxDirectMemorySize");
      case CONNECTIONS ->
          ObjectMemory.IDLE_CONNECTIONS.of(objectBytes) + ObjectMemory.IDLE_STREAMS.of(objectBytes);
      case STATEMENTS -> Math.max(part.bytes(), FairPool.sizeFor(limits.queryMemoryBytes()));
      case STORE_CACHE, STORE_MEMTABLES, RUNTIME, SLACK -> part.bytes();
    };
  }

  static long of(MemoryArea area, FleetFile fleet) {
    return switch (area) {
      case HEAP -> of(MemoryBudget.HEAP, fleet);
      case SQLITE -> of(MemoryBudget.CONNECTIONS, fleet) + of(MemoryBudget.STATEMENTS, fleet);
      case DIRECT -> {
        long option = of(MemoryBudget.DIRECT, fleet);
        yield option == 0 ? MemoryBudget.DIRECT.bytes() : option;
      }
    };
  }

  private static long jvmOption(String name) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(jvm.getVMOption(name).getValue());
  }
}
