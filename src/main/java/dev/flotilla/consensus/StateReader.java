package dev.flotilla.consensus;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Reads a shard's state, as it was when the reader was made, in steps and off the loop. */
final class StateReader implements AutoCloseable {
  /** What a key costs beyond its bytes, so that a step of tiny records is short too. */
  private static final int OVERHEAD_BYTES = 128;

  private final NodeContext context;
  private final Store.Snapshot snapshot;
  private final byte[] until;
  private byte[] from;

  StateReader(NodeContext context, int shard) {
    this.context = context;
    this.snapshot = context.store().snapshot();
    this.from = Keys.state(shard);
    this.until = Key.after(from);
  }

  /**
   * Gives the next keys and values to {@code sink}, on a background thread, and tells whether they
   * were the last. Wait for one step before the next, and before closing.
   */
  CompletableFuture<Boolean> step(int maxBytes, BiConsumer<byte[], byte[]> sink) {
    return context.offload(() -> read(maxBytes, sink));
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private boolean read(int maxBytes, BiConsumer<byte[], byte[]> sink) {
    try (View.Scan scan = snapshot.scan(Space.STATE, from, until)) {
      long bytes = 0;
      while (scan.next()) {
        byte[] key = scan.key();
        byte[] value = scan.value();
        sink.accept(key, value);
        bytes += key.length + value.length + OVERHEAD_BYTES;
        if (bytes >= maxBytes) {
          from = Arrays.copyOf(key, key.length + 1);
          return false;
        }
      }
      return true;
    }
  }
}
