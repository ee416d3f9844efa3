package dev.flotilla.runtime;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets one loop, the near one, call code that belongs to another. Use it on the near loop only.
 *
 * <p>Calls keep their order. They and their results cross in batches, because waking a thread costs
 * more than most calls do.
 */
public final class Bridge {
  /** A long turn sends its first calls ahead, and no batch keeps a loop from its sockets. */
  private static final int MAX_BATCH = 32;

  private final Lane out;
  private final Lane back;

  public Bridge(Loop near, Loop far) {
    this.out = new Lane(near, far);
    this.back = new Lane(far, near);
  }

  /** Runs {@code task} on the far loop. */
  public void send(Runnable task) {
    out.add(task);
  }

  /**
   * Starts {@code work} on the far loop, where its future must also complete. The result, or what
   * it throws, comes back on the near one.
   */
  public <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    out.add(() ->
        start(work)
            .whenComplete((value, thrown) ->
                back.add(
                    thrown == null
                        ? () -> result.complete(value)
                        : () -> result.completeExceptionally(thrown))));
    return result;
  }

  private static <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  /** One direction. It belongs to the loop that it leads from. */
  private static final class Lane {
    private final Loop from;
    private final Loop to;
    private List<Runnable> batch = new ArrayList<>();

    Lane(Loop from, Loop to) {
      this.from = from;
      this.to = to;
    }

    void add(Runnable task) {
      batch.add(task);
      if (batch.size() == 1) {
        from.execute(this::flush);
      } else if (batch.size() == MAX_BATCH) {
        flush();
      }
    }

    private void flush() {
      if (!batch.isEmpty()) {
        List<Runnable> tasks = batch;
        batch = new ArrayList<>();
        to.execute(() -> tasks.forEach(Runnable::run));
      }
    }
  }
}
