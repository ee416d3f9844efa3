package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.shard.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The catalog's backup ends with its entry 1. */
class CatalogEndTest {
  private final Backup backup = new Backup(new MemoryBlobs(), "fleet", Duration.ofHours(1));
  private final ArchivedLog catalog = new ArchivedLog(backup.catalog());
  private final ArchivedLog shard = new ArchivedLog(backup.shard(1000));

  CatalogEndTest() {
    catalog.index = 1;
    Placement.Builder placed = Placement.newBuilder().setShard(1000);
    catalog.snapshot(0, Entry.newBuilder().setSequence(1).setPlacement(placed).build());
    shard.snapshot(0);
    apply(1, 1_000);
  }

  @Test
  void aLaterEntryInTheLogOfAShardShowsTheLoss() {
    apply(2, 5_000);
    shard.mark(40_000);
    assertIsRefused();
  }

  @Test
  void aNewSnapshotOfTheShardDoesNotHideIt() {
    apply(2, 5_000);
    snapshot(2, 39_000);
    shard.mark(40_000);
    assertIsRefused();
  }

  @Test
  void aSnapshotAloneShowsItToo() {
    shard.index++;
    snapshot(2, 5_000);
    shard.mark(40_000);
    assertIsRefused();
  }

  /** As in a central outage, or while the main place is away. */
  @Test
  void aCatalogWhoseUploadsStalledIsSound() {
    catalog.mark(2_000);
    apply(2, 5_000);
    shard.mark(400_000);
    assertIsSound();
  }

  @Test
  void aCatalogThatHasLostOnlyItsMarkIsSound() {
    shard.mark(400_000);
    assertIsSound();
  }

  @Test
  void aCatalogWithinThePromisedLagIsSound() {
    apply(2, 35_000);
    shard.mark(40_000);
    assertIsSound();
  }

  @Test
  void aBackupOfTheFirstReleaseIsSound() {
    apply(2, 5_000);
    apply(3, 40_000);
    assertIsSound();
  }

  private void apply(long sequence, long millis) {
    Entry.Builder entry = Entry.newBuilder().setSequence(sequence);
    Command command = Command.newBuilder().setEntry(entry).build();
    LogEntry logged = LogEntry.newBuilder().setTerm(1).setCommand(command.toByteString()).build();
    shard.add(millis, logged.toByteString());
  }

  private void snapshot(long cursor, long millis) {
    shard.snapshot(millis, Part.getDefaultInstance(), Manifest.newBuilder().setFeedCursor(cursor));
  }

  private void assertIsRefused() {
    assertThatThrownBy(new CatalogEnd(backup)::check).hasMessageContaining("has lost its end");
    assertThat(faults()).singleElement().asString().contains("has lost its end");
  }

  private void assertIsSound() {
    assertThatCode(new CatalogEnd(backup)::check).doesNotThrowAnyException();
    assertThat(faults()).isEmpty();
  }

  private List<String> faults() {
    return Verifier.verify(backup).getFirst().faults();
  }
}
