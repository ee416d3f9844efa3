package dev.flotilla.usage.ledger;

import dev.flotilla.usage.Hours;
import dev.flotilla.usage.MonthlyQuotas;
import dev.flotilla.usage.Months;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Balance;
import dev.flotilla.wire.usage.Standing;

/**
 * Keeps an account's limits, and the counts that its quotas need, in its {@link Balance}. The
 * balance of an account with no limits gains no field, so the entries of earlier formats apply as
 * they always did.
 */
record AccountLimits(Hours hours) {
  /** A new quota counts the usage that the month has had so far. */
  void onChanged(Account account, Balance.Builder balance) {
    balance
        .setSuspended(
            account.getState() == AccountState.SUSPENDED
                || account.getState() == AccountState.DELETING)
        .setAcceptPushes(account.getAcceptPushes())
        .clearLimits();
    if (account.hasLimits()) {
      balance.setLimits(account.getLimits());
    }
    if (!MonthlyQuotas.hasAny(account.getLimits())) {
      balance.clearMonth().clearInMonth();
    } else if (!balance.hasInMonth()) {
      int month = Months.ofHour(Hours.of(account.getLimitedAtMillis()));
      startMonth(account.getId(), Months.firstHour(month + 1) - 1, balance);
    }
  }

  /**
   * For an account with a quota, once the change from {@code before} to the balance's usage has
   * been filed in its hour.
   */
  void onCounted(long account, long timeMillis, Usage before, Balance.Builder balance) {
    if (Months.ofHour(Hours.of(timeMillis)) == balance.getMonth()) {
      balance.setInMonth(Usages.replace(balance.getInMonth(), before, balance.getUsage()));
    } else {
      startMonth(account, Hours.of(timeMillis), balance);
    }
  }

  private void startMonth(long account, int lastHour, Balance.Builder balance) {
    int month = Months.ofHour(lastHour);
    balance.setMonth(month).setInMonth(hours.changeIn(account, Months.firstHour(month), lastHour));
  }

  static Standing standing(int ledgerShard, Balance balance) {
    if (!balance.getSuspended() && !balance.getAcceptPushes() && !balance.hasLimits()) {
      return Standing.getDefaultInstance();
    }
    UsageLimits limits = balance.getLimits();
    return Standing.newBuilder()
        .setLedgerShard(ledgerShard)
        .setSuspended(balance.getSuspended())
        .setAcceptPushes(balance.getAcceptPushes())
        .setRequestsPerSecond(limits.getRequestsPerSecond())
        .setRequestMillis(limits.getRequestMillis())
        .setExcess(MonthlyQuotas.excess(limits, balance.getMonth(), balance.getInMonth()))
        .build();
  }
}
