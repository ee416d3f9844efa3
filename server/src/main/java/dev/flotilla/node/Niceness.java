package dev.flotilla.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/** Linux's priority of one thread. Without privileges it can be lowered, and never raised again. */
final class Niceness {
  private static final int PRIO_PROCESS = 0;
  private static final int LOWEST = 19;

  private static final Duration TURN = Duration.ofNanos(200_000);

  /** Each step of niceness divides a thread's share of a busy core by this. */
  private static final double STEP = 1.25;

  private static final MethodHandle SET_PRIORITY =
      Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private final int threadId;
  private int level;

  /** Of the calling thread. */
  Niceness() {
    this(Libc.threadId());
  }

  Niceness(int threadId) {
    this.threadId = threadId;
  }

  /** Makes threads of which this many weigh as much as one ordinary thread. */
  static ThreadFactory sharing(int threads, ThreadFactory factory) {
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
    // However low its priority, a thread that has got the core keeps it for its whole turn.
    new CoreTurns(threadId).shortenTo(TURN);
  }
}
