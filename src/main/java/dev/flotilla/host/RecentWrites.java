package dev.flotilla.host;

import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settlement;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The receipts of the writes that a replica has applied lately. They are in memory only, so a write
 * pays nothing on disk to be recognised after a failover. The price is that a missing receipt
 * proves something only as far back as the memory goes, and each answer says how far that is.
 */
final class RecentWrites {
  private static final int MAX_BYTES = 2 << 20;
  private static final int ENTRY_BYTES = 160;

  private record Id(long edge, long number) {
    Id(Attempt attempt) {
      this(attempt.getEdge(), attempt.getNumber());
    }
  }

  /** Kept encoded, which is several times smaller. */
  private record Seen(long nanos, byte[] receipt) {
    int bytes() {
      return ENTRY_BYTES + receipt.length;
    }
  }

  private final Loop clock;

  /** Oldest first. */
  private final SequencedMap<Id, Seen> receipts = new LinkedHashMap<>();

  private long bytes;

  /** Every receipt applied after this moment is here. */
  private long wholeSinceNanos;

  RecentWrites(Loop clock) {
    this.clock = clock;
    this.wholeSinceNanos = clock.nanoTime();
  }

  void add(Receipt receipt) {
    Id id = new Id(receipt.getAttempt());
    Seen seen = new Seen(clock.nanoTime(), receipt.toByteArray());
    Seen earlier = receipts.putLast(id, seen);
    bytes += seen.bytes() - (earlier == null ? 0 : earlier.bytes());
    while (bytes > MAX_BYTES) {
      Seen oldest = receipts.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      wholeSinceNanos = oldest.nanos();
    }
  }

  Settlement settle(Attempt attempt) {
    Seen seen = receipts.get(new Id(attempt));
    Settlement.Builder settlement = Settlement.newBuilder();
    return seen != null
        ? settlement.setApplied(Records.parse(Receipt.parser(), seen.receipt())).build()
        : settlement.setNotAppliedWithinNanos(clock.nanoTime() - wholeSinceNanos).build();
  }
}
