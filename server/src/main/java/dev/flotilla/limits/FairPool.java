package dev.flotilla.limits;

import java.util.HashMap;
import java.util.Map;

/** Something limited, of which each account may hold its {@link FairShare}. Thread-safe. */
public final class FairPool {
  private final long capacity;
  private final FairShare share;
  private final Map<Long, Long> drawn = new HashMap<>();
  private long free;

  /** A pool of bytes. */
  public FairPool(long bytes) {
    this(bytes, FairShare.TWO_THIRDS);
  }

  public FairPool(long capacity, FairShare share) {
    this.capacity = capacity;
    this.share = share;
    this.free = capacity;
  }

  /** The least pool of bytes in which one account can hold this much. */
  public static long sizeFor(long heldBytes) {
    return heldBytes + heldBytes / 2;
  }

  /** False, and nothing drawn, if the account would pass its share. */
  public synchronized boolean draw(long account, long amount) {
    boolean fits = share.allows(drawn.getOrDefault(account, 0L) + amount, free - amount);
    if (fits) {
      overdraw(account, amount);
    }
    return fits;
  }

  /** Whether the account is below its share. It may then {@link #overdraw}. */
  public boolean hasRoomFor(long account) {
    return hasRoomFor(account, share);
  }

  /** The same, for a use that has a share of its own. */
  public synchronized boolean hasRoomFor(long account, FairShare share) {
    // While most is free every account has room, which spares a query the look-up.
    return share.allows(totalDrawn() + 1, free)
        || share.allows(drawn.getOrDefault(account, 0L) + 1, free);
  }

  /** Draws for work that has begun, and so cannot be refused. */
  public synchronized void overdraw(long account, long amount) {
    drawn.merge(account, amount, Long::sum);
    free -= amount;
  }

  public synchronized void giveBack(long account, long amount) {
    drawn.computeIfPresent(account, (_, held) -> held == amount ? null : held - amount);
    free += amount;
  }

  public synchronized long totalDrawn() {
    return capacity - free;
  }
}
