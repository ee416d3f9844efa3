package dev.flotilla.usage;

import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.Caller;
import java.nio.ByteBuffer;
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
record AuditBlocks(View store, int shard) {
  // Replicas must agree on these, so a change needs a log entry that switches it on.
  private static final long ACCOUNT_BYTES = 128 << 20;
  static final long OTHER_BYTES = 16 << 20;

  private static final char TAG = 'a';

  void add(AuditBlock block, Batch batch) {
    Caller caller = block.getCaller();
    AuditBlock previous = AuditBlock.getDefaultInstance();
    long start = 0;
    try (View.Scan newest = endingBetween(caller, 0, Long.MAX_VALUE)) {
      if (newest.next()) {
        start = endOf(newest);
        previous = at(newest);
      }
    }
    long size = block.getSerializedSize();
    long extra = previous.getExtraBytes();
    long droppedBefore = start - capacityOf(caller) - extra;
    if (block.getInherited()) {
      extra += size;
    } else if (droppedBefore > 0) {
      extra = Math.max(0, extra - size);
    }
    AuditBlock stored =
        block.toBuilder()
            .setNewestMicros(Math.max(block.getNewestMicros(), previous.getNewestMicros()))
            .setExtraBytes(extra)
            .build();
    batch.put(Space.STATE, key(caller, start + size), stored.toByteArray());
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
