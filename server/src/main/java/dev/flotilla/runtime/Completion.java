package dev.flotilla.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Hears how some work ended, exactly once, and perhaps before the call that began it has returned.
 * Unlike a future, it needs no task of its own, and what it throws is not swallowed.
 */
public interface Completion {
  void onDone();

  void onFailed(Failure failure);

  /** The outcome of {@code work} as a future. */
  static CompletableFuture<Void> futureOf(Consumer<Completion> work) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    work.accept(
        new Completion() {
          @Override
          public void onDone() {
            result.complete(null);
          }

          @Override
          public void onFailed(Failure failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
