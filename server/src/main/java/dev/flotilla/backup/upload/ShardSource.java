package dev.flotilla.backup.upload;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.driver.LeaderLog;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.shard.Shard;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Stretch;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A shard that this node leads. */
record ShardSource(
    NodeContext context,
    LeaderLog log,
    AgreedClock clock,
    RemoteCatalog remoteCatalog,
    CatalogWatch watch)
    implements BackedUpLog.Agreed {
  /** Entries that have left memory are read from the disk, on the loop. */
  private static final int READ_BYTES = 256 << 10;

  @Override
  public Archive archiveIn(Backup backup) {
    return backup.placesOf(log.shard()).forLeaderIn(context.self().region());
  }

  @Override
  public BooleanSupplier notePlace(Backup backup, Point point) {
    return backup.placesOf(log.shard()).note(context.self().region(), point);
  }

  @Override
  public void expireOtherPlaces(Backup backup) {
    backup.placesOf(log.shard()).expire(nowMillis());
  }

  @Override
  public boolean isCurrent() {
    return log.isCurrent();
  }

  @Override
  public BooleanSupplier confirmation() {
    return log.confirmation();
  }

  @Override
  public Position last() {
    return log.applied();
  }

  @Override
  public long wholeSinceEra() {
    return log.wholeSinceEra();
  }

  @Override
  public boolean continues(Position position) {
    return log.continues(position);
  }

  @Override
  public OptionalLong termIdAt(Position position) {
    return log.termIdAt(position);
  }

  @Override
  public Optional<TermHistory> catalog() {
    return Optional.of(remoteCatalog);
  }

  @Override
  public long vouchedEpoch() {
    return watch.ownEpoch();
  }

  @Override
  public Stretch read(Position after) {
    List<ByteString> entries = log.read(after.getIndex(), READ_BYTES);
    return new Stretch(entries, log.positionAt(after.getIndex() + entries.size()));
  }

  @Override
  public List<Entry> feedEntriesIn(List<ByteString> entries) {
    return entries.stream()
        .map(Restoration::commandOf)
        .filter(command -> !command.isEmpty())
        .map(ShardReplay::feedEntryOf)
        .filter(entry -> entry.getSequence() != 0)
        .toList();
  }

  @Override
  public void release(Position through) {
    log.release(through.getIndex());
  }

  @Override
  public Copy copy() {
    LeaderLog.State state = log.state();
    long cursor = Shard.storedCursor(context.store(), log.shard());
    return new Copy() {
      private boolean hasMore = true;

      @Override
      public boolean hasKeys() {
        return true;
      }

      @Override
      public Manifest manifest() {
        return Manifest.newBuilder().setFeedCursor(cursor).build();
      }

      @Override
      public CompletableFuture<Optional<Part>> next(int maxBytes) {
        if (!hasMore) {
          return completedFuture(Optional.empty());
        }
        Part.Builder part = Part.newBuilder();
        return state
            .read(
                maxBytes,
                (key, value) -> part.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value)))
            .thenApply(more -> {
              hasMore = more;
              return Optional.of(part.build());
            });
      }

      @Override
      public void close() {
        state.close();
      }
    };
  }
}
