package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.limits.Served;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.Months;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.Fold;
import dev.flotilla.wire.host.LastReads;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.Uncounted;
import java.util.List;

/**
 * What each database has used during its stay in a data shard, hour by hour. The first change in an
 * hour stores a <em>sample</em>: the usage so far. So a database costs one put for each hour in
 * which it is used, and its usage at the start of any hour is its next sample, or else its present
 * usage.
 *
 * <pre>
 * u account sequence hour   Usage: a sample
 * f account name/ sequence  Stay: the database has been deleted, or has moved away
 * L account hour            Usage: counts whose databases an override or a restore has forgotten
 * </pre>
 *
 * <p>Only the latest deleted databases keep their stays. The others go into {@link FoldedUsage}.
 *
 * <p>Nothing is stored until the shard has an hour, so entries of format 1 apply as they always
 * did.
 */
public final class HourlyUsage {
  /** A shard's first hour, which lasts until its members have agreed on the time. */
  public static final int UNKNOWN_HOUR = 1;

  /** From this format on, an ended stay keeps the counts that its database arrived with. */
  private static final int FORMAT_WITH_INHERITED = 4;

  /** From this format on, a deleted database's stay can be folded. */
  public static final int FORMAT_WITH_FOLDS = 4;

  /** From this format on, a record has the counts with which its database began the month. */
  private static final int FORMAT_WITH_MONTHS = 4;

  /** From this format on, ended stays and folded usage have the id of their group. */
  private static final int FORMAT_WITH_GROUP_IDS = 6;

  static final char SAMPLE = 'u';
  static final char ENDED = 'f';
  private static final char LOST = 'L';

  private final View store;
  private final int shard;
  private final ObjectRecords records;
  private final SummaryOrBuilder summary;

  // Every commit needs the month, so it is worked out once an hour.
  private int hourOfMonth;
  private int month;

  HourlyUsage(View store, int shard, ObjectRecords records, SummaryOrBuilder summary) {
    this.store = store;
    this.shard = shard;
    this.records = records;
    this.summary = summary;
  }

  /** For a database that is born or arrives now. */
  void begin(ObjectRecord.Builder record) {
    record.setFirstHour(summary.getHour()).setLastHour(summary.getHour());
  }

  /** Call it before anything changes the database's usage. After a freeze, nothing does. */
  void sample(ObjectState object, Batch batch) {
    int hour = summary.getHour();
    if (object.month < month() && summary.getFormat() >= FORMAT_WITH_MONTHS && !object.isFrozen()) {
      object.month = month();
      object.beforeMonth = object.counts();
      records.markChanged(object);
    }
    if (object.lastHour < hour
        && !object.isFrozen()
        && !ObjectRecords.isTemplate(object.sequence)) {
      Usage sofar = of(object.toRecord()).getDatabase().getUsage();
      batch.put(
          STATE, sampleKey(shard, object.account, object.sequence, hour), sofar.toByteArray());
      object.lastHour = hour;
      records.markChanged(object);
    }
  }

  /**
   * For a record that has been sampled, and is about to be removed. One that has moved is frozen,
   * unless a restore or an override has lost the freeze.
   */
  void end(long index, ObjectRecord last, boolean hasMoved, Batch batch) {
    if (summary.getHour() != 0 && !last.hasArrival()) {
      boolean hasLeft = hasMoved || ObjectRecords.isFrozen(last);
      Stay.Builder stay = of(last, hasLeft).toBuilder();
      if (summary.getFormat() < FORMAT_WITH_INHERITED) {
        stay.getDatabaseBuilder().clearInherited();
      }
      stay.getDatabaseBuilder().setGroupId(groupIdToStore(last.getDatabase()));
      if (summary.getFormat() >= FORMAT_WITH_FOLDS && last.getFirstHour() != 0) {
        stay.setEndedBy(index);
      }
      if (!hasLeft) {
        DatabaseUsage.Builder database = stay.getDatabaseBuilder().setDeleted(true);
        database.setUsage(Usages.withSizes(database.getUsage(), Usages.NONE));
      }
      batch.put(STATE, endedKey(last.getDatabase()), stay.build().toByteArray());
    }
  }

  private String groupIdToStore(Database database) {
    return summary.getFormat() >= FORMAT_WITH_GROUP_IDS ? database.getGroupId() : "";
  }

  private int month() {
    if (hourOfMonth != summary.getHour()) {
      hourOfMonth = summary.getHour();
      month = Months.ofHour(hourOfMonth);
    }
    return month;
  }

  void addLastReads(LastReads reads, Batch batch) {
    Usage late = Served.in(reads.getServed(), reads.getRows()).toUsage();
    byte[] key = endedKey(reads.getDatabase());
    Stay stored = Records.get(store, STATE, key, Stay.parser());
    if (stored != null) {
      Stay.Builder stay = stored.toBuilder();
      stay.getDatabaseBuilder().setUsage(Usages.sum(stored.getDatabase().getUsage(), late));
      batch.put(STATE, key, stay.build().toByteArray());
    } else if (summary.getFormat() >= FORMAT_WITH_FOLDS) {
      Database database = reads.getDatabase();

      FoldedUsage folded = new FoldedUsage(store, shard);
      folded.add(
          database.getAccount(),
          database.getGroup(),
          groupIdToStore(database),
          summary.getHour(),
          late);
      folded.store(batch);
    }
  }

  void fold(Fold fold, Batch batch) {
    FoldedUsage folded = new FoldedUsage(store, shard);
    for (Fold.Item item : fold.getItemsList()) {
      long sequence = item.getStay().getSequence();
      byte[] key = endedKey(item.getAccount(), item.getStay().getDatabase().getName(), sequence);
      if (item.getStay().equals(Records.get(store, STATE, key, Stay.parser()))) {
        folded.add(item);
        batch.delete(STATE, key);
        for (long hour : item.getSamplesMap().keySet()) {
          batch.delete(STATE, sampleKey(shard, item.getAccount(), sequence, hour));
        }
      }
    }
    folded.store(batch);
  }

  /** Makes a stay's own what it inherited beyond that, and gives those counts. */
  Usage disinherit(Uncounted stay, Batch batch) {
    ObjectState object = records.state(stay.getSequence());
    if (object != null) {
      sample(object, batch);
      ObjectRecord record = object.toRecord();
      Usage moved = Usages.countsBeyond(record.getInherited(), stay.getInherited());
      if (record.hasInherited()) {
        Usage left = Usages.countsBeyond(record.getInherited(), moved);
        records.update(record.toBuilder().setInherited(left).build(), batch);
      }
      return moved;
    }
    byte[] key = endedKey(stay.getAccount(), stay.getName(), stay.getSequence());
    Stay ended = Records.get(store, STATE, key, Stay.parser());
    if (ended == null || !ended.getDatabase().hasInherited()) {
      return Usages.NONE;
    }
    DatabaseUsage before = ended.getDatabase();
    Usage moved = Usages.countsBeyond(before.getInherited(), stay.getInherited());
    DatabaseUsage.Builder after =
        before.toBuilder()
            .setInherited(Usages.countsBeyond(before.getInherited(), moved))
            .setUsage(Usages.sum(before.getUsage(), moved));
    batch.put(STATE, key, ended.toBuilder().setDatabase(after).build().toByteArray());
    return moved;
  }

  void addLost(long account, Usage lost, Batch batch) {
    if (!lost.equals(Usages.NONE)) {
      byte[] key = lostKey(shard, account, summary.getHour());
      Usage sofar = requireNonNullElse(Records.get(store, STATE, key, Usage.parser()), Usages.NONE);
      batch.put(STATE, key, Usages.sum(sofar, lost).toByteArray());
    }
  }

  void forget(long account, Batch batch) {
    for (char tag : List.of(SAMPLE, ENDED, LOST, FoldedUsage.TAG)) {
      Records.deleteAll(store, STATE, Shard.key(shard, tag).int64(account).bytes(), batch);
    }
  }

  static byte[] lostKey(int shard, long account, long hour) {
    return Shard.key(shard, LOST).int64(account).int64(hour).bytes();
  }

  /** The stay so far. */
  static Stay of(ObjectRecord record) {
    return of(record, ObjectRecords.isFrozen(record));
  }

  private static Stay of(ObjectRecord record, boolean hasLeft) {
    Database database = record.getDatabase();
    Usage own = Usages.replace(ObjectRecords.usage(record), record.getInherited(), Usages.NONE);
    int firstHour =
        record.getFirstHour() > UNKNOWN_HOUR
            ? record.getFirstHour()
            : Hours.of(database.getCreatedAtMillis());
    DatabaseUsage.Builder usage =
        DatabaseUsage.newBuilder()
            .setId(database.getRoute().getId())
            .setName(database.getName())
            .setGroup(database.getGroup())
            .setGroupId(database.getGroupId())
            .setCreatedAtMillis(database.getCreatedAtMillis())
            .setUsage(own)
            .setWhole(hasLeft && !record.hasInherited() && record.getFirstHour() == 0);
    // A lost database has forgotten what it had used.
    if (record.hasInherited() && !record.getLost()) {
      usage.setInherited(record.getInherited());
    }
    return Stay.newBuilder()
        .setDatabase(usage)
        .setSequence(database.getRoute().getSequence())
        .setFirstHour(firstHour)
        .setLastHour(Math.max(firstHour, record.getLastHour()))
        .setMoved(hasLeft || record.hasInherited())
        .build();
  }

  static byte[] sampleKey(int shard, long account, long sequence, long hour) {
    return Shard.key(shard, SAMPLE).int64(account).int64(sequence).int64(hour).bytes();
  }

  /** The prefix of the account's ended stays: all, or those of one name. */
  static Key ended(int shard, long account, String name) {
    return Shard.key(shard, ENDED).int64(account).text(name.isEmpty() ? "" : name + "/");
  }

  private byte[] endedKey(Database database) {
    return endedKey(database.getAccount(), database.getName(), database.getRoute().getSequence());
  }

  private byte[] endedKey(long account, String name, long sequence) {
    return ended(shard, account, name).int64(sequence).bytes();
  }
}
