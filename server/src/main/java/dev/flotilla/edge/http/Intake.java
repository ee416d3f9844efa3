package dev.flotilla.edge.http;

import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;

/**
 * Charges one request to its tenant's {@link LargeMessageLimiter} while it arrives. A request that
 * has to wait does so unread, and so holds almost none of the edge's memory.
 */
public final class Intake {
  /** Well under the time for which a transaction may be idle, since the request may be in one. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private final LargeMessageLimiter limiter;
  private final Tenant tenant;
  final int tokenBytes;
  private long chargedBytes;

  public Intake(LargeMessageLimiter limiter, Tenant tenant) {
    this(limiter, tenant, 0);
  }

  /** For a request whose token keeps {@code tokenBytes} of the heap. */
  public Intake(LargeMessageLimiter limiter, Tenant tenant, int tokenBytes) {
    this.tokenBytes = tokenBytes;
    this.limiter = limiter;
    this.tenant = tenant;
  }

  Tenant tenant() {
    return tenant;
  }

  /**
   * How long to read no more, now that {@code arrivedBytes} have come. Only once is it not zero.
   * Throws {@code OVERLOADED} if that would be too long.
   *
   * @param declaredBytes the request's length, or 0 if the client has not said
   */
  public Duration pauseAt(long arrivedBytes, long declaredBytes) {
    if (arrivedBytes - chargedBytes <= LargeMessageLimiter.FREE_BYTES) {
      return Duration.ZERO;
    }
    Duration pause = chargedBytes == 0 ? limiter.delay(tenant) : Duration.ZERO;
    if (pause.compareTo(LONGEST_WAIT) > 0) {
      throw Code.OVERLOADED.because(
          "the database or its account has over %s s of large requests waiting at this edge"
              .formatted(LONGEST_WAIT.toSeconds()));
    }
    long knownBytes = Math.max(arrivedBytes, declaredBytes);
    limiter.charge(tenant, knownBytes - chargedBytes);
    chargedBytes = knownBytes;
    return pause;
  }
}
