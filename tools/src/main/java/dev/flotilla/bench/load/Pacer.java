package dev.flotilla.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts work when it is due, whether or not earlier work has ended. It lives on one loop. */
public final class Pacer {
  /** When it has fallen behind, it lets the loop read answers after this many starts. */
  private static final int BURST = 64;

  private final ScheduledExecutorService loop;
  private final LongSupplier schedule;
  private final LongFunction<CompletableFuture<?>> work;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private long dueNanos;
  private int running;
  private boolean stopping;
  private long endNanos;
  private boolean ended;

  /**
   * @param schedule gives each time at which work is due, in order
   * @param work starts the work that was due at the given time
   */
  public Pacer(
      ScheduledExecutorService loop,
      LongSupplier schedule,
      LongFunction<CompletableFuture<?>> work) {
    this.loop = loop;
    this.schedule = schedule;
    this.work = work;
  }

  /** A schedule of independent arrivals. */
  public static LongSupplier poisson(long startNanos, double perSecond, RandomGenerator random) {
    AtomicLong nanos = new AtomicLong(startNanos);
    return () -> nanos.addAndGet(1 + (long) (random.nextExponential() * 1e9 / perSecond));
  }

  public void start() {
    loop.execute(() -> {
      dueNanos = schedule.getAsLong();
      tick();
    });
  }

  /** Starts nothing that is due after now, and completes once all the rest has ended. */
  public CompletableFuture<Void> stop() {
    long now = System.nanoTime();
    loop.execute(() -> {
      stopping = true;
      endNanos = now;
      settle();
    });
    return drained;
  }

  private void tick() {
    try {
      for (int i = 0; i < BURST && !settle() && dueNanos - System.nanoTime() <= 0; i++) {
        running++;
        work.apply(dueNanos).whenCompleteAsync((_, thrown) -> onEnd(thrown), loop);
        dueNanos = schedule.getAsLong();
      }
      if (!settle()) {
        loop.schedule(this::tick, dueNanos - System.nanoTime(), NANOSECONDS);
      }
    } catch (RuntimeException e) {
      drained.completeExceptionally(e);
    }
  }

  private void onEnd(@Nullable Throwable thrown) {
    if (thrown != null) {
      drained.completeExceptionally(thrown);
    }
    running--;
    settle();
  }

  /** Whether all work has been started. */
  private boolean settle() {
    ended |= stopping && dueNanos - endNanos > 0;
    if (ended && running == 0) {
      drained.complete(null);
    }
    return ended;
  }
}
