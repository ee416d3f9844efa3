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

/** The cores on which Linux may run one thread. */
record CoreAffinity(int threadId) {
  /** A bit for each of the most cores that Linux supports. */
  private static final long MASK_BYTES = 1_024;

  private static final FunctionDescriptor WITH_MASK =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle GET = Libc.function("sched_getaffinity", WITH_MASK);
  private static final MethodHandle SET = Libc.function("sched_setaffinity", WITH_MASK);

  /** The affinity of the first thread, which stands for all threads but the loops. */
  static CoreAffinity ofProcess() {
    return new CoreAffinity((int) ProcessHandle.current().pid());
  }

  static CoreAffinity ofThisThread() {
    return new CoreAffinity(Libc.threadId());
  }

  /** Empty if the thread has ended, or Linux does not say. */
  BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      Libc.call(GET, threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  /** This method does nothing if the thread has ended, or may not have any of these cores. */
  void set(BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      Libc.call(SET, threadId, mask.byteSize(), mask);
    }
  }
}
