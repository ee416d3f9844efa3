package dev.flotilla.usage.ledger;

import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.Caller;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A ledger shard's part of the audit list. Each kind of caller has a ring of its own, so neither a
 * busy tenant nor a stranger can push an operator's calls out. A block costs one put and about one
 * delete, however many entries it has. Blocks leave in the order of their arrival, which no wrong
 * clock can change.
 *
 * <p>In release 0.3.0 the edges kept the list, and together they may hold more than the rings do.
 * So a ring grows by each block that it inherits, and shrinks again once new calls have filled it.
 *
 * <pre>
 * a caller ~end   AuditBlock; its end is the bytes that the ring had ever taken, with this block
 * </pre>
 *
 * The complement makes a scan meet the newest block first.
 */
final class AuditBlocks {
  // Replicas must agree on these, so a change needs a log entry that switches it on.
  private static final long ACCOUNT_BYTES = 128 << 20;
  static final long OTHER_BYTES = 16 << 20;

  private static final char TAG = 'a';

  /** What the next block of a ring needs to know of the last one. */
  private record Newest(long end, long newestMicros, long extraBytes) {
    Newest(long end, AuditBlock block) {
      this(end, block.getNewestMicros(), block.getExtraBytes());
    }
  }

  private final View store;
  private final int shard;
  private final Map<Caller, Newest> newest = new EnumMap<>(Caller.class);

  AuditBlocks(View store, int shard) {
    this.store = store;
    this.shard = shard;
  }

  void add(AuditBlock block, Batch batch) {
    Caller caller = block.getCaller();
    Newest previous = newest.computeIfAbsent(caller, this::findNewest);
    long start = previous.end;
    long size = block.getSerializedSize();
    long extra = previous.extraBytes;
    long droppedBefore = start - capacityOf(caller) - extra;
    if (block.getInherited()) {
      extra += size;
    } else if (droppedBefore > 0) {
      extra = Math.max(0, extra - size);
    }
    AuditBlock stored =
        block.toBuilder()
            .setNewestMicros(Math.max(block.getNewestMicros(), previous.newestMicros))
            .setExtraBytes(extra)
            .build();
    batch.put(Space.STATE, key(caller, start + size), stored.toByteArray());
    newest.put(caller, new Newest(start + size, stored));
    long dropped = start + size - capacityOf(caller) - extra;
    if (dropped > Math.max(0, droppedBefore)) {
      try (View.Scan old = endingBetween(caller, Math.max(0, droppedBefore), dropped)) {
        while (old.next()) {
          batch.delete(Space.STATE, old.key());
        }
      }
    }
  }

  /** Visits a ring's blocks, the last to arrive first, for as long as the visitor returns true. */
  void visit(Caller caller, Predicate<AuditBlock> visitor) {
    try (View.Scan scan = endingBetween(caller, 0, Long.MAX_VALUE)) {
      boolean wantsMore = true;
      while (wantsMore && scan.next()) {
        wantsMore = visitor.test(at(scan));
      }
    }
  }

  private Newest findNewest(Caller caller) {
    try (View.Scan scan = endingBetween(caller, 0, Long.MAX_VALUE)) {
      return scan.next() ? new Newest(endOf(scan), at(scan)) : new Newest(0, 0, 0);
    }
  }

  private View.Scan endingBetween(Caller caller, long after, long through) {
    return store.scan(Space.STATE, key(caller, through), key(caller, after));
  }

  private byte[] key(Caller caller, long end) {
    return Shard.key(shard, TAG).int32(caller.getNumber()).int64(~end).bytes();
  }

  private static long endOf(View.Scan scan) {
    byte[] key = scan.key();
    return ~ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  private static AuditBlock at(View.Scan scan) {
    return Records.parse(AuditBlock.parser(), scan.value());
  }

  private static long capacityOf(Caller caller) {
    return caller == Caller.ACCOUNT ? ACCOUNT_BYTES : OTHER_BYTES;
  }
}
