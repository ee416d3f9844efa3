package dev.flotilla.host;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.catalog.Digests;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.Volumes;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.host.Summary;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Total;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What a data shard replicates, and how each log entry changes it. Nothing here depends on which
 * replica runs it, so replicas hold the same bytes.
 */
final class ShardState {
  /** Hears of changes as they are applied, before they reach the store. */
  interface Listener {
    void onTotal(Total total);

    void onCommit(Commit commit, Receipt receipt);

    void onReceipt(Receipt receipt);

    void onChanged(Database database);

    void onDeleted(ObjectRecord last);

    /** A commit did not follow on from its database's head, and was left out. */
    void onRejected(Commit commit);

    void onGarbage();
  }

  final ObjectRecords records;
  final Volumes volumes;
  final Totals totals;
  final Receipts receipts;
  final MoveState moves;

  private final byte[] summaryKey;
  private final Listener listener;
  private Summary summary;

  ShardState(View store, int shard, Listener listener) {
    this.records = new ObjectRecords(store, shard);
    this.volumes = new Volumes(store, shard);
    this.totals = new Totals(store, shard);
    this.receipts = new Receipts(store, shard);
    this.moves = new MoveState(store, shard, this);
    this.listener = listener;
    this.summaryKey = Shard.key(shard, 's').bytes();
    this.summary =
        requireNonNullElse(
            Records.get(store, STATE, summaryKey, Summary.parser()), Summary.getDefaultInstance());
  }

  Summary summary() {
    return summary;
  }

  static long storageBytes(Volume volume) {
    return (long) volume.getHead().getPagesInUse() * Page.BYTES;
  }

  void create(long index, Database database, Batch batch) {
    ObjectRecord.Builder record = ObjectRecord.newBuilder().setDatabase(database);
    if (database.hasSeed()) {
      branch(database, batch).ifPresent(record::setVolume);
    } else {
      record.setVolume(Volumes.empty(database.getCreatedAtMillis()));
    }
    if (!record.hasVolume()) {
      summary = summary.toBuilder().addUnborn(database).build();
    }
    records.add(record.build(), batch);
    list(database, 1, batch);
    charge(index, database, 1, storageBytes(record.getVolume()), batch);
  }

  /**
   * Makes the object of a live database, if it has none. While pages of the lost one remain it is
   * left missing, because they would show through the new one's.
   */
  void restore(long index, Database database, Batch batch) {
    long sequence = database.getRoute().getSequence();
    if (records.get(sequence).isEmpty() && !volumes.hasPages(sequence)) {
      create(index, database, batch);
    }
  }

  void change(Database database, Batch batch) {
    records
        .get(database.getRoute().getSequence())
        .ifPresent(
            record -> records.update(record.toBuilder().setDatabase(database).build(), batch));
    listener.onChanged(database);
  }

  void delete(long index, Database database, Batch batch) {
    ObjectRecord record = records.get(database.getRoute().getSequence()).orElse(null);
    if (record == null) {
      return;
    }
    if (!record.hasVolume()) {
      var others =
          summary.getUnbornList().stream().filter(it -> !it.getRoute().equals(database.getRoute()));
      summary = summary.toBuilder().clearUnborn().addAllUnborn(others.toList()).build();
    }
    drop(index, record, batch);
    list(database, -1, batch);
    if (!record.hasArrival() && !ObjectRecords.isFrozen(record)) {
      charge(index, database, -1, -storageBytes(record.getVolume()), batch);
    }
    listener.onDeleted(record);
  }

  void apply(long index, DataCommand command, Batch batch) {
    switch (command.getKindCase()) {
      case COMMIT -> commit(index, command, batch);
      case FENCE -> receipts.fence(command.getFence(), batch);
      case OLDER -> receipts.growOlder(batch);
      case ROWS_READ -> addRowsRead(index, command.getRowsRead(), batch);
      case EXPIRY -> expire(index, command.getExpiry(), batch);
      case GARBAGE -> volumes.remove(index, command.getGarbage(), batch);
      case ADD_TEMPLATE -> addTemplate(command.getAddTemplate(), batch);
      case DROP_TEMPLATE ->
          records.get(command.getDropTemplate()).ifPresent(copy -> drop(index, copy, batch));
      case DEPART -> moves.depart(command.getDepart(), batch);
      case UNPACK -> moves.unpack(command.getUnpack(), batch);
      case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer release");
    }
  }

  /** Empty if the source has been deleted, or has given up that revision. */
  private Optional<Volume> branch(Database database, Batch batch) {
    Seed seed = database.getSeed();
    Revision start = seed.getRevision();
    long layer = database.getRoute().getSequence();
    long now = database.getCreatedAtMillis();
    return records
        .get(seed.getLayer())
        .filter(ObjectRecord::hasVolume)
        .map(ObjectRecord::getVolume)
        .filter(source -> Volumes.keeps(source, start))
        .map(source -> volumes.branch(layer, seed.getLayer(), source, start, now, batch));
  }

  private void addTemplate(long layer, Batch batch) {
    ObjectRecord.Builder copy = ObjectRecord.newBuilder().setVolume(Volumes.empty(0));
    copy.getDatabaseBuilder().getRouteBuilder().setSequence(layer);
    records.update(copy.build(), batch);
  }

  private void drop(long index, ObjectRecord record, Batch batch) {
    records.remove(record, batch);
    volumes.drop(index, ObjectRecords.sequenceOf(record), record.getVolume(), batch);
    listener.onGarbage();
  }

  private void commit(long index, DataCommand command, Batch batch) {
    Commit commit = command.getCommit();
    ObjectRecord before = records.get(commit.getLayer()).orElse(null);
    if (before == null
        || ObjectRecords.isFrozen(before)
        || !Volumes.continues(before.getVolume(), commit)) {
      listener.onRejected(commit);
      return;
    }
    Volume volume = volumes.commit(before.getVolume(), commit, batch);
    ObjectRecord.Builder after = before.toBuilder().setVolume(volume);
    if (!commit.getMore() && !ObjectRecords.isTemplate(before)) {
      long rows = commit.getRowsWritten();
      long grown = storageBytes(volume) - storageBytes(before.getVolume());
      after.setWrites(before.getWrites() + 1).setRowsWritten(before.getRowsWritten() + rows);
      changeTotal(
          index,
          before.getDatabase(),
          usage ->
              usage
                  .setWrites(usage.getWrites() + 1)
                  .setRowsWritten(usage.getRowsWritten() + rows)
                  .setStorageBytes(usage.getStorageBytes() + grown),
          batch);
      if (grown != 0) {
        storeSummary(summary.toBuilder().setBytes(summary.getBytes() + grown), batch);
      }
    }
    records.update(after.build(), batch);
    listener.onCommit(commit, command.getReceipt());
    if (command.hasReceipt()) {
      listener.onReceipt(command.getReceipt());
      if (!command.getReceipt().getKey().isEmpty()) {
        receipts.keep(commit.getLayer(), command.getReceipt(), batch);
      }
    }
  }

  private void addRowsRead(long index, RowsRead read, Batch batch) {
    for (RowsRead.OfAccount account : read.getAccountsList()) {
      listener.onTotal(
          totals.change(
              index,
              account.getAccount(),
              account.getLedgerShard(),
              usage -> usage.setRowsRead(usage.getRowsRead() + account.getRows()),
              batch));
    }
    read.getDatabasesMap()
        .forEach((sequence, rows) ->
            records
                .get(sequence)
                .map(record -> record.toBuilder().setRowsRead(record.getRowsRead() + rows))
                .ifPresent(record -> records.update(record.build(), batch)));
  }

  private void expire(long index, Expiry expiry, Batch batch) {
    expiry
        .getFloorsMap()
        .forEach((sequence, floor) ->
            records
                .get(sequence)
                .filter(record -> !ObjectRecords.isLeaving(record))
                .ifPresent(record -> {
                  Volume volume = volumes.expire(index, sequence, record.getVolume(), floor, batch);
                  records.update(record.toBuilder().setVolume(volume).build(), batch);
                }));
    listener.onGarbage();
  }

  /** Counts a database in or out of what the catalog expects here. */
  void list(Database database, int databases, Batch batch) {
    storeSummary(
        summary.toBuilder()
            .setDigest(summary.getDigest() ^ Digests.of(database.getRoute()))
            .setDatabases(summary.getDatabases() + databases),
        batch);
  }

  void addBytes(long bytes, Batch batch) {
    if (bytes != 0) {
      storeSummary(summary.toBuilder().setBytes(summary.getBytes() + bytes), batch);
    }
  }

  /** Counts a database in or out of its account's usage. */
  private void charge(long index, Database database, int databases, long bytes, Batch batch) {
    addBytes(bytes, batch);
    changeTotal(
        index,
        database,
        usage ->
            usage
                .setDatabases(usage.getDatabases() + databases)
                .setStorageBytes(usage.getStorageBytes() + bytes),
        batch);
  }

  private void changeTotal(
      long index, Database database, Consumer<Usage.Builder> change, Batch batch) {
    listener.onTotal(
        totals.change(index, database.getAccount(), database.getLedgerShard(), change, batch));
  }

  private void storeSummary(Summary.Builder changed, Batch batch) {
    summary = changed.build();
    batch.put(STATE, summaryKey, summary.toByteArray());
  }
}
