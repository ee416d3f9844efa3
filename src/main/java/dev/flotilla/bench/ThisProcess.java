package dev.flotilla.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** What the generator itself has spent, and what it may hold. */
final class ThisProcess {
  private static final UnixOperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

  private ThisProcess() {}

  static Duration cpu() {
    return Duration.ofNanos(SYSTEM.getProcessCpuTime());
  }

  static long descriptorLimit() {
    return SYSTEM.getMaxFileDescriptorCount();
  }
}
