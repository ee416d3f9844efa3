package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.CatalogSnapshot;
import dev.flotilla.control.Control;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Stretch;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** The catalog's published entries, on the active sequencer. An epoch stands for a term. */
record CatalogSource(Control control, Epoch epoch, AgreedClock clock)
    implements BackedUpLog.Agreed {
  private static final int READ_ENTRIES = 500;

  @Override
  public Archive archiveIn(Backup backup) {
    return backup.catalog();
  }

  @Override
  public boolean isCurrent() {
    return !epoch.isOver();
  }

  @Override
  public BooleanSupplier confirmation() {
    CompletableFuture<Void> confirmed = control.confirmLeadership();
    return () -> confirmed.state() == Future.State.SUCCESS;
  }

  @Override
  public Position last() {
    return Point.position(epoch.log.published().getEpoch(), epoch.log.published().getSequence());
  }

  @Override
  public boolean continues(Position position) {
    var found = epoch.log.position(position.getIndex());
    return CatalogPositions.isPast(epoch.log.horizon(), position.getIndex())
        && found != null
        && found.getEpoch() == position.getTerm();
  }

  @Override
  public OptionalLong termIdAt(Position position) {
    return epoch.log.epochIdAt(inFeed(position));
  }

  static dev.flotilla.wire.feed.Position inFeed(Position position) {
    return dev.flotilla.wire.feed.Position.newBuilder()
        .setEpoch(position.getTerm())
        .setSequence(position.getIndex())
        .build();
  }

  @Override
  public Stretch read(Position after) {
    List<Entry> entries = epoch.log.entries(after.getIndex(), last().getIndex(), READ_ENTRIES);
    return new Stretch(
        entries.stream().map(Entry::toByteString).toList(),
        Point.position(entries.getLast().getEpoch(), entries.getLast().getSequence()));
  }

  @Override
  public void release(Position through) {
    epoch.onBackedUp(through.getIndex());
  }

  @Override
  public Copy copy() {
    Manifest manifest = Manifest.newBuilder().setHorizon(epoch.log.horizon()).build();
    CatalogSnapshot snapshot = epoch.log.snapshot();
    return new Copy() {
      @Override
      public Manifest manifest() {
        return manifest;
      }

      @Override
      public CompletableFuture<Optional<Part>> next(int maxBytes) {
        return epoch.context.offload(() ->
            Optional.of(Part.newBuilder().addAllValues(snapshot.next(maxBytes)).build())
                .filter(part -> part.getValuesCount() > 0));
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }
}
