package dev.flotilla.backup;

import com.google.protobuf.ByteString;
import dev.flotilla.consensus.Restoration;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.Volumes;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.Optional;

/**
 * Knows a commit by its version and its time, which its database's history keeps.
 *
 * @param state has each database's head as of the entries that it is asked about, or a later one
 */
record CommitWitness(Store.Snapshot state, int shard) implements Source.Witness {
  @Override
  public Optional<Boolean> hasApplied(ByteString entry) {
    return Optional.of(Restoration.commandOf(entry))
        .filter(command -> !command.isEmpty() && CommitEntry.isOne(command))
        .map(CommitEntry::new)
        .filter(commit -> !commit.hasMore())
        .flatMap(commit ->
            new StoredRecords(state, shard)
                .get(commit.layer())
                .filter(CommitWitness::takesEveryCommit)
                .flatMap(record -> has(record.getVolume(), commit)));
  }

  @Override
  public void close() {
    state.close();
  }

  /** A template can begin again under its number, and a move's freeze leaves commits out. */
  private static boolean takesEveryCommit(ObjectRecord record) {
    return record.hasVolume() && !ObjectRecords.isTemplate(record) && !record.hasDeparture();
  }

  private Optional<Boolean> has(Volume volume, CommitEntry commit) {
    if (volume.getHead().getVersion() < commit.version()) {
      return Optional.of(false);
    }
    if (volume.getFloor().getVersion() > commit.version()) {
      return Optional.empty();
    }
    Revision own = new Volumes(state, shard).history(commit.layer(), volume).upTo(commit.version());
    return own.getVersion() == commit.version()
        ? Optional.of(own.getTimeMillis() == commit.timeMillis())
        : Optional.empty();
  }
}
