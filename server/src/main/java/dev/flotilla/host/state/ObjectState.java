package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import dev.flotilla.limits.Served;
import dev.flotilla.pages.VolumeState;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.WriteBackCache;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.MonthStart;
import dev.flotilla.wire.shard.Usage;
import org.jspecify.annotations.Nullable;

/**
 * An {@link ObjectRecord} in memory. What commits change is in plain fields. The catalog's part is
 * kept as bytes, which take a quarter of the heap and are stored as they are.
 */
final class ObjectState extends WriteBackCache.Value {
  final long sequence;
  final long account;
  final int ledgerShard;

  /** Null unless the database has been born, and is here. */
  final @Nullable VolumeState volume;

  long writes;
  long rowsWritten;
  final ServedSum served = new ServedSum();

  /** See {@link MonthStart}. */
  int month;

  Usage beforeMonth;

  /** See {@link HourlyUsage}. */
  int lastHour;

  private final int firstHour;

  private final int shard;

  /** A record that has only its first field. */
  private final byte[] database;

  /** A record that has only the fields that no other member holds, which are mostly absent. */
  private ObjectRecord rest;

  ObjectState(int shard, ObjectRecord record) {
    this.shard = shard;
    this.sequence = ObjectRecords.sequenceOf(record);
    this.account = record.getDatabase().getAccount();
    this.ledgerShard = record.getDatabase().getLedgerShard();
    this.volume = record.hasVolume() ? new VolumeState(record.getVolume()) : null;
    this.writes = record.getWrites();
    this.rowsWritten = record.getRowsWritten();
    served.add(
        new Served(
            record.getRequests(),
            record.getRowsRead(),
            record.getCpuMicros(),
            record.getEgressBytes()));
    this.month = record.getMonthStart().getMonth();
    this.beforeMonth = record.getMonthStart().getBefore();
    this.firstHour = record.getFirstHour();
    this.lastHour = record.getLastHour();
    this.database =
        ObjectRecord.newBuilder().setDatabase(record.getDatabase()).build().toByteArray();
    ObjectRecord others =
        record.toBuilder()
            .clearDatabase()
            .clearVolume()
            .clearWrites()
            .clearRowsWritten()
            .clearRowsRead()
            .clearRequests()
            .clearCpuMicros()
            .clearEgressBytes()
            .clearMonthStart()
            .clearFirstHour()
            .clearLastHour()
            .build();
    this.rest = others.getSerializedSize() == 0 ? ObjectRecord.getDefaultInstance() : others;
  }

  /** The counts that a quota can limit. */
  Usage counts() {
    return served.get().addedTo(Usage.newBuilder().setRowsWritten(rowsWritten).build());
  }

  /** The head is the commit of this job. */
  void addMark(long job, long incarnation, int level) {
    rest = MigrationHistory.add(rest, requireNonNull(volume).toVolume(), job, incarnation, level);
  }

  boolean isFrozen() {
    return ObjectRecords.isFrozen(rest);
  }

  ObjectRecord toRecord() {
    return withoutDatabase()
        .setDatabase(Records.parse(ObjectRecord.parser(), database).getDatabase())
        .build();
  }

  @Override
  public void store(Batch batch) {
    byte[] record = Bytes.concat(database, withoutDatabase().build().toByteArray());
    batch.put(STATE, StoredRecords.key(shard, sequence), record);
  }

  private ObjectRecord.Builder withoutDatabase() {
    ObjectRecord.Builder record = rest.toBuilder().setWrites(writes).setRowsWritten(rowsWritten);
    ObjectRecords.addServed(record, served.get());
    if (month != 0) {
      record.setMonthStart(MonthStart.newBuilder().setMonth(month).setBefore(beforeMonth));
    }
    record.setFirstHour(firstHour).setLastHour(lastHour);
    return volume == null ? record : record.setVolume(volume.toVolume());
  }
}
