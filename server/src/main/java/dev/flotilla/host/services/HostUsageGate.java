package dev.flotilla.host.services;

import static java.util.Objects.requireNonNullElse;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.Quotas;
import dev.flotilla.usage.RateLimits;
import dev.flotilla.usage.Throttle;
import dev.flotilla.usage.Throttle.Arrival;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.usage.Excess;
import dev.flotilla.wire.usage.Standing;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Judges from what this host has in memory: a database's record, and the {@link Standing} that the
 * ledger last gave its account. It also turns away whom the {@link MemoryGuard} bars.
 */
public final class HostUsageGate implements UsageGate {
  private static final String DATABASE = "database";
  private static final String ORGANIZATION = "organization";

  private final Loop clock;
  private final AgreedClock calendar;
  private final long fleetMillis;
  private final Quotas quotas;
  private final RateLimits rates;
  private final MemoryGuard memoryGuard;

  public HostUsageGate(
      NodeContext context, ShardClient shards, Quotas quotas, AgreedClock calendar) {
    this.calendar = calendar;
    this.clock = context.loop();
    this.fleetMillis = context.limits().requestMillis();
    this.quotas = quotas;
    this.memoryGuard = context.memoryGuard();
    this.rates = new RateLimits(context, shards);
  }

  @Override
  public @Nullable Failure refusal(Database database, Activity activity, boolean inTransaction) {
    return refusal(database, activity, inTransaction ? Arrival.IN_TRANSACTION : Arrival.NEW);
  }

  @Override
  public boolean wouldRefuse(Database database, Activity activity) {
    return refusal(database, activity, Arrival.SUPPOSED) != null
        || refusalOfWrites(database, activity) != null;
  }

  private @Nullable Failure refusal(Database database, Activity activity, Arrival arrival) {
    if (isBarred(database)) {
      return MemoryGuard.REFUSAL;
    }
    Standing standing = quotas.standing(database.getAccount());
    if (standing == null && !database.getConfiguration().hasLimits()) {
      return null;
    }
    return refusal(
        database,
        activity.excess(),
        requireNonNullElse(standing, Standing.getDefaultInstance()),
        arrival);
  }

  @Override
  public @Nullable Failure refusalOfOperator(Database database, Activity activity) {
    if (isBarred(database)) {
      return MemoryGuard.REFUSAL;
    }
    Standing standing =
        requireNonNullElse(quotas.standing(database.getAccount()), Standing.getDefaultInstance());
    return refusal(
        database, activity.excess(), standing.toBuilder().clearSuspended().build(), Arrival.NEW);
  }

  private @Nullable Failure refusal(
      Database database, @Nullable Excess own, Standing standing, Arrival arrival) {
    if (standing.getSuspended()) {
      return quotas.suspension(database.getAccount());
    }
    if (own != null && !own.getQuota().isEmpty() && holds(own)) {
      return usedUp(DATABASE, own.getQuota(), own);
    }
    if (!standing.getExcess().getQuota().isEmpty() && holds(standing.getExcess())) {
      return usedUp(ORGANIZATION, standing.getExcess().getQuota(), standing.getExcess());
    }
    // The database's comes first, so that what it refuses takes nothing from the account's others.
    long ownRate = limitsOf(database).getRequestsPerSecond();
    if (ownRate != 0 && !throttleOf(database).allows(ownRate, arrival, clock.nanoTime())) {
      return tooFast(DATABASE, ownRate);
    }
    long rate = standing.getRequestsPerSecond();
    return rate == 0 || throttleOf(database, standing).allows(rate, arrival, clock.nanoTime())
        ? null
        : tooFast(ORGANIZATION, rate);
  }

  @Override
  public @Nullable Failure refusalOfWrites(Database database, Activity activity) {
    Excess own = activity.excess();
    if (own != null && own.getRowsWritten() && holds(own)) {
      return usedUp(DATABASE, "rows_written", own);
    }
    Standing standing = quotas.standing(database.getAccount());
    return standing != null && standing.getExcess().getRowsWritten() && holds(standing.getExcess())
        ? usedUp(ORGANIZATION, "rows_written", standing.getExcess())
        : null;
  }

  @Override
  public boolean acceptsPushes(Database database) {
    Standing standing = quotas.standing(database.getAccount());
    return database.getConfiguration().getAcceptPushes()
        || (standing != null && standing.getAcceptPushes());
  }

  @Override
  public void count(Database database) {
    if (limitsOf(database).hasRequestsPerSecond()) {
      throttleOf(database).take();
    }
    Standing standing = quotas.standing(database.getAccount());
    if (standing != null && standing.getRequestsPerSecond() != 0) {
      throttleOf(database, standing).take();
    }
  }

  @Override
  public long requestMillis(Database database) {
    Standing standing = quotas.standing(database.getAccount());
    long millis = lowered(fleetMillis, limitsOf(database).getRequestMillis());
    return standing == null ? millis : lowered(millis, standing.getRequestMillis());
  }

  private boolean isBarred(Database database) {
    return memoryGuard.bars(database.getAccount(), database.getName());
  }

  private static long lowered(long millis, long limit) {
    return limit == 0 ? millis : Math.min(millis, limit);
  }

  private static UsageLimits limitsOf(Database database) {
    return database.getConfiguration().getLimits();
  }

  private Throttle throttleOf(Database database) {
    return rates.of(
        new Tenant(database.getAccount(), database.getRoute().getId()),
        database.getLedgerShard(),
        limitsOf(database).getRequestsPerSecond());
  }

  private Throttle throttleOf(Database database, Standing standing) {
    return rates.of(
        Tenant.of(database.getAccount()),
        database.getLedgerShard(),
        standing.getRequestsPerSecond());
  }

  /**
   * A tenant who is refused uses nothing, so no news would come to end an excess with its month.
   */
  private boolean holds(Excess excess) {
    return calendar.now().earliestMillis() < excess.getUntilMillis();
  }

  private static Failure usedUp(String whose, String quota, Excess excess) {
    return Code.QUOTA_EXCEEDED.because(
        "the "
            + whose
            + " has used up its monthly quota of "
            + quota
            + "; raise it, or wait until "
            + Instant.ofEpochMilli(excess.getUntilMillis()));
  }

  private static Failure tooFast(String whose, long rate) {
    return Code.RATE_LIMITED.because(
        "the " + whose + " is over its requests_per_second of " + rate);
  }
}
