package dev.flotilla.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any number of callers share the runs of a task. Each caller gets a run that starts after it
 * asked. Runs never overlap, and start at least a pause apart, so their cost does not depend on the
 * number of callers.
 */
public final class SharedRun<T> {
  private final Loop loop;
  private final Supplier<Duration> pause;
  private final Supplier<CompletableFuture<T>> task;
  private @Nullable CompletableFuture<T> next;
  private boolean busy;

  public SharedRun(Loop loop, Duration pause, Supplier<CompletableFuture<T>> task) {
    this(loop, () -> pause, task);
  }

  public SharedRun(Loop loop, Supplier<Duration> pause, Supplier<CompletableFuture<T>> task) {
    this.loop = loop;
    this.pause = pause;
    this.task = task;
  }

  public CompletableFuture<T> join() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    CompletableFuture<T> joined = next;
    if (!busy) {
      busy = true;
      loop.execute(this::run);
    }
    return joined;
  }

  private void run() {
    CompletableFuture<T> waiting = next;
    next = null;
    if (waiting == null) {
      busy = false;
      return;
    }
    long earliestNanos = loop.nanoTime() + pause.get().toNanos();
    task.get()
        .whenComplete((result, thrown) -> {
          long leftNanos = Math.max(0, earliestNanos - loop.nanoTime());
          loop.schedule(Duration.ofNanos(leftNanos), this::run);
          if (thrown == null) {
            waiting.complete(result);
          } else {
            waiting.completeExceptionally(thrown);
          }
        });
  }
}
