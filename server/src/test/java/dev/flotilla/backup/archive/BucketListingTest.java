package dev.flotilla.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three shards, each with a snapshot of four parts amid ten segments. */
class BucketListingTest {
  private static final List<Integer> SHARDS = List.of(1000, 1001, 1002);
  private static final Point SNAPSHOT = at(5);
  private static final Manifest MANIFEST = Manifest.newBuilder().setParts(4).build();

  private final MemoryBlobs store = new MemoryBlobs();
  private final Backup backup = new Backup(store, "fleet", Duration.ofDays(1));
  private int pauses;

  BucketListingTest() {
    for (int shard : SHARDS) {
      Archive archive = backup.shard(shard);
      IntStream.range(0, 10)
          .forEach(it -> archive.put(new Segment(at(it).position(), at(it + 1), 0), 0, List.of()));
      SnapshotParts.indexOf(SNAPSHOT, MANIFEST)
          .forEach(it ->
              new SnapshotParts(archive).prepare(it.getName(), Part.getDefaultInstance()).run());
      archive.put(SNAPSHOT, MANIFEST);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1_000})
  void eachNeededObjectIsMissedInItsOwnShardAndNoOtherIs(int pageObjects) {
    store.pageObjects = pageObjects;
    assertThat(doubted()).isEmpty();
    for (String path : store.names("/shard-1001/")) {
      byte[] object = store.objects.remove(path);
      boolean isNeeded =
          !path.contains("/log/") || Point.parse(path.split("/log/", -1)[1]).index() > 5;
      assertThat(doubted()).as(path).isEqualTo(isNeeded ? List.of(1001) : List.of());
      store.objects.put(path, object);
    }
  }

  @Test
  void smallShardsShareOneRequest() {
    assertThat(doubted()).isEmpty();
    assertThat(pauses).isZero();
  }

  @Test
  void theLogBeforeASnapshotIsNotListed() {
    store.pageObjects = 1;
    assertThat(doubted()).isEmpty();
    assertThat(pauses).isLessThan(SHARDS.size() * 13);
  }

  private List<Integer> doubted() {
    BucketListing listing = new BucketListing(store, "fleet", () -> pauses++);
    var parts = BucketListing.fingerprints(SnapshotParts.indexOf(SNAPSHOT, MANIFEST));
    return SHARDS.stream()
        .filter(shard -> {
          Archive archive = backup.shard(shard);
          return !(listing.hasLog(archive, SNAPSHOT, at(10).position())
              && listing.hasParts(archive, parts)
              && listing.hasManifest(archive, SNAPSHOT));
        })
        .toList();
  }

  private static Point at(long index) {
    return new Point(Point.position(1, index), index);
  }
}
