package dev.flotilla.usage;

import dev.flotilla.wire.usage.Total;

/** One account on one data shard. Versions of totals compare only within a source. */
public record Source(int shard, long account) {
  public static boolean isLater(Total one, Total other) {
    return one.getEra() == other.getEra()
        ? one.getVersion() > other.getVersion()
        : one.getEra() > other.getEra();
  }

  public static Source of(Total total) {
    return new Source(total.getShard(), total.getAccount());
  }
}
