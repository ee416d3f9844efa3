package dev.flotilla.host.move;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import com.google.protobuf.ByteString;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.host.state.SyncSteps;
import dev.flotilla.limits.Served;
import dev.flotilla.pages.LayerCopy;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Handover;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.move.Progress.Part;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Receipt;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Function;

/** Packs the next parcel of a departing database. Make it on the loop, and run it off it. */
final class Packer {
  private final ObjectRecord record;
  private final Optional<Backlog.Changed> changed;
  private final Function<String, Optional<Receipt>> firstReceiptFrom;
  private final Parcel.Builder parcel = Parcel.newBuilder();
  private final Progress.Builder at;
  private final LayerCopy copy;
  private final SyncSteps syncSteps;

  Packer(View store, ShardState state, ObjectRecord record, Progress from, Backlog backlog) {
    long layer = sequenceOf(record);
    Volume volume = record.getVolume();
    this.record = record;
    this.syncSteps = state.syncSteps;
    this.changed = backlog.changedIn(from);
    this.firstReceiptFrom = state.receipts.inOrderOfKey(layer);
    this.at = parcel.setNext(from).getNextBuilder();
    this.copy =
        new LayerCopy(
            store, state.records.shard(), state.volumes.reader(layer, volume), volume, parcel);
  }

  Parcel pack() {
    if (at.getPart() == Part.PAGES
        && copy.packPages(changed.map(Backlog.Changed::pages).orElse(null))) {
      at.setPart(Part.HISTORY);
    }
    if (at.getPart() == Part.HISTORY && copy.packHistory()) {
      at.setPart(Part.RECEIPTS);
    }
    if (at.getPart() == Part.RECEIPTS && packReceipts()) {
      endRound();
    }
    return parcel.build();
  }

  /** Receipts of later commits may come too, which is harmless: the target will have those. */
  private boolean packReceipts() {
    while (copy.hasRoom()) {
      String from = at.getKey().toStringUtf8();
      Optional<NavigableSet<String>> keys = changed.flatMap(Backlog.Changed::keys);
      Optional<String> key = keys.isEmpty() ? Optional.of(from) : keys.map(it -> it.ceiling(from));
      Receipt receipt = key.flatMap(firstReceiptFrom).orElse(null);
      if (receipt == null) {
        return true;
      }
      parcel.addReceipts(copy.weighed(receipt));
      at.setKey(ByteString.copyFromUtf8(receipt.getKey() + '\0'));
    }
    return false;
  }

  private void endRound() {
    Volume volume = record.getVolume();
    if (ObjectRecords.isFrozen(record) && at.getThrough().equals(volume.getHead())) {
      parcel.setHandover(
          Handover.newBuilder()
              .setVolume(
                  volume.toBuilder()
                      .clearIsBranch()
                      .clearStagedParts()
                      .clearStagedHistoryBytes()
                      .clearRecent())
              .addAllJobs(record.getJobsList())
              .addAllSyncSteps(syncSteps.toMove(sequenceOf(record)))
              .setWrites(record.getWrites())
              .setRowsWritten(record.getRowsWritten())
              .setServed(Served.in(ObjectRecords.usage(record)).toUsage())
              .setMonthStart(record.getMonthStart()));
    }
    parcel.setNext(Progress.newBuilder().setAfter(at.getThrough()).setLastBacklog(at.getBacklog()));
  }
}
