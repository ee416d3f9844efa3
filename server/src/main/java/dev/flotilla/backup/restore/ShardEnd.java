package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.shard.Command;
import java.util.HashSet;
import java.util.Set;

/** Which databases had come to a data shard when its backup ended. It reads only what it must. */
final class ShardEnd {
  private final int shard;
  private final Chain chain;
  private final long snapshotCursor;
  private final Set<Long> handedOver = new HashSet<>();
  private long cursor;
  private boolean hasReadLog;
  private boolean hasReadSnapshot;

  ShardEnd(int shard, Chain chain) {
    this.shard = shard;
    this.chain = chain;
    this.snapshotCursor = chain.archive().manifest(chain.snapshot()).getFeedCursor();
    this.cursor = snapshotCursor;
  }

  boolean hasApplied(long entry) {
    if (cursor < entry && !hasReadLog) {
      chain.archive().entries(chain).forEachOrdered(it -> note(Restoration.commandOf(it.bytes())));
      hasReadLog = true;
    }
    return cursor >= entry;
  }

  /** Whether a move had brought its database, whose {@code next} entry here came after that. */
  boolean hasArrived(long move, long next) {
    if (hasApplied(next) || handedOver.contains(move)) {
      return true;
    }
    if (snapshotCursor >= move && !hasReadSnapshot) {
      ByteString records = ByteString.copyFrom(StoredRecords.prefix(shard));
      chain
          .archive()
          .parts(chain.snapshot(), part -> part.getFirstKey().startsWith(records))
          .forEachOrdered(this::note);
      hasReadSnapshot = true;
    }
    return handedOver.contains(move);
  }

  private void note(ByteString bytes) {
    if (bytes.isEmpty() || CommitEntry.isOne(bytes)) {
      return;
    }
    Command command = Records.parse(Command.parser(), bytes);
    if (command.hasOwn()) {
      Unpack unpack = Records.parse(DataCommand.parser(), command.getOwn()).getUnpack();
      if (unpack.getParcel().hasHandover()) {
        handedOver.add(unpack.getLayer());
      }
    } else if (command.getEntry().getPreviousInShard() == cursor) {
      cursor = command.getEntry().getSequence();
    }
  }

  private void note(Part part) {
    ByteString records = ByteString.copyFrom(StoredRecords.prefix(shard));
    for (int i = 0; i < part.getKeysCount(); i++) {
      if (part.getKeys(i).startsWith(records)) {
        ObjectRecord record = Records.parse(ObjectRecord.parser(), part.getValues(i));
        if (record.hasVolume()) {
          handedOver.add(record.getDatabase().getRoute().getSequence());
        }
      }
    }
  }
}
