package dev.flotilla.object.port;

import dev.flotilla.limits.Tenant;
import java.util.concurrent.Executor;

/** The threads that run SQL. Use it, and its executors, on the loop only, but for {@link #pace}. */
public interface TurnRunners {
  /** One request's use of a worker, until it ends or waits for the write lock. */
  interface Pace extends AutoCloseable {
    Pace FREE = () -> {};

    /** Call it often. It makes a long request wait while others have their turns. */
    void onProgress();

    /** See {@link dev.flotilla.sql.connection.Backing#takeRation}. */
    default boolean takeRation(long answerBytes) {
      return true;
    }

    /** Starts a short task on another thread, but only if nothing else wants that core. */
    default boolean tryOnSpareCore(Runnable task) {
      return false;
    }

    /** The processor time that the request has used since this was last asked. */
    default long takeCpuNanos() {
      return 0;
    }

    @Override
    default void close() {}
  }

  /** Runs a tenant's tasks, which may wait while it has its share of the threads. */
  Executor of(Tenant tenant);

  /** Whether a tenant's next task would start without waiting for others. */
  default boolean isFreeFor(Tenant tenant) {
    return true;
  }

  /** How many tasks can run at the same moment. */
  default int cores() {
    return 1;
  }

  /** The reports of progress that a turn on the loop may make, however little time they take. */
  default int stepsOnLoop() {
    return 1_000;
  }

  /** The longest that a turn has lately waited for a worker. */
  default long strainNanos() {
    return 0;
  }

  /** Tells of a query that needs no worker. It makes its account a neighbour. For any thread. */
  default void onBriefQuery(long account, String database) {}

  /** For a worker that is about to run a request. */
  default Pace pace() {
    return Pace.FREE;
  }

  /** Lowers a worker's priority, if its request has reported no progress since the last call. */
  default void demoteIfSilent(Thread worker) {}
}
