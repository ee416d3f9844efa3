package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.pages.Volumes;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.shard.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a loaded shard has in {@link PageHoles}, none of which may be served. A database is marked
 * as lost, the copy of a template is dropped, and a database that was still arriving begins again.
 */
final class HoledDatabases {
  private final View store;
  private final int shard;
  private final List<ObjectRecord> records = new ArrayList<>();

  HoledDatabases(View store, int shard, PageHoles holes) {
    this.store = store;
    this.shard = shard;
    Volumes volumes = new Volumes(store, shard);
    new StoredRecords(store, shard)
        .forEach(record -> {
          long family =
              volumes.reader(ObjectRecords.sequenceOf(record), record.getVolume()).family();
          if ((record.hasVolume() || record.hasArrival()) && holes.in(family).isPresent()) {
            records.add(record);
          }
        });
  }

  /** Removes what has come of the databases that were arriving. */
  Batch cleanSlates() {
    Batch batch = new Batch();
    records.stream()
        .filter(ObjectRecord::hasArrival)
        .forEach(it -> RepeatedMove.cleanSlate(store, shard, ObjectRecords.sequenceOf(it), batch));
    return batch;
  }

  /** They leave the shard at its {@code cursor} in the feed. */
  Stream<ByteString> commands(long cursor) {
    return records.stream()
        .flatMap(it -> commands(it, cursor))
        .map(it -> it.build().toByteString());
  }

  private Stream<Command.Builder> commands(ObjectRecord record, long cursor) {
    long layer = ObjectRecords.sequenceOf(record);
    if (ObjectRecords.isTemplate(record)) {
      return own(DataCommand.newBuilder().setDropTemplate(layer));
    }
    if (record.hasArrival()) {
      // An empty parcel names the start as the next step.
      return own(DataCommand.newBuilder().setUnpack(Unpack.newBuilder().setLayer(layer)));
    }
    return Stream.of(
            Entry.newBuilder().setRepeat(true).setObjectRemoved(record.getDatabase()),
            Entry.newBuilder()
                .setObjectRestored(record.getDatabase())
                .setCameByMove(record.hasInherited()))
        .map(it -> it.setShard(shard).setPreviousInShard(cursor).setSequence(cursor))
        .map(it -> Command.newBuilder().setEntry(it));
  }

  private static Stream<Command.Builder> own(DataCommand.Builder command) {
    return Stream.of(Command.newBuilder().setOwn(command.build().toByteString()));
  }
}
