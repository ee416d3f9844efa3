package dev.flotilla.limits;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts what accounts hold of something limited. An account may hold only as much as is still
 * free: half for one busy account, a third each for two, and so on. So there is always room for an
 * account that asks for little, with no need to know who else may come.
 */
public final class FairShares {
  private final Map<Long, Integer> byAccount = new HashMap<>();
  private int total;

  public boolean hasRoomFor(long account, int capacity) {
    return total < capacity - total || byAccount.getOrDefault(account, 0) < capacity - total;
  }

  /** Negative gives back. */
  public void add(long account, int amount) {
    total += amount;
    byAccount.merge(account, amount, Integer::sum);
    byAccount.remove(account, 0);
  }

  public int total() {
    return total;
  }
}
