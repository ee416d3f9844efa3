package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.ArchivedLog;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.wire.backup.Section;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a log that is in bundles, or in segments that landed out of order. */
class BundledLogTest {
  private static final long WRITER = -7;

  private final MemoryBlobs store = new MemoryBlobs();
  private final Backup backup =
      new Backup(store, "fleet", Duration.ofHours(1)).writtenAt(() -> Archive.SHARING_LEVEL);
  private final Archive archive = backup.shard(1000);
  private final BundledLog log = new BundledLog(archive);
  private final Bundles bundles = log.bundles();
  private final List<Section> sections =
      List.of(section(0, 2, 20), section(2, 3, 30), section(3, 3, 40));

  BundledLogTest() {
    new ArchivedLog(backup.catalog())
        .snapshot(
            10, Entry.newBuilder().setPlacement(Placement.newBuilder().setShard(1000)).build());
    new ArchivedLog(archive).snapshot(10);
  }

  @Test
  void sectionsCountThoughTheirPointerIsLost() {
    bundle();
    assertRestoresAll();
    assertThat(faults()).isEmpty();

    store.names("/pointers/").forEach(store.objects::remove);
    assertRestoresAll();
    bundles.sweep(Long.MAX_VALUE, 0);
    assertThat(store.names("/bundles/")).isEmpty();
    assertRestoresAll();
  }

  @Test
  void theSweepKeepsABundleThatItCannotReadForLonger() {
    bundle();
    store.objects.put(store.names("/bundles/").getFirst(), new byte[0]);

    bundles.sweep(Long.MAX_VALUE, 0);
    assertThat(store.names("/bundles/")).hasSize(1);
    bundles.sweep(Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(store.names("/bundles/")).isEmpty();
  }

  /** Everything is settled and deleted between two requests of one reader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void aReaderMissesNothingThatIsSettledMeanwhile(int request) {
    bundle();
    int[] left = {request};
    store.beforeCall =
        () -> {
          synchronized (left) {
            if (left[0]-- == 0) {
              log.settle(sections);
              bundles.delete(WRITER, List.of(0L, 1L, 2L));
              store.names("/pointers/").forEach(store.objects::remove);
            }
          }
        };
    assertRestoresAll();
  }

  @Test
  void theSweepCopiesWhatCountsBeforeItDeletes() {
    bundle();
    bundles.put(WRITER + 1, 0, List.of(section(3, 9, 90)));
    bundles.sweep(Long.MAX_VALUE, 0);

    assertThat(store.names("/bundles/")).isEmpty();
    assertRestoresAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aDamagedBundleIsReportedAndNoOlderStatePassesForTheLast(int damaged) {
    bundle();
    store.objects.put(store.names("/bundles/").get(damaged), new byte[0]);

    assertThatThrownBy(archive::latest).hasMessageContaining("has a gap");
    assertThat(faults()).anyMatch(it -> it.contains("fails its checksum"));
  }

  /** It leaves a pointer to a writer with no bundle, as the loss of that writer's bundles does. */
  @Test
  void aLeaderMayDieBeforeItsFirstBundle() {
    log.settle(sections);
    log.pointTo(WRITER, new Point(Point.position(2, 4), 50));

    assertRestoresAll();
    assertThat(faults()).isEmpty();
  }

  @Test
  void aMissingBundleLeavesGap() {
    bundle();
    bundles.delete(WRITER, List.of(1L));
    assertThatThrownBy(archive::latest).hasMessageContaining("has a gap");
  }

  @Test
  void aSegmentThatOvertookAnotherShowsNoLossUntilThatWasStored() {
    archive.put(new Segment(at(2).position(), at(3), 1, at(0).position()), 0, entries(2, 3));
    assertThat(archive.latest().end().index()).isZero();

    archive.put(new Segment(at(3).position(), at(4), 1, at(2).position()), 0, entries(3, 4));
    assertThatThrownBy(archive::latest).hasMessageContaining("has a gap");
  }

  private void bundle() {
    log.pointTo(WRITER, at(0));
    for (int i = 0; i < sections.size(); i++) {
      bundles.put(WRITER, i, List.of(sections.get(i)));
    }
  }

  private void assertRestoresAll() {
    Chain chain = archive.latest();
    assertThat(chain.completeMillis()).isEqualTo(40);
    assertThat(archive.entries(chain).map(Archive.Logged::bytes)).isEqualTo(entries(0, 3));
  }

  private List<String> faults() {
    return Verifier.verify(backup).getLast().faults();
  }

  private Section section(long after, long last, long timeMillis) {
    Point end = new Point(at(last).position(), timeMillis);
    return log.section(at(after).position(), end, 0, entries(after, last));
  }

  private static Point at(long index) {
    return new Point(Point.position(1, index), 10);
  }

  private static List<ByteString> entries(long after, long last) {
    return LongStream.rangeClosed(after + 1, last)
        .mapToObj(index -> ByteString.copyFromUtf8("entry " + index))
        .toList();
  }
}
