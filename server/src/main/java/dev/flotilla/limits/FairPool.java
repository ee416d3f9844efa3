package dev.flotilla.limits;

import java.util.HashMap;
import java.util.Map;

/**
 * Bytes that accounts share. Each may hold twice what it leaves free, so one alone gets two thirds,
 * and a newcomer always finds some. Thread-safe.
 */
public final class FairPool {
  private final Map<Long, Long> drawnBytes = new HashMap<>();
  private long availableBytes;

  public FairPool(long bytes) {
    this.availableBytes = bytes;
  }

  /** The least size at which one account can hold this much. */
  public static long sizeFor(long heldBytes) {
    return heldBytes + heldBytes / 2;
  }

  /** False, and nothing drawn, if the account would pass its part. */
  public synchronized boolean draw(long account, long bytes) {
    long held = drawnBytes.getOrDefault(account, 0L) + bytes;
    if (held > 2 * (availableBytes - bytes)) {
      return false;
    }
    drawnBytes.put(account, held);
    availableBytes -= bytes;
    return true;
  }

  public synchronized void giveBack(long account, long bytes) {
    drawnBytes.computeIfPresent(account, (_, held) -> held == bytes ? null : held - bytes);
    availableBytes += bytes;
  }
}
