package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/** The accounts that are over their storage limits. */
public interface Quotas {
  /** As last heard from the ledger, in this run of the node or an earlier one. Thread-safe. */
  boolean isOverLimit(long account);

  /** For a caller on the loop that can wait a moment, if what was last heard is old. */
  default CompletableFuture<Boolean> isOverLimitNow(long account, int ledgerShard) {
    return completedFuture(isOverLimit(account));
  }
}
