package dev.flotilla.backup.restore;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory.Stay;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.backup.restore.LateDeletes.Deleted;
import dev.flotilla.catalog.Changes;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.PageReader;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Makes a SQLite file of each of many deleted databases, as the backup last has it. One replay of a
 * shard serves all that were on it. A database of which the backup has no write gets no file.
 */
public final class LastStates {
  /** Hears what becomes of the databases. */
  public interface Listener {
    /** The file is the listener's to delete. */
    void onFile(Deleted database, Path file, Instant lastWrite);

    void onUnreadable(Deleted database, Failure cause);
  }

  /** A database is looked for in one of its stays. */
  private record Search(Deleted database, int stayNumber) {
    Stay stay() {
      return database.stays().get(stayNumber);
    }
  }

  private final Backup backup;
  private final Present present;
  private final Path folder;
  private final boolean takesLess;
  private final Listener listener;
  private final List<Search> due = new ArrayList<>();

  /** Of the snapshot that is being replayed. */
  private PageHoles holes = new PageHoles(0);

  /**
   * @param folder it needs room for the largest shard, and for the files
   * @param takesLess the state before a gap in a shard's backup will do
   */
  public LastStates(
      Backup backup, Present present, Path folder, boolean takesLess, Listener listener) {
    this.takesLess = takesLess;
    this.backup = backup;
    this.present = present;
    this.folder = folder;
    this.listener = listener;
  }

  public void write(List<Deleted> databases) {
    databases.forEach(it -> due.add(new Search(it, 0)));
    while (!due.isEmpty()) {
      Map<Integer, List<Search>> byShard =
          new TreeMap<>(due.stream().collect(groupingBy(it -> it.stay().route().getShard())));
      due.clear();
      byShard.forEach(this::search);
    }
  }

  private void search(int shard, List<Search> searches) {
    Map<Route, Search> open = new LinkedHashMap<>();
    searches.forEach(it -> open.put(it.stay().route(), it));
    try {
      if (present.await(shard) != 0) {
        throw Code.UNAVAILABLE.because("the backup of shard " + shard + " is behind");
      }
      var _ = backup.placesOf(shard).snapshots().anyMatch(it -> settlesAll(shard, it, open));
      open.values().forEach(this::lookEarlier);
    } catch (Failure failure) {
      open.values().forEach(it -> listener.onUnreadable(it.database(), failure));
    }
  }

  /** A snapshot from after the end of a stay shows nothing of it. */
  private boolean settlesAll(int shard, PlacedSnapshot snapshot, Map<Route, Search> open) {
    long cursor = snapshot.feedCursor();
    Map<Route, Search> shown = new LinkedHashMap<>(open);
    shown.values().removeIf(it -> it.stay().endedBy() <= cursor);
    if (shown.isEmpty()) {
      return false;
    }
    try (ScratchStore store = ScratchStore.in(folder)) {
      Chain chain = snapshot.chain();
      holes = new PageHoles(shard);
      ShardReplay replay = ShardReplay.fromSnapshotOf(chain, store, shard, this::onDamagedPart);
      List<Chain> ends = new ArrayList<>(List.of(chain));
      chain
          .archive()
          .entries(chain, (segment, cause) -> ends.add(chain.endingBefore(segment, cause)))
          .takeWhile(_ -> !shown.isEmpty())
          .forEachOrdered(entry -> apply(entry, replay, shown, open));
      if (!shown.isEmpty()) {
        checkEndsItsEra(ends.getLast());
      }
      shown.values().forEach(search -> settle(search, replay, open));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return open.isEmpty();
  }

  private void onDamagedPart(IndexedPart part, Failure cause) {
    if (!holes.tryAdd(part, cause)) {
      throw cause;
    }
  }

  /** What follows a restore is no part of the history that it has ended. */
  private void checkEndsItsEra(Chain chain) {
    Point beyond = chain.beyond();
    if (!takesLess && beyond != null && beyond.era() == chain.end().era()) {
      chain.checkIsLatest();
    }
  }

  private void apply(
      Archive.Logged logged,
      ShardReplay replay,
      Map<Route, Search> shown,
      Map<Route, Search> open) {
    ByteString command = Restoration.commandOf(logged.bytes());
    if (command.isEmpty()) {
      return;
    }
    Entry entry = ShardReplay.feedEntryOf(command);
    Search ended = shown.remove(Changes.ending(entry));
    // A repair removes what a copy was too old to know the end of. An earlier era has more.
    if (ended != null && !entry.hasObjectRemoved()) {
      settle(ended, replay, open);
    }
    replay.apply(logged.index(), command);
  }

  /**
   * A shard that had lost the database leaves it open, since an earlier era may have it. So does
   * one that has come past the database's arrival, and so has deleted it since.
   */
  private void settle(Search search, ShardReplay replay, Map<Route, Search> open) {
    Route route = search.stay().route();
    Optional<Volume> volume = replay.state.records.find(route).map(it -> it.getVolume());
    if (volume.isPresent()) {
      write(search.database(), route, volume.get(), replay);
      open.remove(route);
    } else if (replay
        .state
        .records
        .get(route.getSequence())
        .map(it -> !it.getLost())
        .orElse(replay.cursor() < route.getSequence())) {
      lookEarlier(search);
      open.remove(route);
    }
  }

  private void write(Deleted database, Route route, Volume volume, ShardReplay replay) {
    Revision head = volume.getHead();
    if (head.getPageCount() == 0) {
      return;
    }
    PageReader pages = replay.state.volumes.reader(route.getSequence(), volume);
    Optional<Failure> hole = holes.in(pages.family());
    if (hole.isPresent()) {
      listener.onUnreadable(database, hole.get());
      return;
    }
    try {
      Path file = Files.createTempFile(folder, "deleted", ".db");
      RevisionFile.write(pages, head, file);
      listener.onFile(database, file, Instant.ofEpochMilli(head.getTimeMillis()));
    } catch (DamagedPageException e) {
      listener.onUnreadable(database, Code.CONFLICT.because(String.valueOf(e.getMessage())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The shard's backup ends before the database came, by its create or by a move. */
  private void lookEarlier(Search search) {
    if (search.stayNumber() + 1 < search.database().stays().size()) {
      due.add(new Search(search.database(), search.stayNumber() + 1));
    }
  }
}
