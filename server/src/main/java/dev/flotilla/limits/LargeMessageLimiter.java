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

  /** The bytes of this long delay nothing. */
  private static final Duration CREDIT = Duration.ofSeconds(1);

  /** How long an account counts as a neighbour after its last query. */
  private static final long PRESENT_NANOS = SECONDS.toNanos(5);

  /** Queries are noted only this often, so that most of them write to nothing shared. */
  private static final long GRAIN_NANOS = PRESENT_NANOS / 100;

  private final LongSupplier nanoClock;
  private final long bytesPerSecond;

  /** Of the accounts that have lately been charged. Guarded by this. */
  private final Map<Long, TokenBucket> buckets = new HashMap<>();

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
    TokenBucket bucket = buckets.get(account);
    return Duration.ofNanos(bucket == null ? 0 : bucket.debtNanos(nanoClock.getAsLong()));
  }

  public synchronized void charge(long account, long bytes) {
    long now = nanoClock.getAsLong();
    if (now - (account == lastAccount ? otherNanos : lastNanos) < PRESENT_NANOS) {
      buckets.values().removeIf(bucket -> bucket.isFull(now));
      buckets
          .computeIfAbsent(account, _ -> new TokenBucket(bytesPerSecond, CREDIT, now))
          .take(bytes, now);
    }
  }
}
