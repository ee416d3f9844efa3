package dev.flotilla.host.copy;

import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;

/**
 * What one task that runs our own SQL on snapshots has drawn from the node's heap. It only grows,
 * until it is closed. One thread uses it at a time.
 */
public final class ScratchMemory {
  private static final int DRAW_BYTES = 256 << 10;

  private final FairPool pool;
  private final Tenant tenant;
  private long drawnBytes;

  ScratchMemory(HeapPool heap, Tenant tenant) {
    this.pool = heap.childFor(HeapPool.Use.SCRATCH);
    this.tenant = tenant;
  }

  /** The task needs this much in all. Throws {@code OVERLOADED} if its tenant has no room. */
  void require(long bytes) {
    if (bytes > drawnBytes) {
      long moreBytes = bytes - drawnBytes + DRAW_BYTES;
      if (!pool.draw(tenant, moreBytes)) {
        throw Code.OVERLOADED.because(
            "the account has its share of the host's memory for copies of schemas, and nothing was"
                + " changed");
      }
      drawnBytes += moreBytes;
    }
  }

  void close() {
    pool.giveBack(tenant, drawnBytes);
    drawnBytes = 0;
  }
}
