package dev.flotilla.limits.guard;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Has one loop end some of what it holds, in slices, so that it serves the others meanwhile. */
final class Shedder {
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Supplier<List<Runnable>> listSteps;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  Shedder(Loop loop, Supplier<List<Runnable>> listSteps) {
    this.loop = loop;
    this.listSteps = listSteps;
  }

  /** Does nothing while an earlier run goes on. Any thread may call it. */
  void start() {
    if (isRunning.compareAndSet(false, true)) {
      loop.execute(() -> runSlice(listSteps.get().iterator()));
    }
  }

  private void runSlice(Iterator<Runnable> steps) {
    long startNanos = loop.nanoTime();
    while (steps.hasNext() && loop.nanoTime() - startNanos < SLICE_NANOS) {
      steps.next().run();
    }
    if (steps.hasNext()) {
      loop.schedule(Duration.ZERO, () -> runSlice(steps));
    } else {
      isRunning.set(false);
    }
  }
}
