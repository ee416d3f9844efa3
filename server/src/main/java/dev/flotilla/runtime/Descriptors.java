package dev.flotilla.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;

/**
 * The process's limit on open files. A store that can open none stops the node, so whatever lets
 * outsiders open sockets takes only a part of it.
 */
public final class Descriptors {
  private static final int F_DUPFD = 0;
  private static final int STDERR = 2;

  /** More than an edge's connections and a store's files. The table then takes 256 KiB. */
  private static final int RESERVED = 32_000;

  private Descriptors() {}

  /**
   * Grows the kernel's table of descriptors now. Each time that it doubles, the thread that opens a
   * socket stands still for tens of milliseconds, and that happens just when clients pile up.
   */
  public static void reserve() {
    MethodHandle fcntl =
        Libc.function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    MethodHandle close = Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    Libc.call(close, Libc.call(fcntl, STDERR, F_DUPFD, Math.min(RESERVED, percent(99))));
  }

  public static int percent(int percent) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(system.getMaxFileDescriptorCount() / 100 * percent, 1, Integer.MAX_VALUE);
  }
}
