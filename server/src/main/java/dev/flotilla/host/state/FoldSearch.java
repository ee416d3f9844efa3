package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.Fold;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.shard.Usage;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * One pass over a data shard's ended stays in {@link HourlyUsage}, in steps, for the deleted
 * databases that are not among their account's latest.
 *
 * <p>A database that has moved is passed over. Its stays in other shards would otherwise be listed
 * as if they were all of it.
 */
public final class FoldSearch {
  private static final int KEYS_PER_STEP = 2_048;

  /** Replicas apply this many stays and samples in about a millisecond. */
  private static final int FOLDED_PER_STEP = 128;

  private static final Comparator<Stay> BY_END =
      Comparator.comparingInt(Stay::getLastHour)
          .thenComparingLong(Stay::getEndedBy)
          .thenComparingLong(Stay::getSequence);

  private final View store;
  private final int shard;
  private final long keptPerAccount;
  private final byte[] prefix;

  /** The latest of the account that the pass has come to. */
  private final Queue<Stay> latest = new PriorityQueue<>(BY_END);

  private long account = -1;
  private int accounts;
  private long left;
  private byte[] next;
  private boolean over;

  public FoldSearch(View store, int shard, long keptPerAccount) {
    this.store = store;
    this.shard = shard;
    this.keptPerAccount = keptPerAccount;
    this.prefix = Shard.key(shard, HourlyUsage.ENDED).bytes();
    this.next = prefix;
  }

  public boolean isOver() {
    return over;
  }

  /** How many accounts it has met. */
  public int accounts() {
    return accounts;
  }

  /** How many stays it has met and not folded. */
  public long left() {
    return left;
  }

  /** A step reads the store, so call it off the loop. */
  public Fold step() {
    Fold.Builder fold = Fold.newBuilder();
    int folded = 0;
    try (View.Scan scan = store.scan(STATE, next, Key.after(prefix))) {
      for (int keys = 0; keys < KEYS_PER_STEP && folded < FOLDED_PER_STEP; keys++) {
        if (!scan.next()) {
          over = true;
          break;
        }
        meet(scan);
        if (latest.size() > keptPerAccount) {
          Fold.Item item = withSamples(latest.remove());
          folded += 1 + item.getSamplesCount();
          if (!mayHaveMovedInFormat1(item)) {
            fold.addItems(item);
            left--;
          }
        }
      }
    }
    return fold.build();
  }

  private void meet(View.Scan scan) {
    long owner = ByteBuffer.wrap(scan.key()).getLong(prefix.length);
    if (owner != account) {
      account = owner;
      accounts++;
      latest.clear();
    }
    Stay stay = Records.parse(Stay.parser(), scan.value());
    if (!stay.getMoved()) {
      latest.add(stay);
    }
    left++;
    next = Key.next(scan.key());
  }

  private Fold.Item withSamples(Stay stay) {
    Fold.Item.Builder item = Fold.Item.newBuilder().setAccount(account).setStay(stay);
    byte[] first = HourlyUsage.sampleKey(shard, account, stay.getSequence(), 0);
    byte[] end = HourlyUsage.sampleKey(shard, account, stay.getSequence(), Long.MAX_VALUE);
    try (View.Scan samples = store.scan(STATE, first, end)) {
      while (samples.next()) {
        long hour = ByteBuffer.wrap(samples.key()).getLong(first.length - Long.BYTES);
        item.putSamples(hour, Records.parse(Usage.parser(), samples.value()));
      }
    }
    return item.build();
  }

  /** Format 1 did not note an arrival. Each of its databases got a sample when it was deleted. */
  private static boolean mayHaveMovedInFormat1(Fold.Item item) {
    return item.getStay().getEndedBy() == 0 && item.getSamplesCount() > 0;
  }
}
