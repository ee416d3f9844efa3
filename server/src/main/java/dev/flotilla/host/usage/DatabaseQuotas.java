package dev.flotilla.host.usage;

import static java.util.Objects.requireNonNullElse;

import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.port.Activity;
import dev.flotilla.usage.MonthlyQuotas;
import dev.flotilla.usage.Months;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Excess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a leader's awake databases when they have used up quotas of their own. It belongs to the
 * loop.
 */
public final class DatabaseQuotas implements LeaderFeature {
  private final ShardLeader leader;
  private final ReadTally unlogged;

  /** The databases with limits whose counts have yet to be proposed, by sequence number. */
  private final Map<Long, Database> used = new LinkedHashMap<>();

  DatabaseQuotas(ShardLeader leader, ReadTally unlogged) {
    this.leader = leader;
    this.unlogged = unlogged;
  }

  /** The database's object must have heard of the change first. */
  @Override
  public void onChanged(Database database) {
    leader.awake(database.getRoute().getSequence()).ifPresent(object -> judge(object.activity()));
  }

  /** Call it when a database wakes. */
  public void judge(Activity activity) {
    activity.setExcess(excessOf(activity.database()));
  }

  void onUsed(Database database) {
    if (database.getConfiguration().hasLimits()) {
      used.put(database.getRoute().getSequence(), database);
      judgeUse(database);
    }
  }

  /** A database may not be used again, so it is also judged once its counts are through the log. */
  void onProposed(CompletableFuture<Void> counts) {
    List<Database> counted = List.copyOf(used.values());
    used.clear();
    var _ = counts.thenRun(() -> counted.forEach(this::judgeUse));
  }

  /** Counts that are on their way through the log are missed, so use alone never ends an excess. */
  private void judgeUse(Database database) {
    DatabaseObject object =
        database.getConfiguration().hasLimits()
            ? leader.awake(database.getRoute().getSequence()).orElse(null)
            : null;
    if (object == null) {
      return;
    }
    Excess known = requireNonNullElse(object.activity().excess(), Excess.getDefaultInstance());
    Excess found = excessOf(object.database());
    boolean stands = known.getUntilMillis() == Months.endMillis(month());
    object.activity().setExcess(stands ? known.toBuilder().mergeFrom(found).build() : found);
  }

  /** For a copy, which may serve a database that is asleep here. */
  public Excess of(ObjectRecord record) {
    judgeUse(record.getDatabase());
    return leader
        .awake(ObjectRecords.sequenceOf(record))
        .map(object -> object.activity().excess())
        .orElseGet(() -> excessOf(record.getDatabase()));
  }

  private Excess excessOf(Database database) {
    UsageLimits limits = database.getConfiguration().getLimits();
    if (!MonthlyQuotas.hasAny(limits)) {
      return Excess.getDefaultInstance();
    }
    long sequence = database.getRoute().getSequence();
    Usage logged = leader.state().records.usedIn(month(), sequence);
    return MonthlyQuotas.excess(limits, month(), unlogged.unflushed(sequence).addedTo(logged));
  }

  private int month() {
    return Months.ofHour(leader.state().summary().getHour());
  }
}
