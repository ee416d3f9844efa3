package dev.flotilla.host.dedup;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/** The latest 2 MiB of receipts. They are written all the time, and read only in a failover. */
final class ReceiptRing {
  private static final int MAX_BYTES = 2 << 20;

  private final Consumer<WireReader> onDropped;

  /** Oldest first. */
  private final Deque<ReceiptBlock> blocks = new ArrayDeque<>();

  private long bytes;

  /** {@code onDropped} reads each receipt that makes way. */
  ReceiptRing(Consumer<WireReader> onDropped) {
    this.onDropped = onDropped;
  }

  void add(ByteString receipt) {
    if (!blocks.isEmpty() && blocks.getLast().hasRoomFor(receipt)) {
      blocks.getLast().add(receipt);
      return;
    }
    blocks.addLast(new ReceiptBlock(receipt));
    bytes += blocks.getLast().capacity();
    while (bytes > MAX_BYTES) {
      ReceiptBlock oldest = blocks.removeFirst();
      bytes -= oldest.capacity();
      oldest.forEach(onDropped);
    }
  }

  Optional<Receipt> lastOf(Attempt attempt) {
    for (ReceiptBlock block : blocks.reversed()) {
      Optional<Receipt> found = block.lastOf(attempt);
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }
}
