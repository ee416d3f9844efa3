package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Spaces out each account's large messages. A collection stops the whole node, and only such
 * messages make it long, so no sharing of the core can protect their neighbours.
 *
 * <p>A message that has begun goes on at full speed. Its bytes become a debt, which time pays off,
 * and the account's next large message waits for that. An account that has the node to itself runs
 * up none. Thread-safe.
 */
public final class LargeMessageLimiter {
  /** A message of up to this size is neither charged nor kept waiting. */
  public static final int FREE_BYTES = 256 << 10;

  public static final long BYTES_PER_CORE_SECOND = 16 << 20;

  /** The debt that delays nothing. */
  private static final long CREDIT_NANOS = SECONDS.toNanos(1);

  /** How long an account counts as a neighbour after its last query. */
  private static final long PRESENT_NANOS = SECONDS.toNanos(5);

  /** Queries are noted only this often, so that most of them write to nothing shared. */
  private static final long GRAIN_NANOS = PRESENT_NANOS / 100;

  private final LongSupplier nanoClock;
  private final long bytesPerSecond;

  /** When each account's debt will have been paid. Guarded by this. */
  private final Map<Long, Long> paidNanos = new HashMap<>();

  // The latest query, and the latest of any other account. A lost update only moves them a little.
  private volatile long lastAccount;
  private volatile long lastNanos;
  private volatile long otherNanos;

  public LargeMessageLimiter(LongSupplier nanoClock, int cores) {
    this.nanoClock = nanoClock;
    this.bytesPerSecond = cores * BYTES_PER_CORE_SECOND;
    this.lastNanos = nanoClock.getAsLong() - PRESENT_NANOS;
    this.otherNanos = lastNanos;
  }

  public void onQuery(long account, long nowNanos) {
    if (nowNanos - (account == lastAccount ? lastNanos : otherNanos) < GRAIN_NANOS) {
      return;
    }
    if (account != lastAccount) {
      otherNanos = lastNanos;
      lastAccount = account;
    }
    lastNanos = nowNanos;
  }

  /** How long a large message of this account's must wait if it comes now. */
  public synchronized Duration delay(long account) {
    long now = nanoClock.getAsLong();
    return Duration.ofNanos(Math.max(0, paidNanos.getOrDefault(account, now) - now - CREDIT_NANOS));
  }

  public synchronized void charge(long account, long bytes) {
    long now = nanoClock.getAsLong();
    if (now - (account == lastAccount ? otherNanos : lastNanos) < PRESENT_NANOS) {
      paidNanos.values().removeIf(paid -> paid - now < 0);
      long costNanos = SECONDS.toNanos(bytes) / bytesPerSecond;
      paidNanos.put(account, paidNanos.getOrDefault(account, now) + costNanos);
    }
  }
}
