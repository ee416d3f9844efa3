package dev.flotilla.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The process's limit on open files. A store that can open none stops the node, so whatever lets
 * outsiders open sockets takes only a part of it.
 */
public final class Descriptors {
  private Descriptors() {}

  public static int percent(int percent) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(system.getMaxFileDescriptorCount() / 100 * percent, 1, Integer.MAX_VALUE);
  }
}
