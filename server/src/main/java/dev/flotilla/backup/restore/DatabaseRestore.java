package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.catalog.Changes;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.History;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.ScratchStore;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Makes a SQLite file of one database as it was at a time, with no help from the fleet. It replays
 * the database's shard into a scratch store, and stops short of its first later commit, or of its
 * delete.
 */
public final class DatabaseRestore {
  /** What the file holds, and the group that pinned the database to a site, if any did. */
  public record Restored(String id, Instant lastCommit, long bytes, Optional<Group> pinnedGroup) {}

  private final Archive archive;
  private final CatalogHistory.Stay stay;
  private final Optional<Group> pinnedGroup;
  private final long atMillis;
  private final Path file;

  /** The replay has come to the database's delete, or to a move's freeze. */
  private boolean hasStayEnded;

  private DatabaseRestore(
      Archive archive,
      CatalogHistory.Stay stay,
      Optional<Group> pinnedGroup,
      long atMillis,
      Path file) {
    this.archive = archive;
    this.stay = stay;
    this.pinnedGroup = pinnedGroup;
    this.atMillis = atMillis;
    this.file = file;
  }

  /**
   * With no time, it is the database's last state. The scratch store is made beside the file, and
   * is as large as the shard.
   */
  public static Restored toFile(
      Backup backup, String slug, String name, Optional<Instant> at, Path file) throws IOException {
    long atMillis = at.map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
    CatalogHistory.Found found = new CatalogHistory(backup.catalog()).find(slug, name, atMillis);
    // Around a move, only the shards know which of them had the database at that very time.
    for (CatalogHistory.Stay stay : found.stays()) {
      List<Archive> places = backup.placesOf(stay.route().getShard()).asOf(atMillis);
      Archive archive =
          places.stream()
              .filter(it -> baseOf(it, it.snapshots(), stay, atMillis).isPresent())
              .findFirst()
              .orElse(places.getFirst());
      DatabaseRestore restore =
          new DatabaseRestore(archive, stay, found.pinnedGroup(), atMillis, file);
      Optional<Restored> restored = restore.write(archive.requireSnapshots(), Long.MAX_VALUE);
      if (found.doubt().isPresent() && (restored.isEmpty() || restore.hasStayEnded)) {
        throw found.doubt().get();
      }
      if (restored.isPresent()) {
        return restored.get();
      }
    }
    throw Code.NOT_FOUND.because(
        "the backup does not hold the data of " + name + at.map(time -> " at " + time).orElse(""));
  }

  /** The last snapshot from before both the time and the end of the stay. */
  private static Optional<Point> baseOf(
      Archive archive, List<Point> snapshots, CatalogHistory.Stay stay, long atMillis) {
    return snapshots.reversed().stream()
        .filter(it -> it.timeMillis() <= atMillis)
        .filter(it -> archive.manifest(it).getFeedCursor() < stay.endedBy())
        .findFirst();
  }

  /**
   * Empty only if the backup shows that this stay had not begun, so that an earlier one counts. The
   * shard had lost the database by {@code lostInEra}.
   */
  private Optional<Restored> write(List<Point> snapshots, long lostInEra) throws IOException {
    Point snapshot = baseOf(archive, snapshots, stay, atMillis).orElse(snapshots.getFirst());
    long layer = stay.route().getSequence();
    try (ScratchStore store = ScratchStore.in(file.toAbsolutePath().resolveSibling(""))) {
      ShardReplay shard = replay(snapshot, lostInEra, store);
      Optional<ObjectRecord> record = shard.state.records.find(stay.route());
      hasStayEnded |= record.filter(ObjectRecords::isFrozen).isPresent();
      Optional<History> history =
          record.map(it -> shard.state.volumes.history(layer, it.getVolume()));
      if (history.filter(it -> it.isInDoubt(atMillis, Long.MAX_VALUE)).isPresent()) {
        throw inDoubt();
      }
      Optional<Revision> revision = history.flatMap(it -> it.at(atMillis));
      if (revision.isPresent()) {
        DatabaseFile.write(
            shard.state.volumes.reader(layer, record.orElseThrow().getVolume()),
            revision.get(),
            file);
        return Optional.of(
            new Restored(
                stay.route().getId(),
                Instant.ofEpochMilli(revision.get().getTimeMillis()),
                Files.size(file),
                pinnedGroup));
      }
      if (snapshot.timeMillis() > atMillis
          || archive.manifest(snapshot).getFeedCursor() >= stay.endedBy()) {
        throw Code.NOT_FOUND.because(
            "the backup of " + archive.title() + " starts at " + snapshot.time());
      }
      if (record.isPresent()
          || layer > shard.state.summary().getLostThrough()
          || shard.state.records.get(layer).filter(ObjectRecord::hasArrival).isPresent()) {
        return Optional.empty();
      }
    }
    return Optional.of(writeFromBeforeLoss(snapshot, snapshots));
  }

  /** The shard was founded anew without the database, whose last state is in an earlier era. */
  private Restored writeFromBeforeLoss(Point afterLoss, List<Point> snapshots) throws IOException {
    Failure lost =
        Code.NOT_FOUND.because(
            "%s had lost the database by %s; ask for an earlier time"
                .formatted(archive.title(), afterLoss.time()));
    List<Point> before = snapshots.stream().filter(it -> it.era() < afterLoss.era()).toList();
    if (atMillis != Long.MAX_VALUE || before.isEmpty()) {
      throw lost;
    }
    return write(before, afterLoss.era()).orElseThrow(() -> lost);
  }

  /** It refuses if an earlier state would pass for the one that was asked for. */
  private ShardReplay replay(Point snapshot, long lostInEra, ScratchStore store) {
    Chain chain = archive.chainFrom(snapshot).until(atMillis);
    ShardReplay shard = ShardReplay.fromSnapshotOf(chain, store, stay.route().getShard());
    if (!archive.entries(chain).allMatch(entry -> tryApply(shard, entry))) {
      return shard;
    }
    Point beyond = chain.beyond();
    if (atMillis != Long.MAX_VALUE || (beyond != null && beyond.era() < lostInEra)) {
      chain.checkReaches(atMillis);
    }
    return shard;
  }

  /** False for the entry that would take the database past the wanted state. */
  private boolean tryApply(ShardReplay shard, Archive.Logged entry) {
    ByteString command = Restoration.commandOf(entry.bytes());
    if (command.isEmpty()) {
      return true;
    }
    if (CommitEntry.isOne(command)) {
      CommitEntry commit = new CommitEntry(command);
      if (commit.layer() == stay.route().getSequence() && commit.timeMillis() > atMillis) {
        if (commit.clockMillis() != 0 && commit.clockMillis() <= atMillis) {
          throw inDoubt();
        }
        return false;
      }
    } else if (Changes.ending(ShardReplay.feedEntryOf(command)).equals(stay.route())) {
      hasStayEnded = true;
      return false;
    }
    shard.apply(entry.index(), command);
    return true;
  }

  private Failure inDoubt() {
    return Code.BAD_REQUEST.because(
        "a clock jumped, so it is not known which writes came before "
            + Instant.ofEpochMilli(atMillis));
  }
}
