package dev.flotilla.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.function.Consumer;

/** How Linux gives a thread its turns on a core that others want too. Its share stays the same. */
record CoreTurns(int threadId) {
  // The C library has no functions for these calls before 2.41.
  private static final long SCHED_SETATTR =
      System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
  private static final long SCHED_GETATTR = SCHED_SETATTR + 1;
  private static final MethodHandle SYSTEM_CALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(1));

  // Of a struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int TURN_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;

  /** Shorter turns also come sooner. Linux ignored this before 6.12. */
  void shortenTo(Duration turn) {
    change(attributes -> attributes.set(JAVA_LONG, TURN_OFFSET, turn.toNanos()));
  }

  /** When it wakes, the thread that has the core may finish its turn. */
  void neverInterrupt() {
    change(attributes -> attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH));
  }

  /** A policy that the operator has chosen stays as it is. */
  private void change(Consumer<MemorySegment> edit) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (Libc.call(SYSTEM_CALL, SCHED_GETATTR, threadId, attributes, ATTRIBUTES_BYTES, 0) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        edit.accept(attributes);
        Libc.call(SYSTEM_CALL, SCHED_SETATTR, threadId, attributes, 0, 0);
      }
    }
  }
}
