package dev.flotilla.transfer;

import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure.Code;

/**
 * SQLite's memory for one transfer. A modest amount is always granted, and the excess comes from
 * the pool of the node's large statements, so that only a greedy one is refused.
 */
final class TransferMemory {
  private static final long STEP_BYTES = 8 << 20;

  /** All transfers together draw as one account, which no tenant has. */
  private static final long ACCOUNT = -1;

  private final FairPool pool;
  private final long limitBytes;
  private long usedBytes;
  private long drawnBytes;

  TransferMemory(FairPool pool, long limitBytes) {
    this.pool = pool;
    this.limitBytes = limitBytes;
  }

  /** Throws unless this much more may be used. */
  void require(long bytes) {
    if (usedBytes + bytes > limitBytes) {
      throw Code.TOO_LARGE.because("over the limit of " + limitBytes + " bytes of memory");
    }
    while (usedBytes + bytes > STEP_BYTES + drawnBytes) {
      if (!pool.draw(ACCOUNT, STEP_BYTES)) {
        throw Code.OVERLOADED.because("other transfers and statements have this edge's memory");
      }
      drawnBytes += STEP_BYTES;
    }
  }

  /** Records use, or its end if negative. */
  void add(long bytes) {
    usedBytes += bytes;
  }

  void release() {
    pool.giveBack(ACCOUNT, drawnBytes);
    drawnBytes = 0;
  }
}
