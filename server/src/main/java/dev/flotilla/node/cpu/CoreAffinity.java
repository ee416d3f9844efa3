package dev.flotilla.node.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The cores on which Linux may run this process. */
final class CoreAffinity {
  /** A bit for each of the most cores that Linux supports. */
  private static final long MASK_BYTES = 1_024;

  private static final MethodHandle GET =
      Libc.function(
          "sched_getaffinity", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));

  private CoreAffinity() {}

  /** Empty if Linux does not say. */
  static BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      Libc.call(GET, (int) ProcessHandle.current().pid(), mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }
}
