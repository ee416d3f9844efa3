package dev.flotilla.control.commands;

import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.control.LimitsChange;
import java.util.Optional;

/** Changes the limits on use of an account or of a database. */
final class LimitChanges {
  private LimitChanges() {}

  /** Empty if no limit is left. */
  static Optional<UsageLimits> apply(LimitsChange change, UsageLimits before) {
    UsageLimits.Builder after = before.toBuilder().mergeFrom(change.getSet());
    for (int number : change.getLiftedList()) {
      after.clearField(UsageLimits.getDescriptor().findFieldByNumber(number));
    }
    return Optional.of(after.build()).filter(it -> !it.equals(UsageLimits.getDefaultInstance()));
  }
}
