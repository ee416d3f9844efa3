package dev.flotilla.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs a node's protocol code, and that node's clocks.
 *
 * <p>Every role's state belongs to this thread, and every future that crosses between roles
 * completes on it, so nothing on it locks and nothing on it may block. A task that throws has found
 * a broken invariant, and stops the node. Other threads may call only {@link #execute} and the
 * clocks.
 */
public interface Loop extends Executor {
  /** A task that has not run yet. */
  interface Timer {
    void cancel();
  }

  /** Stops the node even where an exception would fail only one request. */
  class StateInDoubt extends IllegalStateException {
    /** For doubt about what the node has stored, or is replicating. */
    public StateInDoubt(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** The monotonic clock. It keeps counting while the process is paused. */
  long nanoTime();

  /** The wall clock. It can jump, so no safety argument may rest on it. */
  long wallMillis();

  Timer schedule(Duration delay, Runnable task);

  /**
   * Says that the caller is about to touch this loop's state. Tests stop the node if that is on
   * another thread. In production it does nothing.
   */
  default void checkOwner() {}

  /** Whether {@link #checkOwner} does anything. */
  default boolean checksOwner() {
    return true;
  }

  /** Whether the node's cores are so busy that saving CPU is worth a short wait. */
  default boolean isNodeBusy() {
    return false;
  }

  /** Runs {@code task} after the rest of this turn's work, so that it can act on all of it. */
  default void atEndOfTurn(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} now, from where an exception would otherwise be logged or swallowed. */
  default void runOrHalt(Runnable task) {
    task.run();
  }

  /** About {@code period}: the delay for periodic work, so that it shares the loop's wake-ups. */
  default Duration untilTick(Duration period) {
    return period;
  }

  /** Runs {@code task} after {@code firstDelay}, and again about {@code period} after each run. */
  default void repeat(Duration firstDelay, Duration period, Runnable task) {
    schedule(
        firstDelay,
        () -> {
          task.run();
          repeat(untilTick(period), period, task);
        });
  }
}
