package dev.flotilla.limits.guard;

import dev.flotilla.limits.Tenant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sums of all {@link MemoryTab}s by tenant, and what has lately been allocated for each,
 * whether it was kept or not. Thread-safe.
 */
final class Tabs {
  /** Amounts come here in multiples of this, so that most queries never do. */
  static final int STEP_BYTES = 32 << 10;

  /** Past this many databases in one period, further ones count as their accounts. */
  private static final int MAX_RECENT = 1 << 16;

  private final Map<Tenant, Long> heap = new ConcurrentHashMap<>();
  private final Map<Tenant, Long> sqlite = new ConcurrentHashMap<>();
  private volatile Map<Tenant, Long> recent = new ConcurrentHashMap<>();
  private volatile Map<Tenant, Long> earlier = Map.of();

  /** A negative amount takes it off. */
  void addHeap(Tenant tenant, long bytes) {
    add(heap, tenant, bytes);
  }

  void addSqlite(Tenant tenant, long bytes) {
    add(sqlite, tenant, bytes);
  }

  /** A thread has worked for the tenant between these two readings of its counter. */
  void noteWork(Tenant tenant, long fromBytes, long untilBytes) {
    long steps = untilBytes / STEP_BYTES - fromBytes / STEP_BYTES;
    if (steps > 0) {
      boolean fits = recent.size() < MAX_RECENT || recent.containsKey(tenant);
      add(recent, fits ? tenant : Tenant.of(tenant.account()), steps * STEP_BYTES);
    }
  }

  /** Forgets the work of the period before the one that now ends. */
  void endPeriod() {
    earlier = recent;
    recent = new ConcurrentHashMap<>();
  }

  Map<Tenant, Long> open(MemoryArea area) {
    return new HashMap<>(sumsOf(area));
  }

  long openBytes(MemoryArea area) {
    return Blame.sum(sumsOf(area));
  }

  /** Whatever is in a network buffer passes through the heap too, so it has no tabs of its own. */
  private Map<Tenant, Long> sumsOf(MemoryArea area) {
    return area == MemoryArea.SQLITE ? sqlite : heap;
  }

  Map<Tenant, Long> recentWork() {
    Map<Tenant, Long> both = new HashMap<>(earlier);
    recent.forEach((tenant, bytes) -> add(both, tenant, bytes));
    return both;
  }

  private static void add(Map<Tenant, Long> sums, Tenant tenant, long bytes) {
    if (bytes != 0) {
      sums.merge(tenant, bytes, (sum, more) -> sum + more == 0 ? null : sum + more);
    }
  }
}
