package dev.flotilla.usage;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.search.Fullest;
import dev.flotilla.wire.search.FullestQuery;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Counted;
import dev.flotilla.wire.usage.CountedQuery;
import dev.flotilla.wire.usage.DemandSums;
import dev.flotilla.wire.usage.Demands;
import dev.flotilla.wire.usage.PeriodQuery;
import dev.flotilla.wire.usage.QuotaQuery;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.Report;
import dev.flotilla.wire.usage.Sources;
import dev.flotilla.wire.usage.UsageQuery;

/** What a ledger shard's leader serves. Another member fails with {@code NOT_LEADER}. */
public final class LedgerCalls {
  /** An account that nothing has been reported for has all zeros. */
  public static final Method<UsageQuery, Usage> USAGE =
      new Method<>(600, "ledger.usage", Lane.REQUEST, UsageQuery.parser(), Usage.parser());

  public static final Method<PeriodQuery, Usage> PERIOD =
      new Method<>(681, "ledger.period", Lane.REQUEST, PeriodQuery.parser(), Usage.parser());

  /** Fails with {@code BAD_REQUEST} if data shards no longer have the period, or never did. */
  public static final Method<PeriodQuery, Sources> SOURCES =
      new Method<>(682, "ledger.sources", Lane.REQUEST, PeriodQuery.parser(), Sources.parser());

  public static final Method<FullestQuery, Fullest> FULLEST =
      new Method<>(680, "ledger.fullest", Lane.REQUEST, FullestQuery.parser(), Fullest.parser());

  public static final Method<CountedQuery, Counted> COUNTED =
      new Method<>(686, "ledger.counted", Lane.BULK, CountedQuery.parser(), Counted.parser());

  public static final Method<AuditQuery, AuditPage> SEARCH_AUDIT =
      new Method<>(
          690, "ledger.search_audit", Lane.REQUEST, AuditQuery.parser(), AuditPage.parser());

  /** Answered once the block is committed. It can be repeated, at any ledger shard. */
  public static final Method<AuditBlock, Empty> KEEP_AUDIT =
      new Method<>(691, "ledger.keep_audit", Lane.BULK, AuditBlock.parser(), Empty.parser());

  /** Answered once these totals, or later ones, are committed. It can be repeated. */
  public static final Method<Report, Empty> REPORT =
      new Method<>(601, "ledger.report", Lane.REQUEST, Report.parser(), Empty.parser());

  /** A deposed leader may answer too, with an older version. */
  public static final Method<QuotaQuery, QuotaUpdate> QUOTAS =
      new Method<>(602, "ledger.quotas", Lane.REQUEST, QuotaQuery.parser(), QuotaUpdate.parser());

  public static final Method<Demands, DemandSums> DEMANDS =
      new Method<>(640, "ledger.demands", Lane.REQUEST, Demands.parser(), DemandSums.parser());

  private LedgerCalls() {}
}
