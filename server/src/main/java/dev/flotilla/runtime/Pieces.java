package dev.flotilla.runtime;

import java.util.concurrent.CompletableFuture;

/** Bytes that are too many to hold at once. Ask for a piece only once the last has come. */
public interface Pieces {
  boolean hasNext();

  CompletableFuture<byte[]> next();

  /** Call it once, whether or not the end was reached. */
  default void close() {}

  /** What it keeps of the heap until it is closed, beside the pieces that are on their way. */
  default int keptBytes() {
    return 0;
  }
}
