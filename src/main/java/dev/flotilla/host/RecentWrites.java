package dev.flotilla.host;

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

  /** Each receipt follows its edge, its number and its length. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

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

  void add(Receipt receipt) {
    byte[] encoded = receipt.toByteArray();
    Block block = blockWithRoomFor(HEADER_BYTES + encoded.length);
    Attempt attempt = receipt.getAttempt();
    block.entries.putLong(attempt.getEdge()).putLong(attempt.getNumber());
    block.entries.putInt(encoded.length).put(encoded);
    block.lastNanos = clock.nanoTime();
  }

  /** From the attempt's last receipt, if it has any here. */
  Settlement settle(Attempt attempt) {
    for (Block block : blocks.reversed()) {
      byte[] found = lastIn(block.entries.duplicate().flip(), attempt);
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

  private static byte[] lastIn(ByteBuffer entries, Attempt attempt) {
    byte[] found = {};
    while (entries.hasRemaining()) {
      long edge = entries.getLong();
      long number = entries.getLong();
      int end = entries.getInt() + entries.position();
      if (edge == attempt.getEdge() && number == attempt.getNumber()) {
        found = new byte[end - entries.position()];
        entries.get(found);
      }
      entries.position(end);
    }
    return found;
  }
}
