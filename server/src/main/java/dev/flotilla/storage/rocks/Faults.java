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
    String message = String.valueOf(e.getMessage());
    return message.contains("No space left on device") || message.contains("Disk quota exceeded");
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
