package dev.flotilla.runtime;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets one loop, the near one, call code that belongs to another. Use it on the near loop only, but
 * for {@link #sendBack}.
 *
 * <p>Calls keep their order. They and their results cross in batches, because waking a thread costs
 * more than most calls do.
 */
public final class Bridge {
  /** A long turn sends its first calls ahead. */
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

  /** Runs {@code task} on the near loop. Call it on the far one. */
  public void sendBack(Runnable task) {
    back.add(task);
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

  /** One direction. Its three queues are used again, so it allocates only to grow. */
  private static final class Lane {
    private final Loop from;
    private final Loop to;
    private final Runnable flush = this::flush;
    private final Runnable drain = this::drain;

    /** Belongs to the loop that the lane leads from. */
    private final Queue<Runnable> batch = new ArrayDeque<>();

    /** Guarded by this. */
    private Queue<Runnable> crossing = new ArrayDeque<>();

    /** Belongs to the loop that it leads to. */
    private Queue<Runnable> arrived = new ArrayDeque<>();

    Lane(Loop from, Loop to) {
      this.from = from;
      this.to = to;
    }

    void add(Runnable task) {
      from.checkOwner();
      batch.add(task);
      if (batch.size() == 1) {
        from.execute(flush);
      } else if (batch.size() == MAX_BATCH) {
        flush();
      }
    }

    private void flush() {
      if (!batch.isEmpty() && handOver()) {
        to.execute(drain);
      }
    }

    /** True if the other loop does not know yet that tasks are waiting. */
    private synchronized boolean handOver() {
      boolean wasEmpty = crossing.isEmpty();
      while (!batch.isEmpty()) {
        crossing.add(batch.remove());
      }
      return wasEmpty;
    }

    private void drain() {
      synchronized (this) {
        Queue<Runnable> empty = arrived;
        arrived = crossing;
        crossing = empty;
      }
      while (!arrived.isEmpty()) {
        arrived.remove().run();
      }
    }
  }
}
