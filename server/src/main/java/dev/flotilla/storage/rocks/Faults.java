package dev.flotilla.storage.rocks;

import dev.flotilla.storage.StoreFailure;
import java.util.function.Consumer;

/** What becomes of a store's errors. Until it is open they are only thrown. */
final class Faults {
  private final StoreFolder folder;
  private volatile Consumer<? super StoreFailure> halt = _ -> {};

  Faults(StoreFolder folder) {
    this.folder = folder;
  }

  /** Neither Java nor RocksDB has a reliable code for it. */
  static boolean isOutOfSpace(Exception e) {
    return String.valueOf(e.getMessage()).contains("No space left on device");
  }

  void haltWith(Consumer<? super StoreFailure> halt) {
    this.halt = halt;
  }

  /** Stops the node, and gives the exception to throw. {@code step} is a verb for the message. */
  StoreFailure fail(String step, Exception cause) {
    StoreFailure failure = folder.failure(step, cause);
    halt.accept(failure);
    return failure;
  }
}
