package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.protobuf.ByteString;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Hours;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.pages.Garbage;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One pass over a data shard's {@link HourlyUsage}, in steps, for the keys that are too old to
 * keep.
 */
public final class StaySweep {
  private static final int KEYS_PER_STEP = 512;

  private final View store;
  private final int shard;
  private final int firstKeptHour;
  private char tag = HourlyUsage.ENDED;
  private byte[] next;
  private boolean over;

  public StaySweep(View store, int shard, int hour) {
    this.store = store;
    this.shard = shard;
    // The ledger, which refuses older periods, may have a slower clock.
    this.firstKeptHour = hour - Hours.KEPT_HOURS - 1;
    this.next = Shard.key(shard, tag).bytes();
  }

  public boolean isOver() {
    return over;
  }

  /** A step reads the store, so call it off the loop. */
  public Garbage step() {
    Garbage.Builder garbage = Garbage.newBuilder();
    try (View.Scan scan = store.scan(STATE, next, Key.after(Shard.key(shard, tag).bytes()))) {
      for (int left = KEYS_PER_STEP; left > 0; left--) {
        if (!scan.seek(next)) {
          over = tag == FoldedUsage.TAG;
          tag = tag == HourlyUsage.ENDED ? HourlyUsage.SAMPLE : FoldedUsage.TAG;
          next = Shard.key(shard, tag).bytes();
          break;
        }
        look(scan, garbage);
      }
    }
    return garbage.build();
  }

  /**
   * A database's or a group's hours are in order, so those after one that is kept are passed over.
   */
  private void look(View.Scan scan, Garbage.Builder garbage) {
    byte[] key = scan.key();
    int last = key.length - Long.BYTES;
    long hour =
        tag != HourlyUsage.ENDED
            ? ByteBuffer.wrap(key).getLong(last)
            : Records.parse(Stay.parser(), scan.value()).getLastHour();
    boolean kept = hour >= firstKeptHour;
    if (!kept) {
      garbage.addKeys(ByteString.copyFrom(key));
    }
    next = kept && tag != HourlyUsage.ENDED ? Key.after(Arrays.copyOf(key, last)) : Key.next(key);
  }
}
