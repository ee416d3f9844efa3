package dev.flotilla.edge.http;

import dev.flotilla.runtime.Failure.Code;

/**
 * The bytes of requests and answers that a server holds. Large requests may fill only a part of it,
 * so that they cannot crowd out small ones. Use it on the loop only.
 */
public final class Budget {
  /** Most requests and answers are no larger. Work on one that is does not belong on the loop. */
  public static final int SMALL_BYTES = 64 << 10;

  private final long capacityBytes;
  private long heldBytes;

  Budget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Throws {@code OVERLOADED} if a request of {@code sizeBytes} has no room for {@code more}. */
  void checkRoom(long sizeBytes, long more) {
    long limit = sizeBytes <= SMALL_BYTES ? capacityBytes : capacityBytes / 2;
    if (heldBytes + more > limit) {
      throw Code.OVERLOADED.because("this edge holds too many bytes of other requests");
    }
  }

  /** An answer is held even past the capacity, because its request has already been applied. */
  void hold(long bytes) {
    heldBytes += bytes;
  }

  void release(long bytes) {
    heldBytes -= bytes;
  }

  long heldBytes() {
    return heldBytes;
  }
}
