package dev.flotilla.host.dedup;

import com.google.protobuf.ByteString;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settlement;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.Map;

/**
 * The receipts of the writes that a replica has applied lately. They are in memory only, so a write
 * pays nothing on disk to be recognised after a failover. The price is that a missing receipt
 * proves something only as far back as the memory goes, and each answer says how far that is.
 */
public final class RecentWrites {
  private static final int SMALL_BYTES = 512;

  /** Each start of an edge counts as another. */
  private static final int MAX_EDGES = 8_192;

  private final Loop clock;

  /** A large receipt is here without its answer, so that large answers push out only each other. */
  private final ReceiptRing all = new ReceiptRing(this::onDropped);

  private final ReceiptRing large = new ReceiptRing(_ -> {});

  /** By edge, the highest number of an attempt whose receipt is no longer here. */
  private final LongObjectMap<long[]> dropped = new LongObjectHashMap<>();

  /** Every receipt applied after this moment is here, or is covered by {@link #dropped}. */
  private long wholeSinceNanos;

  /**
   * {@code earlier} has, by edge, the highest attempt that wrote before this replica was opened.
   */
  public RecentWrites(Loop clock, Map<Long, Long> earlier) {
    earlier.forEach((edge, number) -> dropped.put(edge, new long[] {number}));
    this.clock = clock;
    this.wholeSinceNanos = clock.nanoTime();
  }

  /** Takes a {@link Receipt} as it was logged. */
  public void add(ByteString receipt) {
    if (receipt.size() <= SMALL_BYTES) {
      all.add(receipt);
      return;
    }
    large.add(receipt);
    WireReader start =
        new WireReader().open(new Buffer().put(receipt.substring(0, Receipts.START_BYTES)));
    all.add(receipt.substring(0, start.require(Receipt.ATTEMPT_FIELD_NUMBER).until()));
  }

  /** From the attempt's last receipt, if it has any here. */
  Settlement settle(Attempt attempt) {
    Receipt receipt = large.lastOf(attempt).or(() -> all.lastOf(attempt)).orElse(null);
    if (receipt != null) {
      return Settlement.newBuilder().setApplied(receipt).build();
    }
    long[] highest = dropped.get(attempt.getEdge());
    boolean mayBeDropped = highest != null && attempt.getNumber() <= highest[0];
    return Settlement.newBuilder()
        .setNotAppliedWithinNanos(mayBeDropped ? 0 : clock.nanoTime() - wholeSinceNanos)
        .build();
  }

  private void onDropped(WireReader receipt) {
    if (!receipt.next(Receipt.ATTEMPT_FIELD_NUMBER)) {
      return;
    }
    WireReader attempt = receipt.enter(receipt);
    long edge = attempt.number(Attempt.EDGE_FIELD_NUMBER);
    long[] highest = dropped.get(edge);
    if (highest == null) {
      if (dropped.size() >= MAX_EDGES) {
        dropped.clear();
        wholeSinceNanos = clock.nanoTime();
      }
      highest = new long[1];
      dropped.put(edge, highest);
    }
    highest[0] = Math.max(highest[0], attempt.number(Attempt.NUMBER_FIELD_NUMBER));
  }
}
