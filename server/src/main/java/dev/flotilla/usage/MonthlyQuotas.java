package dev.flotilla.usage;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Excess;

/** Judges a month's usage, of an account and of a database alike. */
public final class MonthlyQuotas {
  private MonthlyQuotas() {}

  public static boolean hasAny(UsageLimits limits) {
    return limits.hasRowsRead()
        || limits.hasRowsWritten()
        || limits.hasCpuMs()
        || limits.hasEgressBytes();
  }

  /** A quota is used up once it is reached, so one of 0 allows nothing. */
  public static Excess excess(UsageLimits limits, int month, Usage used) {
    Excess.Builder excess =
        Excess.newBuilder()
            .setRowsWritten(
                limits.hasRowsWritten() && used.getRowsWritten() >= limits.getRowsWritten());
    if (limits.hasRowsRead() && used.getRowsRead() >= limits.getRowsRead()) {
      excess.setQuota("rows_read");
    } else if (limits.hasCpuMs()
        && MICROSECONDS.toMillis(used.getCpuMicros()) >= limits.getCpuMs()) {
      excess.setQuota("cpu_ms");
    } else if (limits.hasEgressBytes() && used.getEgressBytes() >= limits.getEgressBytes()) {
      excess.setQuota("egress_bytes");
    } else if (!excess.getRowsWritten()) {
      return Excess.getDefaultInstance();
    }
    return excess.setUntilMillis(Months.endMillis(month)).build();
  }
}
