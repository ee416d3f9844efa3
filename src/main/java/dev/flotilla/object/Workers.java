package dev.flotilla.object;

import java.util.concurrent.Executor;

/** The threads that run SQL. Use it, and its executors, on the loop only. */
public interface Workers {
  /** Runs an account's tasks, which may wait while it has its share of the threads. */
  Executor of(long account);

  /** Says that this worker has a heavy task, which should not take the core from light ones. */
  default void demote(Thread worker) {}
}
