package dev.flotilla.usage;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.usage.QuotaUpdates;
import dev.flotilla.wire.usage.QuotaVersions;
import dev.flotilla.wire.usage.Report;

/** What a {@link Relay} serves. */
final class RelayCalls {
  /** As {@link LedgerCalls#REPORT}. */
  static final Method<Report, Empty> REPORT =
      new Method<>(610, "relay.report", Lane.REQUEST, Report.parser(), Empty.parser());

  static final Method<QuotaVersions, QuotaUpdates> QUOTAS =
      new Method<>(
          611, "relay.quotas", Lane.REQUEST, QuotaVersions.parser(), QuotaUpdates.parser());

  private RelayCalls() {}
}
