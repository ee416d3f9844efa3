package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.catalog.Changes;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.History;
import dev.flotilla.pages.PageReader;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Makes a SQLite file of one database as it was at a time, with no help from the fleet. It replays
 * the database's shard, but for other families' pages, into a scratch store, and stops short of its
 * first later commit, or of its delete.
 */
public final class DatabaseRestore {
  /**
   * What the file holds.
   *
   * @param isBlank the database had never been written
   * @param pinnedGroup the group that pinned it to a site, if any did
   */
  public record Restored(
      String id, Instant lastCommit, long bytes, boolean isBlank, Optional<Group> pinnedGroup) {}

  private final Backup backup;
  private final CatalogHistory.Stay stay;
  private final Optional<Group> pinnedGroup;
  private final long atMillis;

  /** The time that the shard's backup must reach, unless the stay ends before. */
  private final long dueMillis;

  private final Path file;

  /** The replay has come to the database's delete, or to a move's freeze. */
  private boolean hasStayEnded;

  /** The last replay was of a copy that an override or a restore had taken from before that end. */
  private boolean hasCopyMissedEnd;

  /** Of the last entry that the replay has read. */
  private long readIndex;

  /** The only one whose pages are loaded. Only a replay shows that a branch is of another. */
  private long family;

  private DatabaseRestore(
      Backup backup,
      CatalogHistory.Stay stay,
      Optional<Group> pinnedGroup,
      long atMillis,
      long dueMillis,
      Path file) {
    this.backup = backup;
    this.stay = stay;
    this.pinnedGroup = pinnedGroup;
    this.atMillis = atMillis;
    this.dueMillis = dueMillis;
    this.file = file;
    this.family = stay.route().getSequence();
  }

  /** {@code due} gives the time that a shard's backup must reach. */
  static Restored toFile(
      Backup backup, CatalogHistory.Found found, long atMillis, IntToLongFunction due, Path file)
      throws IOException {
    // Around a move, only the shards know which of them had the database at that very time.
    for (CatalogHistory.Stay stay : found.stays()) {
      long dueMillis = due.applyAsLong(stay.route().getShard());
      DatabaseRestore restore =
          new DatabaseRestore(backup, stay, found.pinnedGroup(), atMillis, dueMillis, file);
      PlacedSnapshot base =
          restore
              .baseBefore(Long.MAX_VALUE)
              .orElseThrow(() -> noBase(backup.shard(stay.route().getShard())));
      Optional<Restored> restored = restore.write(base, Long.MAX_VALUE);
      if (found.doubt().isPresent() && (restored.isEmpty() || restore.hasStayEnded)) {
        throw found.doubt().get();
      }
      if (restored.isPresent()) {
        return restored.get();
      }
    }
    throw Code.NOT_FOUND.because(
        "the backup does not hold the data of that database"
            + (atMillis == Long.MAX_VALUE ? "" : " at " + Instant.ofEpochMilli(atMillis)));
  }

  private static Failure noBase(Archive archive) {
    return startsAt(archive, archive.requireSnapshots().getFirst());
  }

  private static Failure startsAt(Archive archive, Point snapshot) {
    return Code.NOT_FOUND.because(
        "the backup of " + archive.title() + " starts at " + snapshot.time());
  }

  /** The last snapshot from before both the time and the end of the stay, or else the oldest. */
  private Optional<PlacedSnapshot> baseBefore(long era) {
    return snapshotsBefore(era)
        .filter(this::isEarlyEnough)
        .findFirst()
        .or(() -> snapshotsBefore(era).reduce((_, older) -> older));
  }

  private Stream<PlacedSnapshot> snapshotsBefore(long era) {
    return backup
        .placesOf(stay.route().getShard())
        .snapshotsAsOf(atMillis)
        .filter(it -> it.point().era() < era);
  }

  private boolean isEarlyEnough(PlacedSnapshot snapshot) {
    return snapshot.point().timeMillis() <= atMillis && snapshot.feedCursor() < stay.endedBy();
  }

  /**
   * Empty only if the backup shows that this stay had not begun, so that an earlier one counts. The
   * shard had lost the database by {@code lostInEra}.
   */
  private Optional<Restored> write(PlacedSnapshot snapshot, long lostInEra) throws IOException {
    long guessed = family;
    Optional<Restored> restored = writeFrom(snapshot, lostInEra);
    if (restored.isEmpty() && family != guessed) {
      return write(snapshot, lostInEra);
    }
    if (!hasCopyMissedEnd) {
      return restored;
    }
    hasCopyMissedEnd = false;
    return write(
        baseBefore(snapshot.point().era())
            .orElseThrow(() -> startsAt(snapshot.archive(), snapshot.point())),
        lostInEra);
  }

  private Optional<Restored> writeFrom(PlacedSnapshot snapshot, long lostInEra) throws IOException {
    long layer = stay.route().getSequence();
    try (ScratchStore store = ScratchStore.in(file.toAbsolutePath().resolveSibling(""))) {
      ShardReplay shard = replay(snapshot, lostInEra, store);
      if (hasCopyMissedEnd) {
        return Optional.empty();
      }
      Optional<ObjectRecord> record = shard.state.records.find(stay.route());
      hasStayEnded |= record.filter(ObjectRecords::isFrozen).isPresent();
      Optional<History> history =
          record.map(it -> shard.state.volumes.history(layer, it.getVolume()));
      if (history.filter(it -> it.isInDoubt(atMillis, Long.MAX_VALUE)).isPresent()) {
        throw inDoubt();
      }
      Optional<Revision> revision = history.flatMap(it -> it.at(atMillis));
      if (revision.isPresent()) {
        PageReader pages = shard.state.volumes.reader(layer, record.orElseThrow().getVolume());
        if (pages.family() != family) {
          family = pages.family();
          return Optional.empty();
        }
        if (atMillis != Long.MAX_VALUE && shard.state.summary().getFormat() >= ClockDoubts.LEVEL) {
          new DoubtSearch(shard.state, record.orElseThrow(), atMillis)
              .check(snapshot.chain(), readIndex);
        }
        RevisionFile.write(pages, revision.get(), file);
        return Optional.of(
            new Restored(
                stay.route().getId(),
                Instant.ofEpochMilli(revision.get().getTimeMillis()),
                Files.size(file),
                revision.get().getVersion() == 0 && revision.get().getPageCount() == 0,
                pinnedGroup));
      }
      if (!isEarlyEnough(snapshot)) {
        throw startsAt(snapshot.archive(), snapshot.point());
      }
      if (record.isPresent()
          || layer > Math.max(shard.cursor(), shard.state.summary().getLostThrough())
          || isArriving(shard)) {
        return Optional.empty();
      }
    }
    return Optional.of(writeFromBeforeLoss(snapshot));
  }

  private boolean isArriving(ShardReplay shard) {
    return shard
        .state
        .records
        .get(stay.route().getSequence())
        .filter(ObjectRecord::hasArrival)
        .isPresent();
  }

  /** The shard was founded anew without the database, whose last state is in an earlier era. */
  private Restored writeFromBeforeLoss(PlacedSnapshot afterLoss) throws IOException {
    Failure lost =
        Code.NOT_FOUND.because(
            "%s had lost the database by %s; ask for an earlier time"
                .formatted(afterLoss.archive().title(), afterLoss.point().time()));
    if (atMillis != Long.MAX_VALUE) {
      throw lost;
    }
    long era = afterLoss.point().era();
    return write(baseBefore(era).orElseThrow(() -> lost), era).orElseThrow(() -> lost);
  }

  /** It refuses if an earlier state would pass for the one that was asked for. */
  private ShardReplay replay(PlacedSnapshot snapshot, long lostInEra, ScratchStore store) {
    Chain chain = snapshot.chain().until(atMillis);
    readIndex = chain.snapshot().index();
    ShardReplay shard = ShardReplay.forFamily(chain, store, stay.route().getShard(), family);
    if (!chain.archive().entries(chain).allMatch(entry -> tryApply(shard, entry))) {
      return shard;
    }
    Point beyond = chain.beyond();
    if (atMillis != Long.MAX_VALUE || (beyond != null && beyond.era() < lostInEra)) {
      chain.checkReaches(atMillis);
    } else if (lostInEra == Long.MAX_VALUE && chain.completeMillis() < dueMillis) {
      throw Code.CONFLICT.because(
          "the backup of %s is behind, and may lack the last writes; --at %s takes what it has"
              .formatted(chain.archive().title(), chain.completeAsOf()));
    }
    return shard;
  }

  /** False for the entry that would take the database past the wanted state. */
  private boolean tryApply(ShardReplay shard, Archive.Logged entry) {
    readIndex = entry.index();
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
      Entry end = ShardReplay.feedEntryOf(command);
      if (end.hasObjectRemoved() && isArriving(shard)) {
        // An override has lost the handover, so the arrival does not show that none took place.
        shard.apply(entry.index(), command);
      } else if (end.hasObjectRemoved() && end.getSequence() == end.getPreviousInShard()) {
        // This is how a CatchUp removes what its copy was too old to know the end of.
        hasCopyMissedEnd = true;
      }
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
