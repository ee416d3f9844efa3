package dev.flotilla.host.history;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Volume;
import java.util.List;

/**
 * Removes the parts of a large commit that was never finished, such as an upload that a full disk
 * stopped. They count as nobody's storage, and the database may never be written again.
 */
final class AbandonedCommits {
  private final ShardLeader leader;

  AbandonedCommits(ShardLeader leader) {
    this.leader = leader;
  }

  /** The records may be out of date. */
  void removeAmong(List<ObjectRecord> records) {
    for (ObjectRecord swept : records) {
      if (hasParts(swept) && !leader.hasEnded()) {
        leader
            .state()
            .records
            .get(sequenceOf(swept))
            .filter(this::isAbandoned)
            .ifPresent(this::remove);
      }
    }
  }

  /** A removal leaves one, which is empty. */
  private static boolean hasParts(ObjectRecord record) {
    return record.getVolume().getStagedParts() > 1;
  }

  private boolean isAbandoned(ObjectRecord record) {
    long sequence = sequenceOf(record);
    return hasParts(record)
        && !ObjectRecords.isTemplate(record)
        && !ObjectRecords.isLeaving(record)
        && !leader.objects().hasStandIn(sequence)
        && leader.awake(sequence).map(DatabaseObject::hasNothingInLog).orElse(true);
  }

  /** The first part of any commit discards those that were staged before it. */
  private void remove(ObjectRecord record) {
    Volume volume = record.getVolume();
    CommitWriter writer = new CommitWriter();
    writer.begin(
        leader.state().volumes.reader(sequenceOf(record), volume),
        CommitWriter.next(volume.getHead(), 0, 0, 0),
        0);
    leader.replicate(writer.endPart().command());
  }
}
