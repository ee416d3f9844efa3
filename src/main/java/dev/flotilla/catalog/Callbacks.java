package dev.flotilla.catalog;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Continues after a future in a task of the loop, where a broken invariant is not swallowed. */
public final class Callbacks {
  private Callbacks() {}

  public static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  public static <T> void on(
      Loop loop, CompletableFuture<T> future, Consumer<T> onResult, Consumer<Failure> onFailure) {
    future.whenComplete((result, thrown) ->
        loop.execute(() -> {
          if (thrown == null) {
            onResult.accept(result);
          } else {
            onFailure.accept(Failure.of(thrown));
          }
        }));
  }
}
