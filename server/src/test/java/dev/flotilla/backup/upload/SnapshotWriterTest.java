package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.CallingThread;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveExpiry;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.pages.Volumes;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Key;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Snapshots of 300 databases of 200 KB, which share their parts. */
class SnapshotWriterTest {
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final int DATABASES = 300;
  private static final int PAGES = 50;

  private final MemoryBlobs store = new MemoryBlobs();
  private final Random random = new Random(1);
  private final NavigableMap<ByteString, ByteString> state =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private int level = Archive.SHARING_LEVEL;
  private final Backup backup = new Backup(store, "fleet", RETENTION).writtenAt(() -> level);
  private final Archive archive = backup.shard(1000);
  private long index;
  private Set<String> damaged = Set.of();

  SnapshotWriterTest() {
    for (int database = 1; database <= DATABASES; database++) {
      for (int page = 1; page <= PAGES; page++) {
        write(database, page);
      }
    }
  }

  @Test
  void theNextUploadsUnderOneTwentiethAfterOneHundredthOfTheDatabasesChange() {
    Point first = snapshot();
    long firstBytes = storedBytes();
    var before = new TreeMap<>(state);
    Stream.of(7, 150, 299).forEach(database -> write(database, 3));
    Point second = snapshot();

    assertThat(firstBytes).isLessThan(archive.manifest(first).getBytes() * 6 / 10);
    assertThat(storedBytes() - firstBytes).isLessThan(firstBytes / 20);
    assertThat(read(archive.parts(first))).isEqualTo(before);
    assertThat(read(archive.parts(second))).isEqualTo(state);
  }

  @Test
  void oneDatabaseIsInFewParts() {
    Point snapshot = snapshot();
    var found =
        read(
            archive.parts(
                snapshot,
                it ->
                    !Volumes.areOthersPages(
                        it.getFirstKey().toByteArray(), it.getLastKey().toByteArray(), 42)));

    assertThat(found).containsAllEntriesOf(state.subMap(key(42, 0), key(43, 0)));
    assertThat(found).hasSizeLessThan(state.size() / 20);
  }

  @Test
  void nothingOfDeletedDatabaseOutlastsTheLastSnapshotThatHasIt() {
    snapshot();
    state.subMap(key(42, 0), key(43, 0)).clear();
    Point second = snapshot();
    expire();

    assertThat(archive.snapshots()).containsExactly(second);
    assertThat(store.names("/parts/")).hasSize(archive.manifest(second).getParts());
    assertThat(read(archive.parts(second))).isEqualTo(state);
  }

  @Test
  void aSnapshotThatIsUnderWayKeepsThePartsOfItsExpiredBase() {
    snapshot();
    ByteString page = state.get(key(42, 1));
    Point deposeds = nextPoint();
    Point slow = nextPoint();
    write(
        slow,
        () -> {
          state.remove(key(42, 1));
          write(deposeds, () -> {});
          state.put(key(42, 1), page);
          assertThatThrownBy(this::expire).hasMessageContaining("under way");
        });
    assertThat(read(archive.parts(slow))).isEqualTo(state);

    expire();
    assertThat(archive.snapshots()).containsExactly(slow);
    assertThat(store.names("/parts/")).hasSize(archive.manifest(slow).getParts());
  }

  @Test
  void aPartThatIsMissingIsUploadedAgain() {
    Point first = snapshot();
    store.objects.remove(store.names("/parts/").get(5));
    assertThat(archive.isWhole(first)).isFalse();

    assertThat(read(archive.parts(snapshot()))).isEqualTo(state);
    assertThat(read(archive.parts(first))).isEqualTo(state);
  }

  @Test
  void aDamagedPartIsMendedForEverySnapshotThatSharesIt() {
    Point first = snapshot();
    List<String> parts = store.names("/parts/");
    store.objects.get(parts.get(5))[9] ^= 1;
    assertThatThrownBy(() -> read(archive.parts(first))).hasMessageContaining("its checksum");
    damaged = Set.of(archive.manifest(first).getIndex(5).getName());

    assertThat(read(archive.parts(snapshot()))).isEqualTo(state);
    assertThat(read(archive.parts(first))).isEqualTo(state);
    assertThat(store.names("/parts/")).isEqualTo(parts);
  }

  @Test
  void aDamagedManifestIsNoBaseAndHasNoPartDeleted() {
    snapshot();
    snapshot();
    List<String> parts = store.names("/parts/");
    store.objects.put(store.names("/snapshots/").getLast(), new byte[0]);

    assertThatThrownBy(this::expire).hasMessageContaining("fails its checksum");
    assertThat(store.names("/parts/")).isEqualTo(parts);
    assertThat(read(archive.parts(snapshot()))).isEqualTo(state);
  }

  @Test
  void theLevelBeforeHasNeitherIndexNorCompression() {
    level = Archive.SHARING_LEVEL - 1;
    Point old = snapshot();
    assertThat(archive.manifest(old).getIndexList()).isEmpty();
    assertThat(storedBytes()).isGreaterThan(archive.manifest(old).getBytes());

    level++;
    Point next = snapshot();
    assertThat(read(archive.parts(old, _ -> false))).isEqualTo(state);
    expire();
    assertThat(read(archive.parts(next))).isEqualTo(state);
  }

  /** Half of a page compresses. */
  private void write(int database, int page) {
    byte[] half = new byte[2_000];
    random.nextBytes(half);
    state.put(key(database, page), ByteString.copyFrom(half).concat(ByteString.copyFrom(half)));
  }

  private static ByteString key(long database, int page) {
    return ByteString.copyFrom(new Key().int32(1000).tag('p').int64(database).int32(page).bytes());
  }

  private Point nextPoint() {
    return new Point(Point.position(1, ++index), store.nowMillis);
  }

  private Point snapshot() {
    Point point = nextPoint();
    write(point, () -> {});
    return point;
  }

  /** {@code meanwhile} runs once the writer has chosen its base. */
  private void write(Point point, Runnable meanwhile) {
    Part whole = Part.newBuilder().addAllKeys(state.keySet()).addAllValues(state.values()).build();
    Iterator<Part> parts = List.of(whole).iterator();
    BackedUpLog.Copy copy =
        new BackedUpLog.Copy() {
          @Override
          public Manifest manifest() {
            return Manifest.getDefaultInstance();
          }

          @Override
          public boolean hasKeys() {
            return true;
          }

          @Override
          public CompletableFuture<Optional<Part>> next(int maxBytes) {
            if (!parts.hasNext()) {
              return completedFuture(Optional.empty());
            }
            meanwhile.run();
            return completedFuture(Optional.of(parts.next()));
          }

          @Override
          public void close() {}
        };
    var services =
        new UploadServices(
            backup,
            new LoopCalls(new AtOnce(), new CallingThread()),
            UploadSizes.DEFAULT,
            Runnable::run,
            Runnable::run,
            Runnable::run,
            Runnable::run,
            new Semaphore(2),
            () -> 1);
    new SnapshotWriter(services, archive, point, 0, copy).write(damaged);
  }

  private void expire() {
    store.nowMillis += RETENTION.toMillis();
    archive.mark(new Point(Point.position(1, index), store.nowMillis));
    new ArchiveExpiry(archive).expire(store.nowMillis, RETENTION);
  }

  private long storedBytes() {
    return store.objects.values().stream().mapToLong(it -> it.length).sum();
  }

  private NavigableMap<ByteString, ByteString> read(Stream<Part> parts) {
    NavigableMap<ByteString, ByteString> found = new TreeMap<>(state.comparator());
    parts.forEachOrdered(part -> {
      for (int i = 0; i < part.getKeysCount(); i++) {
        found.put(part.getKeys(i), part.getValues(i));
      }
    });
    return found;
  }

  private static final class AtOnce implements Loop {
    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
