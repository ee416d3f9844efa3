package dev.flotilla.sim;

import dev.flotilla.backup.blob.Threads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * The blocking threads of one simulated process. Each is a virtual thread that runs only within a
 * background task, from one wait to the next, while the world's thread stands still. So they pause
 * and die with their process, and a seed decides their order.
 */
public final class SimThreads implements Threads, AutoCloseable {
  private static final ScopedValue<Fiber> CURRENT = ScopedValue.newInstance();

  /** Unwinds a thread whose world has ended. */
  private static final class Ended extends Error {}

  private final NodeContext context;
  private final Set<Fiber> alive = new LinkedHashSet<>();
  private boolean isClosed;

  public SimThreads(NodeContext context) {
    this.context = context;
  }

  /** False on the threads that read ahead, which must not wait or draw a random number. */
  public static boolean canWait() {
    return CURRENT.isBound();
  }

  @Override
  public void execute(Runnable task) {
    context.background().execute(() -> new Fiber(task).resume());
  }

  @Override
  public void waitFor(CompletableFuture<?> future) {
    if (!future.isDone()) {
      Fiber fiber = CURRENT.get();
      var _ = future.whenComplete((_, _) -> context.background().execute(fiber::resume));
      fiber.suspend();
    }
  }

  @Override
  public void waitFor(CompletableFuture<?> future, Duration limit) {
    if (!canWait()) {
      return; // Its requests take no time either.
    }
    CompletableFuture<Void> timeUp = new CompletableFuture<>();
    Loop loop = context.loop();
    loop.execute(() -> loop.schedule(limit, () -> timeUp.complete(null)));
    waitFor(CompletableFuture.anyOf(future, timeUp).exceptionally(_ -> null));
  }

  @Override
  public void close() {
    isClosed = true;
    List.copyOf(alive).forEach(Fiber::resume);
  }

  private final class Fiber {
    private final Semaphore turn = new Semaphore(0);
    private final Semaphore worldsTurn = new Semaphore(0);
    private final Thread thread;
    private Throwable thrown;

    Fiber(Runnable task) {
      alive.add(this);
      thread =
          Thread.ofVirtual().start(() -> ScopedValue.where(CURRENT, this).run(() -> run(task)));
    }

    private void run(Runnable task) {
      turn.acquireUninterruptibly();
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        thrown = e;
      } finally {
        alive.remove(this);
        worldsTurn.release();
      }
    }

    void resume() {
      // See Bugs, which collects what a future swallows.
      thread.setUncaughtExceptionHandler(Thread.currentThread().getUncaughtExceptionHandler());
      turn.release();
      worldsTurn.acquireUninterruptibly();
      if (thrown != null && !isClosed) {
        throw new AssertionError(thrown.toString(), thrown);
      }
    }

    void suspend() {
      if (!isClosed) {
        worldsTurn.release();
        turn.acquireUninterruptibly();
      }
      if (isClosed) {
        throw new Ended();
      }
    }
  }
}
