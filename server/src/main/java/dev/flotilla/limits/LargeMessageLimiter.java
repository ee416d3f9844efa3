package dev.flotilla.limits;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Spaces out the large messages of each account and each database. A collection stops the whole
 * node, and only such messages make it long, so no sharing of the core can protect their
 * neighbours.
 *
 * <p>A message that has begun goes on at full speed. Its bytes become a debt, which time pays off,
 * and the next large message waits for that. An account runs up debts only beside other accounts,
 * and a database only beside others of its account. Thread-safe.
 */
public final class LargeMessageLimiter {
  /** A message of up to this size is neither charged nor kept waiting. */
  public static final int FREE_BYTES = 256 << 10;

  public static final long BYTES_PER_CORE_SECOND = 16 << 20;

  /** The bytes of this long delay nothing. */
  private static final Duration CREDIT = Duration.ofSeconds(1);

  /** How long after its last large message an account's databases are told apart. */
  private static final long WATCHED_NANOS = Duration.ofMinutes(1).toNanos();

  private final class Sender {
    final Company databases;
    final TokenBucket ofAccount;
    final Map<String, TokenBucket> ofDatabases = new HashMap<>();
    long chargedNanos;

    Sender(long now) {
      databases = new Company(now);
      ofAccount = newBucket(now);
    }
  }

  private final LongSupplier nanoClock;
  private final long bytesPerSecond;
  private final Company accounts;
  private final Map<Long, Sender> senders = new ConcurrentHashMap<>();

  public LargeMessageLimiter(LongSupplier nanoClock, int cores) {
    this.nanoClock = nanoClock;
    this.bytesPerSecond = cores * BYTES_PER_CORE_SECOND;
    this.accounts = new Company(nanoClock.getAsLong());
  }

  public void onQuery(Tenant tenant, long nowNanos) {
    onQuery(tenant.account(), tenant.database(), nowNanos);
  }

  /** The same, for a caller that would have to allocate a tenant for each query. */
  public void onQuery(long account, String database, long nowNanos) {
    accounts.onQuery(account, nowNanos);
    Sender sender = senders.isEmpty() ? null : senders.get(account);
    if (sender != null) {
      sender.databases.onQuery(database.hashCode(), nowNanos);
    }
  }

  /** How long a large message of this tenant's must wait if it comes now. */
  public synchronized Duration delay(Tenant tenant) {
    Sender sender = senders.get(tenant.account());
    if (sender == null) {
      return Duration.ZERO;
    }
    long now = nanoClock.getAsLong();
    TokenBucket own = sender.ofDatabases.getOrDefault(tenant.database(), sender.ofAccount);
    return Duration.ofNanos(Math.max(own.debtNanos(now), sender.ofAccount.debtNanos(now)));
  }

  public synchronized void charge(Tenant tenant, long bytes) {
    long now = nanoClock.getAsLong();
    senders.values().removeIf(it -> now - it.chargedNanos > WATCHED_NANOS);
    Sender sender = senders.computeIfAbsent(tenant.account(), _ -> new Sender(now));
    sender.chargedNanos = now;
    boolean isAccountLimited = accounts.hasOthersThan(tenant.account(), now);
    if (isAccountLimited) {
      sender.ofAccount.take(bytes, now);
    }
    if (sender.databases.hasOthersThan(tenant.database().hashCode(), now)) {
      sender.ofDatabases.values().removeIf(bucket -> bucket.isFull(now));
      // As with all shares, its own bytes count double. That leaves half of the account's rate.
      sender
          .ofDatabases
          .computeIfAbsent(tenant.database(), _ -> newBucket(now))
          .take(isAccountLimited ? 2 * bytes : bytes, now);
    }
  }

  private TokenBucket newBucket(long now) {
    return new TokenBucket(bytesPerSecond, CREDIT, now);
  }
}
