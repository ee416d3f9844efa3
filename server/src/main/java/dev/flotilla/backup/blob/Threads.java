package dev.flotilla.backup.blob;

import dev.flotilla.runtime.Failure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * The threads on which a backup blocks. Each task gets one of its own. They wait only here and in a
 * {@link BlobStore}, and never while they hold a lock, so the simulator can run them in turn.
 */
public interface Threads extends Executor {
  /** Returns once the future is done, with any outcome. */
  void waitFor(CompletableFuture<?> future);

  /** The same, or once the time is up. */
  void waitFor(CompletableFuture<?> future, Duration limit);

  default void sleep(Duration length) {
    waitFor(new CompletableFuture<>(), length);
  }

  /** Gives the future's value, or throws its {@link Failure}. */
  default <T> T await(CompletableFuture<T> future) {
    waitFor(future);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Failure failure ? failure : e;
    }
  }

  /** Runs tasks in order, and only so many at once. */
  default Executor atMost(int count) {
    return new FewThreads(this, count);
  }
}
