package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Grant;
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

  static Failure suspended() {
    return Code.FORBIDDEN.because("the organization is suspended");
  }

  /** Null unless the account is suspended. Thread-safe. */
  default @Nullable Failure suspension(long account) {
    Standing standing = standing(account);
    return standing != null && standing.getSuspended() ? suspended() : null;
  }

  /**
   * For a host, since the edge that made the grant may not have heard of a suspension. The
   * operator's grants name no token, and pass.
   */
  default void checkNotSuspended(Grant grant) {
    if (grant.hasGroup() || grant.hasTokenGeneration() || grant.getApiToken()) {
      checkNotSuspended(grant.getAccount());
    }
  }

  default void checkNotSuspended(long account) {
    Failure suspension = suspension(account);
    if (suspension != null) {
      throw suspension;
    }
  }

  /** For a caller on the loop that can wait a moment, if what was last heard is old. */
  default CompletableFuture<Boolean> isOverLimitNow(long account, int ledgerShard) {
    return completedFuture(isOverLimit(account));
  }
}
