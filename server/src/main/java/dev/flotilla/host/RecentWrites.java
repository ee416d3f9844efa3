package dev.flotilla.host;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settlement;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The receipts of the writes that a replica has applied lately. They are in memory only, so a write
 * pays nothing on disk to be recognised after a failover. The price is that a missing receipt
 * proves something only as far back as the memory goes, and each answer says how far that is.
 *
 * <p>Receipts are written all the time and read almost never. So they are packed into blocks, which
 * cost the garbage collector nothing, and a search reads them all.
 */
final class RecentWrites {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int MAX_BYTES = 2 << 20;

  /** Each receipt follows its length. */
  private static final int HEADER_BYTES = Integer.BYTES;

  private static final class Block {
    final ByteBuffer entries;
    long lastNanos;

    Block(int bytes) {
      this.entries = ByteBuffer.allocate(bytes);
    }
  }

  private final Loop clock;

  /** Oldest first. */
  private final Deque<Block> blocks = new ArrayDeque<>();

  private long bytes;

  /** Every receipt applied after this moment is here. */
  private long wholeSinceNanos;

  RecentWrites(Loop clock) {
    this.clock = clock;
    this.wholeSinceNanos = clock.nanoTime();
  }

  /** Takes a {@link Receipt} as it was logged. */
  void add(ByteString receipt) {
    Block block = blockWithRoomFor(HEADER_BYTES + receipt.size());
    receipt.copyTo(block.entries.putInt(receipt.size()));
    block.lastNanos = clock.nanoTime();
  }

  /** From the attempt's last receipt, if it has any here. */
  Settlement settle(Attempt attempt) {
    // The attempt is a receipt's first field, so a search compares bytes and parses nothing.
    byte[] start = Receipt.newBuilder().setAttempt(attempt).build().toByteArray();
    for (Block block : blocks.reversed()) {
      byte[] found = lastIn(block.entries.duplicate().flip(), start);
      if (found.length > 0) {
        return Settlement.newBuilder().setApplied(Records.parse(Receipt.parser(), found)).build();
      }
    }
    return Settlement.newBuilder()
        .setNotAppliedWithinNanos(clock.nanoTime() - wholeSinceNanos)
        .build();
  }

  private Block blockWithRoomFor(int entryBytes) {
    if (blocks.isEmpty() || blocks.getLast().entries.remaining() < entryBytes) {
      blocks.addLast(new Block(Math.max(BLOCK_BYTES, entryBytes)));
      bytes += blocks.getLast().entries.capacity();
    }
    while (bytes > MAX_BYTES) {
      Block oldest = blocks.removeFirst();
      bytes -= oldest.entries.capacity();
      wholeSinceNanos = oldest.lastNanos;
    }
    return blocks.getLast();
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
