package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.History;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.Command;

/**
 * Refuses a restore to a time that a shard's {@link ClockDoubts} cover. It reads on from where the
 * replay stopped, since a doubt is logged just after its first commits, and may be withdrawn later.
 */
final class DoubtSearch {
  private final ObjectRecord record;
  private final long layer;
  private final long atMillis;
  private final History history;
  private ClockDoubts ofShard;

  /** The date of the database's first commit after the time. */
  private long nextCommitMillis = Long.MAX_VALUE;

  DoubtSearch(ShardState replayed, ObjectRecord record, long atMillis) {
    this.record = record;
    this.layer = record.getDatabase().getRoute().getSequence();
    this.atMillis = atMillis;
    this.history = replayed.volumes.history(layer, record.getVolume());
    this.ofShard = new ClockDoubts(replayed.summary().getClockDoubtsList());
  }

  /** {@code index} is that of the last entry that the replay has read. */
  void check(Chain chain, long index) {
    long reachedMillis = Long.MAX_VALUE;
    for (Segment segment : chain.segments()) {
      if (segment.end().index() < index) {
        continue;
      }
      chain.archive().entries(segment).forEach(it -> note(Restoration.commandOf(it)));
      long endMillis = segment.end().timeMillis();
      reachedMillis = endMillis < atMillis ? Long.MAX_VALUE : Math.min(reachedMillis, endMillis);
      if (endMillis - Chain.MAX_LAG.toMillis() >= reachedMillis && isSettledBy(endMillis)) {
        break;
      }
    }
    long errorMillis = doubts().errorMillisAt(atMillis);
    if (errorMillis > 0
        && (history.hasCommitNear(atMillis, errorMillis)
            || nextCommitMillis - atMillis <= errorMillis)) {
      throw doubts().refusal(record.getDatabase().getName(), atMillis);
    }
  }

  private boolean isSettledBy(long millis) {
    return !doubts().isOpenAt(atMillis) && millis - atMillis > doubts().errorMillisAt(atMillis);
  }

  private ClockDoubts doubts() {
    return ofShard.with(record.getVolume().getClockDoubtsList());
  }

  private void note(ByteString command) {
    if (command.isEmpty()) {
      return;
    }
    if (CommitEntry.isOne(command)) {
      CommitEntry commit = new CommitEntry(command);
      if (commit.layer() == layer && commit.timeMillis() > atMillis) {
        nextCommitMillis = Math.min(nextCommitMillis, commit.timeMillis());
      }
      return;
    }
    DataCommand own =
        Records.parse(DataCommand.parser(), Records.parse(Command.parser(), command).getOwn());
    if (own.hasSetClockDoubts()) {
      ofShard = new ClockDoubts(own.getSetClockDoubts().getDoubtsList());
    }
  }
}
