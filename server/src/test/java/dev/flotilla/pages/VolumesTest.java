package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.pages.GarbageFinder.Position;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.View;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the page store against whole copies of every revision of every database. */
class VolumesTest {
  private static final int SHARD = 1000;

  private final MemoryStore store = new MemoryStore();
  private final Volumes volumes = new Volumes(store, SHARD);
  private final TreeMap<Long, Model> live = new TreeMap<>();
  private Random random = new Random(0);
  private Position position = Position.start(SHARD);

  /** The log's index, the clock and the source of layer numbers, all in one. */
  private long now;

  private static final class Model {
    final long layer;
    final TreeMap<Long, List<byte[]>> filesByTime = new TreeMap<>();
    final Map<Checkpoint, List<byte[]>> checkpoints = new LinkedHashMap<>();
    Volume volume;

    Model(long layer, Volume volume, List<byte[]> file) {
      this.layer = layer;
      this.volume = volume;
      filesByTime.put(layer, file);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyKeptRevisionReadsBackAndDeletingEverythingLeavesNothing(long seed) {
    random = new Random(seed);
    for (int step = 0; step < 1500; step++) {
      Model model = live.isEmpty() ? create() : pick(List.copyOf(live.values()));
      switch (random.nextInt(40)) {
        case 0 -> create();
        case 1, 2 -> branch(model, pick(List.copyOf(model.filesByTime.keySet())));
        case 3, 4, 5 -> delete(model);
        case 6, 7 -> expire(model, pick(List.copyOf(model.filesByTime.keySet())));
        case 8, 9 -> collect();
        case 10 -> commit(model, random.nextInt(1, 9), /* abandon= */ true);
        case 11, 12 -> commit(model, random.nextInt(1, 9), /* abandon= */ false);
        case 13 -> live.values().forEach(this::verify);
        default -> commit(model, Math.max(1, model.volume.getHead().getPageCount()), false);
      }
    }
    collect();
    live.values().forEach(this::verify);

    List.copyOf(live.values()).forEach(this::delete);
    collect();
    assertThat(keyCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyCheckpointReadsBackThroughExpiryBranchesAndCopies(long seed) {
    random = new Random(seed);
    for (int step = 0; step < 1500; step++) {
      Model model = live.isEmpty() ? create() : pick(List.copyOf(live.values()));
      List<Checkpoint> named = List.copyOf(model.checkpoints.keySet());
      switch (random.nextInt(named.isEmpty() ? 37 : 40)) {
        case 0 -> branch(model, now);
        case 1, 2 -> delete(model);
        case 3, 4, 5, 6 -> expire(model, pick(List.copyOf(model.filesByTime.keySet())));
        case 7, 8, 9 -> collect();
        case 10, 11, 12, 13 -> commit(model, random.nextInt(1, 9), /* abandon= */ false);
        case 14 -> live.values().forEach(this::verify);
        case 15, 16, 17, 18 -> addCheckpoint(model);
        case 19 -> move(model);
        case 37 -> branch(model, pick(named));
        case 38, 39 -> removeCheckpoint(model, pick(named));
        default -> commit(model, Math.max(1, model.volume.getHead().getPageCount()), false);
      }
    }
    collect();
    live.values().forEach(this::verify);

    List.copyOf(live.values()).forEach(this::delete);
    collect();
    assertThat(keyCount()).isZero();
  }

  @Test
  void aCopyOfManyCheckpointsHasEachFormOfAPageOnceInParcelsOfTheUsualSize() {
    Model model = create();
    commit(model, 500, false);
    for (int i = 0; i < VolumeCheckpoints.MOST; i++) {
      addCheckpoint(model);
      commit(model, 500, false);
    }
    expire(model, now);
    int forms =
        500
            + VolumeCheckpoints.unmeasured(model.volume).stream()
                .mapToInt(
                    it -> it.measure(volumes.reader(model.layer, model.volume)).getKeptPages())
                .sum();

    List<Parcel> parcels = move(model);
    live.values().forEach(this::verify);
    assertThat(parcels)
        .hasSizeGreaterThan(1)
        .allMatch(it -> it.getSerializedSize() < LayerCopy.PARCEL_BYTES + 2 * Page.BYTES);
    assertThat(parcels.stream().mapToInt(Parcel::getRecordsCount).sum()).isEqualTo(forms);
  }

  @Test
  void aCheckpointThatIsRemovedLetsItsPagesGo() {
    Model model = create();
    commit(model, 1_000, false);
    addCheckpoint(model);
    empty(model);
    assertThat(keyCount()).isGreaterThan(1_000);

    removeCheckpoint(model, model.volume.getCheckpoints(0));
    collect();
    assertThat(keyCount()).isLessThan(20);
  }

  @Test
  void aLongExpiredHistoryIsRemoved() {
    Model model = create();
    for (int i = 0; i < 12_000; i++) {
      commit(model, 1, false);
    }
    expire(model, now);
    collect();

    verify(model);
    assertThat(keyCount()).isLessThanOrEqualTo(17);
  }

  @Test
  void aLongHistoryIsDeletedInOnePassOfAFewRanges() {
    Model model = create();
    for (int i = 0; i < 12_000; i++) {
      commit(model, 4, false);
    }
    delete(model);
    GarbageFinder.Result found = collectOnce();

    assertThat(found.garbage().getKeysCount() + found.garbage().getRangesCount()).isEqualTo(3);
    assertThat(keyCount()).isZero();
  }

  @Test
  void aFloorWithinSomeBytesIsTheOldestThatLeavesNoMore() {
    Model model = create();
    for (int i = 0; i < 500; i++) {
      commit(model, 4, false);
    }
    History history = volumes.history(model.layer, model.volume);
    long all = History.bytes(model.volume);

    for (long bytes = 0; bytes < all; bytes += all / 97) {
      Revision floor = history.floorWithin(bytes);
      Revision older = history.at(floor.getTimeMillis() - 1).orElseThrow();
      assertThat(all - floor.getHistoryBytes()).isLessThanOrEqualTo(bytes);
      assertThat(all - older.getHistoryBytes()).isGreaterThan(bytes);
    }
  }

  @Test
  void aBranchThatIsDeletedBetweenTwoPassesOverItLeavesNothing() {
    Model source = create();
    Model branch = branch(source, now);
    commit(branch, 10_000, false);
    expire(branch, now);
    assertThat(collectOnce().exhausted()).isFalse();
    delete(branch);
    collect();

    assertThat(keyCount()).isZero();
  }

  @Test
  void aLineOfRestoresKeepsOnlyWhatItsLastDatabaseReads() {
    Model model = create();
    commit(model, 10_000, false);
    for (int restores = 0; restores < 100; restores++) {
      Model old = model;
      model = branch(old, now);
      delete(old);
      for (int i = 0; i < 20; i++) {
        commit(model, 4, false);
      }
      expire(model, now);
      collect();
      verify(model);
    }
    // Each layer of the line keeps its ancestry and its fork, and each page one chain.
    assertThat(keyCount()).isLessThanOrEqualTo(2 * 100 + 4 * 2 * 16);
  }

  @Test
  void whatOnlyForksPinGoesOnceNoDescendantReadsIt() {
    Model source = create();
    commit(source, 1_000, false);
    Model first = branch(source, now);
    Model second = branch(source, now);
    Model middle = branch(source, now);
    Model last = branch(middle, now);
    Model reader = branch(middle, now);
    delete(middle);

    for (Model emptied : List.of(source, first, second, last)) {
      empty(emptied);
    }
    assertThat(keyCount()).isGreaterThan(1_000);
    delete(reader);
    collect();

    live.values().forEach(this::verify);
    assertThat(keyCount()).isLessThan(50);
  }

  @Test
  void aBranchThatShrinksLetsItsLiveSourcesOldPagesGo() {
    Model source = create();
    commit(source, 1_000, false);
    Model branch = branch(source, now);

    empty(source);
    assertThat(keyCount()).isGreaterThan(1_000);
    empty(branch);

    assertThat(keyCount()).isLessThan(20);
  }

  @Test
  void aBranchAThousandDeepSeesItsWholeAncestry() {
    Model model = create();
    commit(model, 8, false);
    for (int depth = 0; depth < 1000; depth++) {
      Model source = model;
      model = branch(source, now);
      commit(source, 8, false);
      commit(model, 8, false);
    }
    verify(model);
  }

  @Test
  void aLostRecordIsNoticed() {
    Model model = create();
    for (int i = 0; i < 3; i++) {
      commit(model, 1, false);
    }
    store.write(
        new Batch().delete(STATE, new PageKeys(SHARD).record(model.layer, 1, model.layer, 2)));

    assertThatThrownBy(() -> volumes.reader(model.layer, model.volume).read(1, 3))
        .isInstanceOf(DamagedPageException.class)
        .hasMessageContaining("checksum");
  }

  private Model create() {
    now++;
    live.put(now, new Model(now, Volumes.empty(now), List.of()));
    return live.get(now);
  }

  private Model branch(Model source, long time) {
    now++;
    Revision at = volumes.history(source.layer, source.volume).at(time).orElseThrow();
    Volume volume =
        write(batch -> volumes.branch(now, source.layer, source.volume, at, now, batch));
    live.put(now, new Model(now, volume, source.filesByTime.floorEntry(time).getValue()));
    return live.get(now);
  }

  private void branch(Model source, Checkpoint checkpoint) {
    now++;
    Revision at = checkpoint.getRevision();
    Volume volume =
        write(batch -> volumes.branch(now, source.layer, source.volume, at, now, batch));
    live.put(now, new Model(now, volume, source.checkpoints.get(checkpoint)));
  }

  private void addCheckpoint(Model model) {
    Checkpoint made =
        Checkpoint.newBuilder().setId(++now).setRevision(model.volume.getHead()).build();
    model.volume = model.volume.toBuilder().addCheckpoints(made).build();
    model.checkpoints.put(made, model.filesByTime.lastEntry().getValue());
  }

  private void removeCheckpoint(Model model, Checkpoint checkpoint) {
    model.volume =
        write(
            batch -> volumes.removeCheckpoint(++now, model.layer, model.volume, checkpoint, batch));
    model.checkpoints.remove(checkpoint);
  }

  /** Copies it to a new layer, as a move does, and deletes the old one. */
  private List<Parcel> move(Model model) {
    long layer = ++now;
    List<Parcel> parcels = new ArrayList<>();
    Progress next = Progress.newBuilder().setThrough(model.volume.getHead()).build();
    for (boolean isWhole = false; !isWhole; ) {
      Parcel.Builder parcel = Parcel.newBuilder().setNext(next);
      PageReader reader = volumes.reader(model.layer, model.volume);
      LayerCopy copy = new LayerCopy(store, SHARD, reader, model.volume, parcel);
      isWhole = copy.packPages(null);
      assertThat(!isWhole || copy.packHistory()).isTrue();
      next = parcel.getNext();
      parcels.add(parcel.build());
      Batch batch = new Batch();
      LayerCopy.unpack(SHARD, layer, parcel.build(), batch);
      store.write(batch);
    }
    Model moved =
        new Model(layer, model.volume.toBuilder().clearIsBranch().clearRecent().build(), List.of());
    moved.filesByTime.clear();
    moved.filesByTime.putAll(model.filesByTime);
    moved.checkpoints.putAll(model.checkpoints);
    live.put(layer, moved);
    delete(model);
    return parcels;
  }

  private void commit(Model model, int pageCount, boolean abandon) {
    Revision head = model.volume.getHead();
    Revision next =
        head.toBuilder()
            .setVersion(head.getVersion() + 1)
            .setPageCount(pageCount)
            .setPagesInUse(pageCount)
            .setTimeMillis(++now)
            .build();
    PageReader reader = volumes.reader(model.layer, model.volume);
    CommitWriter writer = new CommitWriter();
    writer.begin(reader, next, now);
    List<byte[]> file = new ArrayList<>();
    int certain = random.nextInt(1, pageCount + 1);
    for (int number = 1; number <= pageCount; number++) {
      Page before = number <= head.getPageCount() ? reader.read(number, head.getVersion()) : null;
      byte[] bytes = before == null ? new byte[Page.BYTES] : before.bytes().clone();
      if (before == null || number == certain || random.nextInt(4) == 0) {
        bytes[random.nextInt(Page.BYTES)] ^= (byte) random.nextInt(1, 256);
        writer.add(number, before, bytes);
      }
      file.add(bytes);
      if (abandon || random.nextInt(8) == 0) {
        apply(model, writer.endPart());
      }
    }
    if (!abandon) {
      apply(model, writer.end(0));
      model.filesByTime.put(now, file);
    }
  }

  private void apply(Model model, CommitEntry commit) {
    VolumeState state = new VolumeState(model.volume);
    assertThat(state.isContinuedBy(commit)).isTrue();
    model.volume =
        write(batch -> {
          volumes.commit(state, commit, batch);
          return state.toVolume();
        });
  }

  private void expire(Model model, long time) {
    Revision floor = volumes.history(model.layer, model.volume).at(time).orElseThrow();
    model.volume = write(batch -> volumes.expire(++now, model.layer, model.volume, floor, batch));
    model.filesByTime.headMap(floor.getTimeMillis()).clear();
    assertThat(volumes.history(model.layer, model.volume).at(floor.getTimeMillis() - 1)).isEmpty();
  }

  private void empty(Model model) {
    commit(model, 1, false);
    expire(model, now);
    collect();
    live.values().forEach(this::verify);
  }

  private void delete(Model model) {
    Batch batch = new Batch();
    volumes.drop(++now, model.layer, model.volume, batch);
    store.write(batch);
    live.remove(model.layer);
  }

  private void collect() {
    GarbageFinder.Result found;
    do {
      found = collectOnce();
    } while (!found.exhausted() || found.garbage().getRevisitCount() > 0);
  }

  private GarbageFinder.Result collectOnce() {
    GarbageFinder.Result found =
        new GarbageFinder(
                store,
                SHARD,
                layer -> Optional.ofNullable(live.get(layer)).map(it -> it.volume),
                _ -> List.of())
            .find(position);
    position = found.next();
    Batch batch = new Batch();
    volumes.remove(++now, found.garbage(), batch);
    store.write(batch);
    return found;
  }

  private void verify(Model model) {
    PageReader reader = volumes.reader(model.layer, model.volume);
    model.checkpoints.forEach((checkpoint, file) ->
        assertThat(Stream.of(reader.readAll(checkpoint.getRevision())).map(Page::bytes))
            .containsExactlyElementsOf(file));
    model.filesByTime.forEach((time, file) -> {
      Revision revision = volumes.history(model.layer, model.volume).at(time).orElseThrow();
      assertThat(Stream.of(reader.readAll(revision)).map(page -> ByteBuffer.wrap(page.bytes())))
          .isEqualTo(file.stream().map(ByteBuffer::wrap).toList());
      for (int number = 1; number <= file.size(); number++) {
        assertThat(reader.read(number, revision.getVersion()).bytes())
            .isEqualTo(file.get(number - 1));
      }
    });
  }

  private Volume write(Function<Batch, Volume> change) {
    Batch batch = new Batch();
    Volume volume = change.apply(batch);
    store.write(batch);
    return volume;
  }

  private int keyCount() {
    int count = 0;
    try (View.Scan scan = store.scanPrefix(STATE, new Key().int32(SHARD).bytes())) {
      while (scan.next()) {
        count++;
      }
    }
    return count;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
