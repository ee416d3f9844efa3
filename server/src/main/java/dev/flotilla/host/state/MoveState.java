package dev.flotilla.host.state;

import static dev.flotilla.host.state.ObjectRecords.isFrozen;
import static dev.flotilla.host.state.ShardState.storageBytes;
import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.flotilla.limits.Served;
import dev.flotilla.pages.History;
import dev.flotilla.pages.LayerCopy;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Arrival;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.Handover;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.List;

/**
 * What the steps of a move do to a data shard's replicated state.
 *
 * <p>A database joins and leaves the shard's digest with entries of the feed, as the catalog counts
 * it. A move changes no total of its account: the source keeps what it has counted, and the target
 * counts what happens afterward, which can take its own total below zero. So the ledger's sum is
 * right whichever of the two reports first. Only the count of history moves, as each shard bounds
 * its own.
 *
 * <pre>
 * m sequence   the number again: a move to this shard that the catalog has not ended
 * </pre>
 */
public record MoveState(View store, int shard, ShardState state) {
  /** The moves to this shard that the catalog has not ended. */
  public List<Long> openArrivals() {
    List<Long> sequences = new ArrayList<>();
    try (View.Scan scan = store.scanPrefix(STATE, Shard.key(shard, 'm').bytes())) {
      while (scan.next()) {
        sequences.add(Longs.fromByteArray(scan.value()));
      }
    }
    return sequences;
  }

  /** On the target: makes a record that has no volume, and answers nothing, until the handover. */
  public ObjectRecord expect(Database moving, Batch batch) {
    Database database = moving.toBuilder().setRoute(moving.getMovingTo()).clearMovingTo().build();
    Arrival arrival = Arrival.newBuilder().setSource(moving.getRoute()).build();
    long sequence = database.getRoute().getSequence();
    ObjectRecord record =
        ObjectRecord.newBuilder().setDatabase(database).setArrival(arrival).build();
    state.records.add(record, batch);
    state.sums.list(database, 1);
    batch.put(STATE, openKey(sequence), Longs.toByteArray(sequence));
    return record;
  }

  /** On the target. The parcel with the handover starts the database. */
  void unpack(long index, Unpack unpack, Batch batch) {
    long layer = unpack.getLayer();
    ObjectRecord before = state.records.get(layer).filter(ObjectRecord::hasArrival).orElse(null);
    if (before == null) {
      return;
    }
    Parcel parcel = unpack.getParcel();
    LayerCopy.unpack(shard, layer, parcel, batch);
    parcel.getReceiptsList().forEach(receipt -> state.receipts.keep(layer, receipt, batch));
    ObjectRecord.Builder after = before.toBuilder();
    if (parcel.hasHandover()) {
      Handover handover = parcel.getHandover();
      after
          .clearArrival()
          .setVolume(handover.getVolume())
          .setHasSyncSteps(handover.getSyncStepsCount() > 0)
          .addAllJobs(handover.getJobsList())
          .setWrites(handover.getWrites())
          .setRowsWritten(handover.getRowsWritten());
      ObjectRecords.addServed(after, Served.in(handover.getServed(), handover.getRowsRead()));
      if (handover.getMonthStart().getMonth() != 0) {
        after.setMonthStart(handover.getMonthStart());
      }

      state.syncSteps.adopt(layer, handover.getSyncStepsList(), batch);
      count(index, before.getDatabase(), handover.getVolume(), 1);
      beginStay(index, after);
    } else {
      after.getArrivalBuilder().setProgress(parcel.getNext());
    }
    state.records.update(after.build(), batch);
  }

  /** On the source, whose log thus decides between a move's freeze and its bar. */
  void depart(long index, Depart depart, Batch batch) {
    ObjectRecord before = state.records.find(depart.getSource()).orElse(null);
    if (before == null || !mayFollow(before, depart.getDeparture())) {
      return;
    }
    ObjectRecord.Builder departing =
        requireNonNull(state.marked(depart.getSource().getSequence(), batch)).toBuilder()
            .setDeparture(depart.getDeparture());
    ObjectRecords.addServed(departing, Served.in(depart.getServed(), depart.getRowsRead()));
    ObjectRecord after = departing.build();
    if (isFrozen(after)) {
      count(index, before.getDatabase(), before.getVolume(), -1);
    }
    state.records.update(after, batch);
  }

  /** On a source whose move's target has lost the database, or whose catalog has lost the move. */
  void undoDeparture(long index, long sequence, Batch batch) {
    ObjectRecord before = state.marked(sequence, batch);
    if (before == null) {
      return;
    }
    if (isFrozen(before)) {
      count(index, before.getDatabase(), before.getVolume(), 1);
    }
    ObjectRecord.Builder after = before.toBuilder();
    after.getDepartureBuilder().setStage(Stage.BARRED);
    state.records.update(after.build(), batch);
  }

  /** On the shard that the database has left, or has failed to reach. Its branches keep pages. */
  public void vacate(long index, MoveEnded ended, Batch batch) {
    long sequence = ended.getVacated().getSequence();
    Database here = ended.getDatabase().toBuilder().setRoute(ended.getVacated()).build();
    state.remove(index, here, sequence < ended.getDatabase().getRoute().getSequence(), batch);
    state.records.noteVacated(sequence, batch);
  }

  /** On the target, with its next entry about the database after the move's start. */
  public void close(long sequence, Batch batch) {
    batch.delete(STATE, openKey(sequence));
  }

  /** The total may not have changed, but it tells the ledger that the account has usage here. */
  private void beginStay(long index, ObjectRecord.Builder arrived) {
    if (state.summary().getHour() != 0) {
      state.hourlyUsage.begin(arrived);
      arrived.setInherited(Usages.withSizes(ObjectRecords.usage(arrived.build()), Usages.NONE));
      state.charge(index, arrived.getDatabase(), 0, 0, 0);
    }
  }

  private void count(long index, Database database, Volume volume, int sign) {
    state.sums.addBytes(sign * storageBytes(volume), 0);
    state.addHistory(index, database, sign * History.bytes(volume));
  }

  private static boolean mayFollow(ObjectRecord record, Departure next) {
    Departure last = record.getDeparture();
    long later = next.getDestination().getSequence() - last.getDestination().getSequence();
    if (later == 0) {
      return last.getStage() == Stage.COPYING;
    }
    return later > 0 && !isFrozen(record) && next.getStage() != Stage.FROZEN;
  }

  private byte[] openKey(long sequence) {
    return Shard.key(shard, 'm').int64(sequence).bytes();
  }
}
