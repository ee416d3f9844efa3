package dev.flotilla.host.dedup;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The latest 2 MiB of receipts. They are written all the time and read almost never. So they are
 * packed into blocks, which cost the garbage collector nothing, and a search reads them all.
 */
final class ReceiptRing {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int MAX_BYTES = 2 << 20;

  /** Each receipt follows its length. */
  private static final int HEADER_BYTES = Integer.BYTES;

  private final Consumer<WireReader> onDropped;

  /** Oldest first. */
  private final Deque<ByteBuffer> blocks = new ArrayDeque<>();

  private long bytes;

  /** {@code onDropped} reads each receipt that makes way. */
  ReceiptRing(Consumer<WireReader> onDropped) {
    this.onDropped = onDropped;
  }

  void add(ByteString receipt) {
    receipt.copyTo(blockWithRoomFor(HEADER_BYTES + receipt.size()).putInt(receipt.size()));
  }

  Optional<Receipt> lastOf(Attempt attempt) {
    // The attempt is a receipt's first field, so a search compares bytes and parses nothing.
    byte[] start = Receipt.newBuilder().setAttempt(attempt).build().toByteArray();
    for (ByteBuffer block : blocks.reversed()) {
      byte[] found = lastIn(block.duplicate().flip(), start);
      if (found.length > 0) {
        return Optional.of(Records.parse(Receipt.parser(), found));
      }
    }
    return Optional.empty();
  }

  private ByteBuffer blockWithRoomFor(int entryBytes) {
    if (blocks.isEmpty() || blocks.getLast().remaining() < entryBytes) {
      blocks.addLast(ByteBuffer.allocate(Math.max(BLOCK_BYTES, entryBytes)));
      bytes += blocks.getLast().capacity();
    }
    while (bytes > MAX_BYTES) {
      drop(blocks.removeFirst().flip());
    }
    return blocks.getLast();
  }

  private void drop(ByteBuffer entries) {
    bytes -= entries.capacity();
    WireReader receipt = new WireReader();
    while (entries.hasRemaining()) {
      int length = entries.getInt();
      int from = entries.arrayOffset() + entries.position();
      onDropped.accept(receipt.open(entries.array(), from, from + length));
      entries.position(entries.position() + length);
    }
  }

  private static byte[] lastIn(ByteBuffer entries, byte[] start) {
    byte[] found = {};
    ByteBuffer wanted = ByteBuffer.wrap(start);
    while (entries.hasRemaining()) {
      int length = entries.getInt();
      int at = entries.position();
      if (entries.slice(at, Math.min(length, start.length)).equals(wanted)) {
        found = new byte[length];
        entries.get(at, found);
      }
      entries.position(at + length);
    }
    return found;
  }
}
