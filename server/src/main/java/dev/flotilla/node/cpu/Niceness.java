package dev.flotilla.node.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/** Linux's priority of one thread. Without privileges it can be lowered, and never raised again. */
public final class Niceness {
  private static final int PRIO_PROCESS = 0;
  private static final int LOWEST = 19;

  private static final long TURN_NANOS = 200_000;

  /** Each step of niceness divides a thread's share of a busy core by this. */
  private static final double STEP = 1.25;

  private static final MethodHandle SET_PRIORITY =
      Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private static final MethodHandle GET_PRIORITY =
      Libc.function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  // The C library has no function for this call before 2.41.
  private static final long SCHED_SETATTR =
      System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
  private static final MethodHandle SYSTEM_CALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(1));

  // Of a struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICENESS_OFFSET = 16;
  private static final int TURN_OFFSET = 24;

  private final int threadId;
  private int level;

  /** The niceness of the calling thread. */
  Niceness() {
    this(Libc.threadId());
  }

  Niceness(int threadId) {
    this.threadId = threadId;
  }

  /** Makes threads of which this many weigh as much as one ordinary thread. */
  public static ThreadFactory sharing(int threads, ThreadFactory factory) {
    return task ->
        factory.newThread(() -> {
          new Niceness().shareWith(threads);
          task.run();
        });
  }

  /** Makes {@code threads} threads like this one weigh no more than one ordinary thread. */
  void shareWith(int threads) {
    int wanted = Math.min(LOWEST, (int) Math.ceil(Math.log(threads) / Math.log(STEP)));
    if (wanted <= level) {
      return;
    }
    level = wanted;
    // It fails only if the whole process already runs at a lower priority.
    Libc.call(SET_PRIORITY, PRIO_PROCESS, threadId, wanted);
    shortenTurns();
  }

  /**
   * However low its priority, a thread that has got the core keeps it for its whole turn, which is
   * some milliseconds. One with shorter turns gives it up sooner, and takes it as it wakes. Linux
   * lets a thread ask for them since 6.12, and ignored that before.
   */
  void shortenTurns() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICENESS_OFFSET, Libc.call(GET_PRIORITY, PRIO_PROCESS, threadId));
      attributes.set(JAVA_LONG, TURN_OFFSET, TURN_NANOS);
      Libc.call(SYSTEM_CALL, SCHED_SETATTR, threadId, attributes, /* flags */ 0);
    }
  }
}
