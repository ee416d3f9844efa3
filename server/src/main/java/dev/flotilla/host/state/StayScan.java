package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.limits.Served;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.UsageRanking;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.PeriodQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Answers one query from a data shard's {@link HourlyUsage}. Make it on the loop, and run it off
 * it.
 */
public final class StayScan {
  private final BreakdownQuery query;
  private final PeriodQuery period;
  private final int hour;
  private final Store.Snapshot snapshot;
  private final StoredRecords stored;

  /** The records that are newer than the snapshot's, by sequence number. */
  private final Map<Long, ObjectRecord> unstored;

  private final Map<Long, Served> unloggedReads;
  private final Set<String> apart;
  private final UsageRanking ranking;
  private final List<DatabaseUsage> moved = new ArrayList<>();

  /** {@code unloggedReads} are counts that belong to the period, by sequence number. */
  public StayScan(
      BreakdownQuery query, Store store, ShardState state, Map<Long, Served> unloggedReads) {
    this.query = query;
    this.period = query.getPeriod();
    this.hour = state.summary().getHour();
    this.unstored = state.records.changed(period.getAccount(), query.getName());
    this.unloggedReads = unloggedReads;
    this.apart = Set.copyOf(query.getApartList());
    this.ranking = new UsageRanking(query);
    this.snapshot = store.snapshot();
    this.stored = new StoredRecords(snapshot, query.getShard());
  }

  public Breakdown run() {
    long account = period.getAccount();
    byte[] samplesOfAccount =
        Shard.key(query.getShard(), HourlyUsage.SAMPLE).int64(account).bytes();
    byte[] endedOfAccount = HourlyUsage.ended(query.getShard(), account, query.getName()).bytes();
    Optional<Usage> folded = Optional.empty();
    try (snapshot;
        View.Scan samples = snapshot.scanPrefix(STATE, samplesOfAccount);
        View.Scan ended = snapshot.scanPrefix(STATE, endedOfAccount)) {
      for (long sequence : stored.sequences(account, query.getName())) {
        Optional.ofNullable(unstored.get(sequence))
            .or(() -> stored.get(sequence))
            .filter(record -> !record.hasArrival())
            .filter(
                record -> !ObjectRecords.isFrozen(record) || reachesPeriod(HourlyUsage.of(record)))
            .ifPresent(record ->
                add(
                    HourlyUsage.of(record),
                    ObjectRecords.isFrozen(record),
                    unlogged(record),
                    samples));
      }
      while (ended.next()) {
        Stay stay = Records.parse(Stay.parser(), ended.value());
        if (reachesPeriod(stay)) {
          add(stay, !stay.getDatabase().getDeleted(), Served.NONE, samples);
        }
      }
      if (query.getName().isEmpty() && query.getGroup().isEmpty() && query.getPrefix().isEmpty()) {
        addLost();
      }
      if (query.getName().isEmpty()) {
        folded = addFolded();
      }
    }
    Breakdown.Builder result = ranking.result().addAllMoved(moved);
    folded.ifPresent(result::setFolded);
    return result.build();
  }

  /** A folded database has no name, so no prefix can say whether it belongs in the sum. */
  private Optional<Usage> addFolded() {
    FoldedUsage all = new FoldedUsage(snapshot, query.getShard());
    Optional<Usage> folded = all.sum(period, query.getGroup(), query.getGroupId());
    folded.ifPresent(query.getPrefix().isEmpty() ? ranking::addToSum : ranking::leaveOut);
    if (!query.getGroupId().isEmpty()) {
      ranking.leaveOut(all.sumWithoutId(period, query.getGroup()));
    }
    return folded;
  }

  private void addLost() {
    try (View.Scan lost =
        snapshot.scan(
            STATE,
            HourlyUsage.lostKey(query.getShard(), period.getAccount(), period.getFromHour()),
            HourlyUsage.lostKey(query.getShard(), period.getAccount(), period.getToHour()))) {
      while (lost.next()) {
        ranking.addToSum(Records.parse(Usage.parser(), lost.value()));
      }
    }
  }

  /** A freeze has logged them. */
  private Served unlogged(ObjectRecord record) {
    return ObjectRecords.isFrozen(record)
        ? Served.NONE
        : unloggedReads.getOrDefault(ObjectRecords.sequenceOf(record), Served.NONE);
  }

  /** For a stay that is over. Shards sweep at different times, and must not differ by that. */
  private boolean reachesPeriod(Stay stay) {
    return stay.getLastHour() >= Math.max(period.getFromHour(), hour - Hours.KEPT_HOURS);
  }

  private void add(Stay stay, boolean hasLeft, Served unlogged, View.Scan samples) {
    DatabaseUsage database = stay.getDatabase();
    boolean matches =
        (query.getGroup().isEmpty() || query.getGroup().equals(database.getGroup()))
            && database.getName().startsWith(query.getPrefix());
    boolean cameLater = stay.getFirstHour() >= period.getToHour();
    // A later stay adds nothing to the period. But it knows what the earlier stays add up to, and
    // whether the database has been deleted.
    boolean followsStayInPeriod =
        stay.getMoved() && Hours.of(database.getCreatedAtMillis()) < period.getToHour();
    if (!matches || (cameLater && !followsStayInPeriod)) {
      return;
    }
    Usage atEnd = usageBefore(period.getToHour(), stay, samples);
    Usage during =
        Usages.replace(atEnd, usageBefore(period.getFromHour(), stay, samples), Usages.NONE);
    Usage usage = unlogged.addedTo(Usages.withSizes(during, atEnd));
    DatabaseUsage inPeriod = database.toBuilder().setUsage(usage).build();
    if (stay.getMoved() || apart.contains(database.getId())) {
      moved.add(
          inPeriod.toBuilder()
              .setSequence(stay.getSequence())
              .setCameLater(cameLater)
              .setInAllPeriods(Usages.withSizes(database.getUsage(), Usages.NONE))
              .setWhole(database.getWhole() || !stay.getMoved())
              .setHasLeft(hasLeft && stay.getLastHour() < period.getToHour())
              .setMayBeRepeated(hasLeft && stay.getFirstHour() == stay.getLastHour())
              .build());
    } else {
      ranking.add(inPeriod);
    }
  }

  private Usage usageBefore(long end, Stay stay, View.Scan samples) {
    if (end <= stay.getFirstHour()) {
      return Usages.NONE;
    }
    if (end > stay.getLastHour()) {
      return stay.getDatabase().getUsage();
    }
    byte[] key =
        HourlyUsage.sampleKey(query.getShard(), period.getAccount(), stay.getSequence(), end);
    // The last hour has a sample, which only a ledger's wrong clock asks for after it was given up.
    int prefix = key.length - Long.BYTES;
    if (!samples.seek(key) || !Arrays.equals(key, 0, prefix, samples.key(), 0, prefix)) {
      throw Code.BAD_REQUEST.because("usage by the hour is no longer kept for that period");
    }
    return Records.parse(Usage.parser(), samples.value());
  }
}
