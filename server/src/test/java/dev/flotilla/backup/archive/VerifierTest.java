package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class VerifierTest {
  private static final Duration RETENTION = Duration.ofSeconds(60);

  @Test
  void whatExpiresMeanwhileIsNoFault() {
    for (int step = 1; ; step++) {
      MemoryBlobs store = new MemoryBlobs();
      Backup backup = threeSnapshots(store);
      AtomicInteger left = new AtomicInteger(step);
      store.beforeCall =
          () -> {
            if (left.decrementAndGet() == 0) {
              new ArchiveExpiry(backup.catalog()).expire(store.nowMillis, RETENTION);
            }
          };

      Verifier.Report report = Verifier.verify(backup).getFirst();

      assertThat(report.faults()).as("before call %s", step).isEmpty();
      assertThat(report.gaps()).as("before call %s", step).isEmpty();
      if (left.get() > 0) {
        return;
      }
      assertThat(backup.catalog().snapshots()).hasSize(2);
    }
  }

  @Test
  void whatIsMissingBesideItStillIs() {
    MemoryBlobs store = new MemoryBlobs();
    Backup backup = threeSnapshots(store);
    store.objects.remove(store.names("/parts/").get(1));
    store.objects.remove(store.names("/snapshots/").getFirst());

    assertThat(Verifier.verify(backup).getFirst().faults()).hasSize(1);
  }

  @Test
  void aLogThatEndsLongBeforeTheCatalogsIsAFault() {
    Backup backup = new Backup(new MemoryBlobs(), "fleet", RETENTION);
    ArchivedLog catalog = new ArchivedLog(backup.catalog());
    Entry.Builder placed = Entry.newBuilder().setSequence(1).setEpoch(1);
    catalog.snapshot(0, placed.setPlacement(Placement.newBuilder().setShard(1000)).build());
    ArchivedLog shard = new ArchivedLog(backup.shard(1000));
    shard.snapshot(0);
    shard.mark(50_000);

    catalog.mark(60_000);
    assertThat(Verifier.verify(backup).getLast().faults()).isEmpty();
    catalog.mark(90_000);
    assertThat(Verifier.verify(backup).getLast().faults())
        .containsExactly("the backup of shard 1000 reaches only to 1970-01-01T00:00:50Z");
  }

  @Test
  void anEarlierPlaceIsCheckedAndTheGapAfterItIsNamed() {
    MemoryBlobs main = new MemoryBlobs();
    Backup backup = new Backup(main, Map.of("europe", new MemoryBlobs()), "fleet", RETENTION);
    Entry.Builder placed = Entry.newBuilder().setPlacement(Placement.newBuilder().setShard(1000));
    new ArchivedLog(backup.catalog()).snapshot(0, placed.build());
    new ArchivedLog(backup.shard(1000)).snapshot(1_000);
    ArchivedLog later = new ArchivedLog(backup.placesOf(1000).forLeaderIn("europe"));
    later.term = 2;
    later.snapshot(9_000);
    backup.placesOf(1000).note("europe", later.archive.snapshots().getLast());
    main.objects.remove(main.names("1000/parts/").getFirst());

    Verifier.Report report = Verifier.verify(backup).getLast();

    assertThat(report.gaps()).containsExactly("from 1970-01-01T00:00:01Z to 1970-01-01T00:00:09Z");
    assertThat(report.faults()).hasSize(1);
  }

  private static Backup threeSnapshots(MemoryBlobs store) {
    Backup backup = new Backup(store, "fleet", RETENTION);
    ArchivedLog catalog = new ArchivedLog(backup.catalog());
    for (long millis = 0; millis <= 80_000; millis += 40_000) {
      store.nowMillis = millis;
      catalog.snapshot(millis);
      store.nowMillis += 30_000;
      Entry entry = Entry.newBuilder().setSequence(catalog.index + 1).setEpoch(1).build();
      catalog.add(store.nowMillis, entry.toByteString());
    }
    return backup;
  }
}
