package dev.flotilla.backup.restore;

import com.google.common.base.Joiner;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.Shards;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.raft.recovery.CopyFile;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.usage.ledger.LedgerCopy;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.CopyPart;
import dev.flotilla.wire.shard.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a SQLite file of each database in a copy of a shard that a node has set aside. For a ledger
 * shard it makes a table of each account's hours.
 */
public final class Salvage {
  public record Salvaged(long account, String name, Instant lastWrite, Path file) {}

  private final ScratchStore store;
  private final Path folder;
  private final Map<String, Salvaged> byId = new LinkedHashMap<>();
  private int shard;
  private @Nullable ShardReplay replay;
  private @Nullable LedgerCopy ledger;

  private Salvage(ScratchStore store, Path folder) {
    this.store = store;
    this.folder = folder;
  }

  /** The database that was written last comes first. */
  public static List<Salvaged> toFolder(Path copy, Path folder) throws IOException {
    try (ScratchStore store = ScratchStore.in(emptyFolder(folder))) {
      read(copy, _ -> {}); // No file is written from a damaged copy.
      Salvage salvage = new Salvage(store, folder);
      read(copy, salvage::load);
      if (Shards.isLedger(salvage.shard)) {
        salvage.ledger().hours().forEach(salvage::writeHours);
      } else {
        salvage.lastRecords().forEach(salvage::write);
      }
      return salvage.byId.values().stream()
          .sorted(Comparator.comparing(Salvaged::lastWrite).reversed())
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void read(Path copy, Consumer<CopyPart> sink) throws IOException {
    InputStream file = Files.newInputStream(copy);
    try (file) {
      CopyFile.read(file, sink);
    } catch (IOException e) {
      throw new IOException(copy + " is not a whole copy of a shard: " + e.getMessage(), e);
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
      if (Shards.isLedger(shard)) {
        ledger().apply(command);
      } else if (!command.isEmpty()) {
        // This may be the last copy of a database that the entry deletes, or moves away.
        Route ending = Changes.ending(ShardReplay.feedEntryOf(command));
        if (ending.getShard() == shard) {
          replay().state.records.find(ending).ifPresent(this::write);
        }
        replay().apply(part.getFirstIndex() + i, command);
      }
    }
  }

  private LedgerCopy ledger() {
    if (ledger == null) {
      ledger = new LedgerCopy(store, shard);
    }
    return ledger;
  }

  private ShardReplay replay() {
    if (replay == null) {
      replay = new ShardReplay(store, shard);
    }
    return replay;
  }

  private List<ObjectRecord> lastRecords() {
    Batch unstored = new Batch();
    replay().state.checkpoint(unstored);
    store.write(unstored);
    List<ObjectRecord> records = new ArrayList<>();
    replay().state.records.stored.forEach(records::add);
    return records;
  }

  private void writeHours(long account, NavigableMap<Instant, Usage> hours) {
    List<String> lines = new ArrayList<>();
    lines.add("hour,writes,rows_written,rows_read,requests,cpu_micros,egress_bytes");
    hours.forEach((hour, it) ->
        lines.add(
            Joiner.on(',')
                .join(
                    hour,
                    it.getWrites(),
                    it.getRowsWritten(),
                    it.getRowsRead(),
                    it.getRequests(),
                    it.getCpuMicros(),
                    it.getEgressBytes())));
    Path file = folder.resolve("usage." + account + ".csv");
    try {
      Files.write(file, lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byId.put(Long.toString(account), new Salvaged(account, "(usage)", hours.lastKey(), file));
  }

  private void write(ObjectRecord record) {
    if (!record.hasVolume() || ObjectRecords.isTemplate(record)) {
      return;
    }
    Database database = record.getDatabase();
    String id = database.getRoute().getId();
    Path file = folder.resolve(database.getName() + "." + id + ".db");
    Revision head = record.getVolume().getHead();
    try {
      RevisionFile.write(
          replay().state.volumes.reader(ObjectRecords.sequenceOf(record), record.getVolume()),
          head,
          file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Instant lastWrite = Instant.ofEpochMilli(head.getTimeMillis());
    byId.put(id, new Salvaged(database.getAccount(), database.getName(), lastWrite, file));
  }
}
