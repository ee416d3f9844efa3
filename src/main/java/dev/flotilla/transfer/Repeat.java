package dev.flotilla.transfer;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An asynchronous while loop. Unlike a chain of futures, it holds nothing of its past steps. */
final class Repeat {
  private Repeat() {}

  /** Each step must complete later than it returns, or the stack would grow. */
  static CompletableFuture<Void> whileTrue(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    proceed(condition, step, done);
    return done;
  }

  private static void proceed(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> done) {
    if (!condition.getAsBoolean()) {
      done.complete(null);
      return;
    }
    step.get()
        .thenRun(() -> proceed(condition, step, done))
        .exceptionally(thrown -> {
          done.completeExceptionally(thrown);
          return null;
        });
  }
}
