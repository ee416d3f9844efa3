package dev.flotilla.bench.measure;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** What the generator itself has spent, and what it may hold. */
public final class ThisProcess {
  private static final UnixOperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

  private ThisProcess() {}

  public static Duration cpu() {
    return Duration.ofNanos(SYSTEM.getProcessCpuTime());
  }

  public static long descriptorLimit() {
    return SYSTEM.getMaxFileDescriptorCount();
  }
}
