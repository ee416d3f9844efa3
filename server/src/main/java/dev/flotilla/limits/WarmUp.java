package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;

/**
 * A node's first minute, in which its code is slow and its databases asleep. If it cannot keep up
 * then, it puts off most new databases, since each costs as much as some thirty queries. Lasting
 * overload must not starve creates, so this ends with the minute. See journal/cold-start.md.
 */
final class WarmUp {
  private static final long LENGTH_NANOS = SECONDS.toNanos(60);

  /** Creates wait this long after a crowd, so that it has been worked off. */
  private static final long RESPITE_NANOS = SECONDS.toNanos(2);

  /** A crowd of fewer accounts is their own flood, for which the others must not pay. */
  private static final int MANY_ACCOUNTS = 16;

  /**
   * So many accounts get one create in each second all the same. A share for every account would
   * add up to all that a fleet of many accounts asks for.
   */
  private static final int ASSURED_CREATES = 5;

  private final Set<Long> servedInSecond = new HashSet<>();
  private long second;

  private final long endNanos;
  private long shortUntilNanos;

  WarmUp(long startNanos) {
    this.endNanos = startNanos + LENGTH_NANOS;
    this.shortUntilNanos = startNanos;
  }

  void onCrowd(int accounts, long nowNanos) {
    if (accounts >= MANY_ACCOUNTS && endNanos - nowNanos > 0) {
      shortUntilNanos = nowNanos + RESPITE_NANOS;
    }
  }

  /** Whether the node is young, and many accounts have lately crowded it. */
  boolean isShort(long nowNanos) {
    return shortUntilNanos - nowNanos > 0;
  }

  boolean admitsCreate(long account, long nowNanos) {
    if (!isShort(nowNanos)) {
      return true;
    }
    if (NANOSECONDS.toSeconds(nowNanos) != second) {
      second = NANOSECONDS.toSeconds(nowNanos);
      servedInSecond.clear();
    }
    return servedInSecond.size() < ASSURED_CREATES && servedInSecond.add(account);
  }
}
