package dev.flotilla.edge.api;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.fleet.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Codes small messages at once, and large ones off the loop, where they delay nobody. */
final class Coder {
  private final NodeContext context;

  Coder(NodeContext context) {
    this.context = context;
  }

  <T> CompletableFuture<T> run(int sizeBytes, Supplier<T> work) {
    return sizeBytes <= Budget.SMALL_BYTES
        ? CompletableFuture.supplyAsync(work, Runnable::run)
        : context.offload(work);
  }
}
