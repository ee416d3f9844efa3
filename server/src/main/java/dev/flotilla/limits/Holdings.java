package dev.flotilla.limits;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Who holds how much of something limited. Every {@link FairShare} is judged by {@link
 * #countedFor}, which is the one rule for accounts and their databases. Thread-safe.
 */
public final class Holdings implements HeapPool.Child {
  // Most queries come and go here. One lock costs them less than concurrent maps would.
  private final Map<Long, Long> byAccount = new HashMap<>();
  private final Map<Tenant, Long> byTenant = new HashMap<>();
  private volatile long total;

  /** A negative amount gives it back. */
  public synchronized void add(Tenant tenant, long amount) {
    if (amount != 0) {
      total += amount;
      byAccount.merge(tenant.account(), amount, Holdings::sumUnlessZero);
      byTenant.merge(tenant, amount, Holdings::sumUnlessZero);
    }
  }

  /**
   * All that a database holds, and half of what its account's other databases hold. So a database
   * that has taken its whole share leaves room for the next one, and yet an account cannot take
   * everything by using many.
   */
  public synchronized long countedFor(Tenant tenant) {
    return counted(heldBy(tenant), heldBy(tenant.account()));
  }

  /**
   * Like {@link #countedFor}, for holdings that are kept elsewhere. The account's include the
   * database's.
   */
  public static long counted(long ofDatabase, long ofAccount) {
    return Math.ceilDiv(ofDatabase + ofAccount, 2);
  }

  public synchronized long heldBy(Tenant tenant) {
    return byTenant.getOrDefault(tenant, 0L);
  }

  @Override
  public synchronized long heldBy(long account) {
    return byAccount.getOrDefault(account, 0L);
  }

  @Override
  public long total() {
    return total;
  }

  private static @Nullable Long sumUnlessZero(long held, long more) {
    return held + more == 0 ? null : held + more;
  }
}
