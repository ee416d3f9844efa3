package dev.flotilla.transfer;

import java.util.concurrent.CompletableFuture;

/** An export, a piece at a time. Use it on the loop, and ask for one piece at once. */
public interface Download {
  boolean hasNext();

  CompletableFuture<byte[]> next();

  /** Must be called, whether or not the end was reached. */
  default void close() {}
}
