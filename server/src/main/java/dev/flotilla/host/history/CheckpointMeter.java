package dev.flotilla.host.history;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.pages.VolumeCheckpoints.Gap;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.host.CheckpointChange;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Volume;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Logs how many pages each checkpoint keeps beyond the database's history, which are billed as
 * storage. Applying an entry reads no page, so the leader counts them, one checkpoint at a time.
 */
final class CheckpointMeter {
  private final ShardLeader leader;

  /** The databases to look at, by sequence number. They take turns. */
  private final SequencedSet<Long> due = new LinkedHashSet<>();

  CheckpointMeter(ShardLeader leader) {
    this.leader = leader;
  }

  void onSwept(List<ObjectRecord> records) {
    for (ObjectRecord record : records) {
      if (record.getVolume().getCheckpointsCount() > 0) {
        due.add(sequenceOf(record));
      }
    }
  }

  CompletableFuture<Void> run() {
    while (!due.isEmpty() && !leader.hasEnded()) {
      long sequence = due.removeFirst();
      Optional<Gap> gap = gapsOf(sequence).stream().findFirst();
      if (gap.isPresent()) {
        return measure(sequence, gap.get())
            .thenCompose(_ -> {
              due.add(sequence);
              return run();
            });
      }
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> measure(long sequence, Gap gap) {
    PageReader reader = leader.state().volumes.reader(sequence, volumeOf(sequence));
    return leader
        .readPages(
            () -> gap.measure(reader),
            () -> {
              if (!gapsOf(sequence).contains(gap)) {
                throw Code.CONFLICT.because("a revision went while it was being compared");
              }
            })
        .thenCompose(measured ->
            leader.proposeUnhurried(
                DataCommand.newBuilder()
                    .setMeasureCheckpoint(
                        CheckpointChange.newBuilder()
                            .setSequence(sequence)
                            .setCheckpoint(measured))));
  }

  private List<Gap> gapsOf(long sequence) {
    return VolumeCheckpoints.unmeasured(volumeOf(sequence));
  }

  private Volume volumeOf(long sequence) {
    return leader
        .state()
        .records
        .get(sequence)
        .filter(record -> !ObjectRecords.isFrozen(record))
        .orElse(ObjectRecord.getDefaultInstance())
        .getVolume();
  }
}
