package dev.flotilla.raft.driver;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Reads a shard's state, as it was when the reader was made, in steps and off the loop. */
public final class StateReader implements AutoCloseable {
  /** What a key costs beyond its bytes, so that a step of tiny records is short too. */
  private static final int OVERHEAD_BYTES = 128;

  /**
   * What one step found in the range that it covered. {@code damaged} has the keys of the records
   * that failed their check.
   */
  public record Step(ByteString from, ByteString until, boolean isLast, List<ByteString> damaged) {}

  private final NodeContext context;
  private final StateMachine.Factory checker;
  private final Store.Snapshot snapshot;
  private final byte[] until;
  private byte[] from;

  StateReader(NodeContext context, StateMachine.Factory checker, int shard) {
    this.checker = checker;
    this.context = context;
    this.snapshot = context.store().snapshot();
    this.from = RaftKeys.state(shard);
    this.until = Key.after(from);
  }

  /**
   * Gives the next keys and values to {@code sink}, on a background thread. Wait for one step
   * before the next, and before closing.
   */
  public CompletableFuture<Step> step(int maxBytes, BiConsumer<byte[], byte[]> sink) {
    return context.offload(() -> read(maxBytes, sink));
  }

  public static void hash(Hasher hasher, byte[] key, byte[] value) {
    hasher.putInt(key.length).putBytes(key).putInt(value.length).putBytes(value);
  }

  @Override
  public void close() {
    snapshot.close();
  }

  private Step read(int maxBytes, BiConsumer<byte[], byte[]> sink) {
    ByteString start = ByteString.copyFrom(from);
    List<ByteString> damaged = new ArrayList<>();
    try (View.Scan scan = snapshot.scan(Space.STATE, from, until)) {
      long bytes = 0;
      while (scan.next()) {
        byte[] key = scan.key();
        byte[] value = scan.value();
        if (!checker.isSound(key, value)) {
          damaged.add(ByteString.copyFrom(key));
        }
        sink.accept(key, value);
        bytes += key.length + value.length + OVERHEAD_BYTES;
        if (bytes >= maxBytes) {
          from = Key.next(key);
          return new Step(start, ByteString.copyFrom(from), false, damaged);
        }
      }
      return new Step(start, ByteString.copyFrom(until), true, damaged);
    }
  }
}
