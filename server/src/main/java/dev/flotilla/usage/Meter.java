package dev.flotilla.usage;

import dev.flotilla.wire.usage.Total;

/** Takes committed totals from the data shards that this node leads. Use it on the loop only. */
public interface Meter {
  /**
   * Sees that the ledger gets this total or a later one. A shard calls it after every change, and
   * for all of its totals when it starts to lead.
   */
  void record(Total total);
}
