package dev.flotilla.transfer;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;

/**
 * SQLite's memory for one transfer. A modest amount is always granted, and the excess comes from
 * what all of the process's transfers share, so that only a greedy one is refused.
 */
final class TransferMemory {
  private static final long MODEST_BYTES = 8 << 20;
  private static final AtomicLong SHARED_BYTES = new AtomicLong();

  private final long limitBytes;
  private long usedBytes;

  TransferMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Throws unless this much more may be used. */
  void require(long bytes) {
    if (usedBytes + bytes > limitBytes) {
      throw Code.TOO_LARGE.because("over the limit of " + limitBytes + " bytes of memory");
    }
    long drawn = excess(usedBytes + bytes) - excess(usedBytes);
    long capacityBytes = Math.max(limitBytes, MemoryBudget.TRANSFERS.bytes());
    if (drawn > 0 && SHARED_BYTES.get() + drawn > capacityBytes) {
      throw Code.OVERLOADED.because("other transfers have this edge's memory for them");
    }
  }

  /** Records use, or its end if negative. */
  void add(long bytes) {
    long drawn = excess(usedBytes + bytes) - excess(usedBytes);
    usedBytes += bytes;
    if (drawn != 0) {
      SHARED_BYTES.addAndGet(drawn);
    }
  }

  void release() {
    add(-usedBytes);
  }

  private static long excess(long bytes) {
    return Math.max(0, bytes - MODEST_BYTES);
  }
}
