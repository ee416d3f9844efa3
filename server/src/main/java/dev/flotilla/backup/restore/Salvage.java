package dev.flotilla.backup.restore;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.raft.recovery.CopyFile;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.ScratchStore;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.CopyPart;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a SQLite file of each database in a copy of a shard that a node has set aside. */
public final class Salvage {
  public record Salvaged(long account, String name, Instant lastWrite, Path file) {}

  private final ScratchStore store;
  private int shard;
  private @Nullable ShardReplay replay;

  private Salvage(ScratchStore store) {
    this.store = store;
  }

  /** The database that was written last comes first. */
  public static List<Salvaged> toFolder(Path copy, Path folder) throws IOException {
    try (InputStream file = Files.newInputStream(copy);
        ScratchStore store = ScratchStore.in(emptyFolder(folder))) {
      Salvage salvage = new Salvage(store);
      try {
        CopyFile.read(file, salvage::load);
      } catch (IOException e) {
        throw new IOException(copy + " is not a whole copy of a shard: " + e.getMessage(), e);
      }
      List<Salvaged> salvaged = new ArrayList<>();
      for (ObjectRecord record : salvage.databases()) {
        salvaged.add(salvage.write(record, folder));
      }
      salvaged.sort(Comparator.comparing(Salvaged::lastWrite).reversed());
      return salvaged;
    }
  }

  /** Two nodes' copies have the same databases, and one's files must not replace the other's. */
  private static Path emptyFolder(Path folder) throws IOException {
    if (!MoreFiles.listFiles(PrivateFiles.createFolder(folder)).isEmpty()) {
      throw Code.CONFLICT.because(folder + " is not empty");
    }
    return folder;
  }

  private void load(CopyPart part) {
    if (part.getLevel() > Release.THIS.newestLevel()) {
      throw Code.CONFLICT.because(
          "the copy was set aside at level %s, and this is %s"
              .formatted(part.getLevel(), Release.THIS));
    }
    shard = part.getShard();
    store.write(Restoration.batchOf(part.getKeysList(), part.getValuesList()));
    for (int i = 0; i < part.getEntriesCount(); i++) {
      ByteString command = Restoration.commandOf(part.getEntries(i));
      if (!command.isEmpty()) {
        replay().apply(part.getFirstIndex() + i, command);
      }
    }
  }

  private ShardReplay replay() {
    if (replay == null) {
      replay = new ShardReplay(store, shard);
    }
    return replay;
  }

  private List<ObjectRecord> databases() {
    Batch unstored = new Batch();
    replay().state.checkpoint(unstored);
    store.write(unstored);
    List<ObjectRecord> records = new ArrayList<>();
    replay().state.records.stored.forEach(records::add);
    records.removeIf(record -> !record.hasVolume() || ObjectRecords.isTemplate(record));
    return records;
  }

  private Salvaged write(ObjectRecord record, Path folder) throws IOException {
    Database database = record.getDatabase();
    String id = database.getRoute().getId();
    Path file = folder.resolve(database.getName() + "." + id + ".db");
    Revision head = record.getVolume().getHead();
    RevisionFile.write(
        replay().state.volumes.reader(ObjectRecords.sequenceOf(record), record.getVolume()),
        head,
        file);
    return new Salvaged(
        database.getAccount(),
        database.getName(),
        Instant.ofEpochMilli(head.getTimeMillis()),
        file);
  }
}
