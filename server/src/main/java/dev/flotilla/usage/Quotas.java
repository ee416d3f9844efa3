package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.usage.Standing;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the ledger says of accounts' limits. */
public interface Quotas {
  /** As last heard from the ledger, in this run of the node or an earlier one. Thread-safe. */
  boolean isOverLimit(long account);

  /** Likewise. It is null for an account that has no limits on its use and is not suspended. */
  default @Nullable Standing standing(long account) {
    return null;
  }

  /** Null unless the account is suspended. Thread-safe. */
  default @Nullable Failure suspension(long account) {
    Standing standing = standing(account);
    return standing != null && standing.getSuspended()
        ? Code.FORBIDDEN.because("the organization is suspended")
        : null;
  }

  /** For a caller on the loop that can wait a moment, if what was last heard is old. */
  default CompletableFuture<Boolean> isOverLimitNow(long account, int ledgerShard) {
    return completedFuture(isOverLimit(account));
  }
}
