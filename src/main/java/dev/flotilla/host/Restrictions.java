package dev.flotilla.host;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.session.Restriction;
import dev.flotilla.session.Restriction.Kind;
import dev.flotilla.usage.Quotas;
import org.jspecify.annotations.Nullable;

/** Decides whether a shard's databases may grow, or be written at all. Thread-safe. */
final class Restrictions {
  private static final Restriction OVER_LIMIT =
      new Restriction(
          Kind.NO_GROWTH,
          "the account is over its storage limit, so its databases cannot grow; "
              + "delete some data or raise the limit");

  private final Quotas quotas;

  Restrictions(Quotas quotas) {
    this.quotas = quotas;
  }

  /** The strictest that holds for the account's databases, or null. */
  @Nullable Restriction on(long account) {
    return quotas.isOverLimit(account) ? OVER_LIMIT : null;
  }

  /** Throws if the account's databases may not grow. */
  void checkGrowth(long account) {
    Restriction restriction = on(account);
    if (restriction != null) {
      throw Code.BLOCKED.because(restriction.reason());
    }
  }
}
