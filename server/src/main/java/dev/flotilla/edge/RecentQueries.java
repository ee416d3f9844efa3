package dev.flotilla.edge;

import dev.flotilla.edge.manage.WaitTally;
import dev.flotilla.limits.Tenant;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One loop's unanswered queries, and its last answered ones. Each takes the next slot of a ring
 * that no unanswered one holds, so a query costs a few stores and no allocation.
 */
final class RecentQueries {
  private static final int FIRST_SLOTS = 1_024;
  private static final long UNANSWERED = -1;
  private static final long RECENT_NANOS = Duration.ofSeconds(4).toNanos();

  private @Nullable Tenant[] tenants = new Tenant[FIRST_SLOTS];
  private long[] startNanos = new long[FIRST_SLOTS];
  private long[] waitNanos = new long[FIRST_SLOTS];
  private int last;
  private int unanswered;

  /** Gives the query's slot. */
  int onStart(Tenant tenant, long nowNanos) {
    if (++unanswered > tenants.length / 2) {
      last = tenants.length - 1;
      tenants = Arrays.copyOf(tenants, 2 * tenants.length);
      startNanos = Arrays.copyOf(startNanos, tenants.length);
      waitNanos = Arrays.copyOf(waitNanos, tenants.length);
    }
    do {
      last = (last + 1) & (tenants.length - 1);
    } while (waitNanos[last] == UNANSWERED);
    tenants[last] = tenant;
    startNanos[last] = nowNanos;
    waitNanos[last] = UNANSWERED;
    return last;
  }

  /** Gives its wait. */
  long onEnd(int slot, long nowNanos) {
    unanswered--;
    waitNanos[slot] = nowNanos - startNanos[slot];
    return waitNanos[slot];
  }

  WaitTally tally(long nowNanos) {
    WaitTally tally = new WaitTally();
    for (int slot = 0; slot < tenants.length; slot++) {
      Tenant tenant = tenants[slot];
      long ageNanos = nowNanos - startNanos[slot];
      if (tenant != null && waitNanos[slot] == UNANSWERED) {
        tally.addWaiting(tenant, ageNanos);
      } else if (tenant != null && ageNanos - waitNanos[slot] < RECENT_NANOS) {
        tally.addAnswered(tenant, waitNanos[slot]);
      }
    }
    return tally;
  }
}
