package dev.flotilla.control.commands;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a suspended account's own changes. An edge knows only what it last heard, so the verdict
 * that counts is given here, in the order of the log.
 */
public final class Suspensions {
  private static final int CACHED_ACCOUNTS = 100_000;

  private final AccountMap accounts;

  /** Every create asks, so it is spared a read. */
  private final Cache<Long, Boolean> suspended = Caches.bounded(CACHED_ACCOUNTS).build();

  public Suspensions(AccountMap accounts) {
    this.accounts = accounts;
  }

  static Failure verdict() {
    return Code.FORBIDDEN.because("the organization is suspended");
  }

  /** The entry that forbids the caller any change, if there is one. None binds the operator. */
  @Nullable Entry barring(long account, boolean byTenant) {
    return byTenant && suspended.get(account, this::isSuspended) ? accounts.account(account) : null;
  }

  /** Refuses a call that has no idempotency key if it is barred, and says whether it was. */
  boolean refuses(AdmittedCall<?> request, long account, boolean byTenant) {
    Entry suspension = barring(account, byTenant);
    if (suspension != null) {
      request.refuse(suspension, verdict());
    }
    return suspension != null;
  }

  void onChanged(long account) {
    suspended.invalidate(account);
  }

  private boolean isSuspended(long account) {
    Entry entry = accounts.account(account);
    return entry != null && entry.getAccount().getState() != AccountState.OPEN;
  }
}
