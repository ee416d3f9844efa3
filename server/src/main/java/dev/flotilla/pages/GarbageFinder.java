package dev.flotilla.pages;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static dev.flotilla.storage.Space.STATE;
import static java.util.Comparator.comparingLong;

import dev.flotilla.pages.Lineage.Fork;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Garbage;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * One bounded pass over the layers that deletes and expired history have queued for a visit.
 *
 * <p>A layer keeps what is above its floor, what makes up the floor and its checkpoints, and the
 * pages of each revision that a branch left from, as far as the branch or its descendants still
 * read them. Floors only rise, no checkpoint is made below one, and a branch starts there only at a
 * checkpoint. So what is garbage in one snapshot of the store is garbage for good.
 */
public final class GarbageFinder {
  /** The keys that one pass removes or looks at. Applying the result takes about a millisecond. */
  private static final int MAX_STEPS = 1_024;

  /**
   * A longer run is removed as a range, which costs little to apply but slows reads for a while.
   */
  private static final int MAX_RUN = 256;

  private static final int RANGE_STEPS = 16;

  /** Where a pass starts: a place in the queue of visits, and a page of that visit's layer. */
  public record Position(byte[] visit, int page) {
    public static Position start(int shard) {
      return new Position(new PageKeys(shard).visits(), 0);
    }
  }

  /** What a pass found, and where to go on once that has been removed. */
  public record Result(Garbage garbage, Position next, boolean exhausted) {}

  private final View snapshot;
  private final PageKeys keys;
  private final Lineage lineage;
  private final LongFunction<Optional<Volume>> liveVolumes;
  private final LongFunction<List<byte[]>> belongings;
  private final Garbage.Builder garbage = Garbage.newBuilder();
  private int steps;
  private int page;

  /**
   * Prepares a pass.
   *
   * @param liveVolumes a layer's volume in the same snapshot, unless its database has been deleted
   * @param belongings the prefixes of the other keys that go with a deleted database
   */
  public GarbageFinder(
      View snapshot,
      int shard,
      LongFunction<Optional<Volume>> liveVolumes,
      LongFunction<List<byte[]>> belongings) {
    this.belongings = belongings;
    this.snapshot = snapshot;
    this.keys = new PageKeys(shard);
    this.lineage = new Lineage(snapshot, shard, liveVolumes);
    this.liveVolumes = liveVolumes;
  }

  public Result find(Position from) {
    byte[] visit = from.visit();
    page = from.page();
    try (View.Scan visits = snapshot.scan(STATE, visit, Key.after(keys.visits()))) {
      while (visits.next()) {
        visit = visits.key();
        if (isFull() || !visit(PageKeys.layerOfVisit(visit))) {
          return new Result(garbage.build(), new Position(visit, page), false);
        }
        remove(visit);
        page = 0;
      }
    }
    return new Result(garbage.build(), new Position(visit, 0), true);
  }

  /** False if the pass filled up first. */
  private boolean visit(long layer) {
    Optional<Volume> volume = liveVolumes.apply(layer);
    Optional<Revision> floor = volume.map(Volume::getFloor);
    if (floor.isEmpty()) {
      belongings.apply(layer).forEach(this::removeAll);
    }
    Ancestry ancestry = lineage.ancestryOf(layer);
    long family = ancestry == null ? layer : ancestry.getLayersList().getLast();
    long newest = floor.map(Revision::getVersion).orElse(Long.MAX_VALUE);
    // A live layer counts as its own fork, at its floor and at each checkpoint below that.
    List<Fork> needed = new ArrayList<>();
    volume
        .map(VolumeCheckpoints::bases)
        .orElse(List.of())
        .forEach(at -> needed.add(new Fork(layer, at)));
    needed.addAll(lineage.forks(layer));
    needed.removeIf(fork -> fork.at().getVersion() > newest);
    needed.sort(comparingLong(fork -> -fork.at().getVersion()));

    boolean isRoot = layer == family;
    if (isRoot && needed.isEmpty()) {
      removeAll(keys.records(family));
      removeAll(keys.written(layer));
      removeAll(keys.history(layer));
      return true;
    }
    int firstPage = page;
    try (WrittenPages pages = new WrittenPages(snapshot, keys, family, layer);
        View.Scan records = snapshot.scanPrefix(STATE, keys.records(family))) {
      for (int next = pages.from(page); next != WrittenPages.NONE; next = pages.from(page + 1)) {
        page = next;
        if (isFull() || !prunePage(records, family, layer, newest, needed)) {
          return false;
        }
      }
    }
    if (isRoot) {
      removeAll(keys.written(layer));
    }
    floor.ifPresentOrElse(at -> pruneHistory(layer, at), () -> removeAll(keys.history(layer)));

    // If the layer was deleted during this visit, the delete's own visit still needs its ancestry.
    if (needed.isEmpty() && ancestry != null && !hasPagesBefore(layer, firstPage)) {
      leaveSource(layer, ancestry);
    } else if (floor.isPresent() && ancestry != null) {
      garbage.addAllRevisit(lineage.worthVisiting(layer, floor.get(), ancestry));
    }
    return true;
  }

  private boolean hasPagesBefore(long layer, int end) {
    try (View.Scan pages = snapshot.scan(STATE, keys.written(layer), keys.written(layer, end))) {
      return pages.next();
    }
  }

  /** Removes the page's records, up to {@code newest}, that no needed revision is made of. */
  private boolean prunePage(
      View.Scan records, long family, long layer, long newest, List<Fork> needed) {
    byte[] end = Key.after(keys.records(family, page, layer));
    int passed = 0;
    boolean inChain = false;
    // A live layer may write the page again without saying that it is the first time.
    boolean isWritten = newest != Long.MAX_VALUE;
    steps++;
    for (boolean more = records.seek(keys.record(family, page, layer, newest));
        more && isBefore(records.key(), end);
        more = records.next()) {
      if (passed == needed.size() && !inChain) {
        removeRest(records, end);
        break;
      }
      long version = PageKeys.versionOfRecord(records.key());
      for (; passed < needed.size() && needed.get(passed).at().getVersion() >= version; passed++) {
        inChain = inChain || isNeeded(layer, needed.get(passed));
      }
      if (inChain) {
        isWritten = true;
        inChain = !PageCodec.isImage(records.value());
      } else {
        remove(records.key());
        if (isFull()) {
          return false;
        }
      }
    }
    if (!isWritten && layer != family) {
      remove(keys.written(layer, page));
    }
    return true;
  }

  private boolean isNeeded(long layer, Fork fork) {
    return page <= fork.at().getPageCount()
        && (fork.branch() == layer || lineage.isRead(layer, page, fork.branch()));
  }

  /** Removes the records that hold no revision above the floor. */
  private void pruneHistory(long layer, Revision floor) {
    byte[] end = Key.after(keys.history(layer));
    try (View.Scan scan = snapshot.scan(STATE, keys.history(layer, floor), end)) {
      boolean more = scan.next();
      if (more
          && PackedRevisions.unpack(scan.value()).getLast().getVersion() > floor.getVersion()) {
        more = scan.next();
      }
      if (more) {
        removeRest(scan, end);
      }
    }
  }

  /** The source no longer has to keep the revision that this layer left from. */
  private void leaveSource(long layer, Ancestry ancestry) {
    long source = ancestry.getLayers(0);
    remove(keys.ancestry(layer));
    remove(keys.fork(source, layer));
    boolean keptAnyway =
        liveVolumes
            .apply(source)
            .filter(volume -> volume.getFloor().getVersion() <= ancestry.getVersions(0))
            .isPresent();
    if (!keptAnyway && !garbage.getRevisitList().contains(source)) {
      garbage.addRevisit(source).addAllRevisit(lineage.behind(source));
    }
  }

  private void removeAll(byte[] prefix) {
    try (View.Scan scan = snapshot.scanPrefix(STATE, prefix)) {
      if (scan.next()) {
        removeRest(scan, Key.after(prefix));
      }
    }
  }

  /** Removes the scan's key and all the later ones before {@code end}. */
  private void removeRest(View.Scan scan, byte[] end) {
    List<byte[]> run = new ArrayList<>();
    do {
      byte[] key = scan.key();
      if (!isBefore(key, end)) {
        break;
      }
      run.add(key);
    } while (run.size() <= MAX_RUN && scan.next());
    if (run.size() > MAX_RUN) {
      garbage.addRangesBuilder().setFrom(unsafeWrap(run.getFirst())).setUntil(unsafeWrap(end));
      steps += RANGE_STEPS;
    } else {
      run.forEach(this::remove);
    }
  }

  private static boolean isBefore(byte[] key, byte[] end) {
    return Arrays.compareUnsigned(key, end) < 0;
  }

  private void remove(byte[] key) {
    garbage.addKeys(unsafeWrap(key));
    steps++;
  }

  private boolean isFull() {
    return steps >= MAX_STEPS;
  }
}
