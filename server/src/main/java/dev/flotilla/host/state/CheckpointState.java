package dev.flotilla.host.state;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.Objects.requireNonNull;

import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.storage.Batch;
import dev.flotilla.wire.host.CheckpointChange;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Volume;
import java.util.Optional;

/**
 * What the entries about checkpoints do to a data shard's replicated state. One that does not fit
 * the record changes nothing, and its leader reads the outcome from the record.
 */
record CheckpointState(ShardState state) {
  void add(long index, CheckpointChange change, Batch batch) {
    ObjectRecord record = changeable(change).orElse(null);
    Checkpoint wanted = change.getCheckpoint();
    if (record == null
        || record.getVolume().getCheckpointsCount() >= VolumeCheckpoints.MOST
        || VolumeCheckpoints.named(record.getVolume(), wanted.getName()).isPresent()) {
      return;
    }
    Volume volume = record.getVolume();
    Checkpoint.Builder made =
        wanted.toBuilder()
            .setRevision(volume.getHead())
            .addAllJobs(MigrationHistory.at(record, volume.getHead().getVersion()));
    store(index, record, volume.toBuilder().addCheckpoints(made).build(), batch);
  }

  void remove(long index, CheckpointChange change, Batch batch) {
    ObjectRecord record = changeable(change).orElse(null);
    Checkpoint checkpoint = record == null ? null : find(record, change).orElse(null);
    if (record == null || checkpoint == null) {
      return;
    }
    Volume volume = record.getVolume();
    if (ObjectRecords.isLeaving(record) && VolumeCheckpoints.isBelowFloor(volume, checkpoint)) {
      // The move is copying the pages that now go.
      ObjectRecord.Builder staying = record.toBuilder();
      staying.getDepartureBuilder().setStage(Stage.BARRED);
      state.records.update(staying.build(), batch);
    }
    Volume after =
        state.volumes.removeCheckpoint(index, sequenceOf(record), volume, checkpoint, batch);
    store(index, record, after, batch);
  }

  void measure(long index, CheckpointChange change, Batch batch) {
    ObjectRecord record = changeable(change).orElse(null);
    Checkpoint checkpoint = record == null ? null : find(record, change).orElse(null);
    if (record == null || checkpoint == null) {
      return;
    }
    Volume.Builder after = record.getVolume().toBuilder();
    after
        .getCheckpointsBuilder(record.getVolume().getCheckpointsList().indexOf(checkpoint))
        .setKeptPages(change.getCheckpoint().getKeptPages())
        .setMeasuredAgainst(change.getCheckpoint().getMeasuredAgainst());
    store(index, record, after.build(), batch);
  }

  private Optional<ObjectRecord> changeable(CheckpointChange change) {
    return state
        .records
        .get(change.getSequence())
        .filter(record -> record.hasVolume() && !ObjectRecords.isFrozen(record));
  }

  private static Optional<Checkpoint> find(ObjectRecord record, CheckpointChange change) {
    return VolumeCheckpoints.withId(record.getVolume(), change.getCheckpoint().getId());
  }

  private void store(long index, ObjectRecord before, Volume after, Batch batch) {
    ObjectRecord marked = requireNonNull(state.marked(sequenceOf(before), batch));
    state.records.update(marked.toBuilder().setVolume(after).build(), batch);
    long bytes =
        VolumeCheckpoints.keptBytes(after) - VolumeCheckpoints.keptBytes(before.getVolume());
    if (bytes != 0) {
      state.charge(index, before.getDatabase(), 0, bytes, 0);
    }
  }
}
