package dev.flotilla.bench.load;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Runs blocking work side by side, on a virtual thread each. */
public final class Lanes {
  private Lanes() {}

  /** Completes when every lane has, or as soon as one throws. */
  public static CompletableFuture<Void> start(int count, IntConsumer work) {
    CompletableFuture<Void> all = new CompletableFuture<>();
    AtomicInteger running = new AtomicInteger(count);
    for (int i = 0; i < count; i++) {
      int lane = i;
      Thread.ofVirtual()
          .uncaughtExceptionHandler((_, thrown) -> all.completeExceptionally(thrown))
          .start(() -> {
            work.accept(lane);
            if (running.decrementAndGet() == 0) {
              all.complete(null);
            }
          });
    }
    return all;
  }

  /** Throws what a lane threw. */
  public static void await(CompletableFuture<Void> lanes) {
    try {
      lanes.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(lanes.exceptionNow());
      throw e;
    }
  }
}
