package dev.flotilla.backup.blob;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** See {@link Threads#atMost}. */
final class FewThreads implements Executor {
  private final Executor threads;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int free;

  FewThreads(Executor threads, int count) {
    this.threads = threads;
    this.free = count;
  }

  @Override
  public void execute(Runnable task) {
    if (offer(task)) {
      threads.execute(() -> {
        for (Runnable next = next(); next != null; next = next()) {
          next.run();
        }
      });
    }
  }

  /** Whether another thread is to start. */
  private synchronized boolean offer(Runnable task) {
    waiting.add(task);
    if (free == 0) {
      return false;
    }
    free--;
    return true;
  }

  private synchronized @Nullable Runnable next() {
    free += waiting.isEmpty() ? 1 : 0;
    return waiting.poll();
  }
}
