package dev.flotilla.backup.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a thread that may block do a step on the node's loop, and wait for it. */
public record LoopCalls(Loop loop, Threads threads) {
  public <T> T get(Supplier<T> step) {
    return await(() -> completedFuture(step.get()));
  }

  public void run(Runnable step) {
    var _ =
        get(() -> {
          step.run();
          return true;
        });
  }

  /** Waits for the future that the step gives, too. */
  public <T> T await(Supplier<CompletableFuture<T>> step) {
    return threads.await(CompletableFuture.supplyAsync(step, loop).thenCompose(result -> result));
  }
}
