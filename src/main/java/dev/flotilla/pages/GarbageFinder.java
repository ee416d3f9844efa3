package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Comparator.comparingLong;

import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Garbage;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * One bounded pass over the layers that deletes and expired history have queued for a visit.
 *
 * <p>A layer keeps what is above its floor, what makes up the floor, and what makes up each
 * revision that a branch left from, unless a sole heir (see {@link Lineage}) has stopped reading
 * it. Floors only rise and no branch starts below one, so what is garbage in one snapshot of the
 * store is garbage for good.
 */
public final class GarbageFinder {
  /** The keys that one pass removes or looks at. It keeps the result within one log entry. */
  private static final int MAX_STEPS = 8_192;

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
  private final Garbage.Builder garbage = Garbage.newBuilder();
  private int steps;
  private int page;

  /**
   * Prepares a pass.
   *
   * @param liveVolumes a layer's volume in the same snapshot, unless its database has been deleted
   */
  public GarbageFinder(View snapshot, int shard, LongFunction<Optional<Volume>> liveVolumes) {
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
    Optional<Revision> floor = liveVolumes.apply(layer).map(Volume::getFloor);
    Ancestry ancestry = Records.get(snapshot, STATE, keys.ancestry(layer), Ancestry.parser());
    long family = ancestry == null ? layer : ancestry.getLayersList().getLast();
    long newest = floor.map(Revision::getVersion).orElse(Long.MAX_VALUE);
    List<Revision> needed = lineage.forks(layer);
    floor.ifPresent(needed::add);
    needed.removeIf(revision -> revision.getVersion() > newest);
    needed.sort(comparingLong(Revision::getVersion).reversed());

    Optional<Lineage.Heir> heir = floor.isEmpty() ? lineage.soleHeirOf(layer) : Optional.empty();
    int firstPage = page;
    byte[] allPages = keys.written(layer);
    try (View.Scan pages = snapshot.scan(STATE, keys.written(layer, page), Key.after(allPages))) {
      while (pages.next()) {
        page = PageKeys.pageOfWritten(pages.key());
        List<Revision> readers =
            heir.isEmpty() || heir.get().reads(layer, page) ? needed : List.of();
        if (!prunePage(family, layer, newest, readers)) {
          return false;
        }
        if (readers.isEmpty()) {
          remove(pages.key());
        }
        page++;
      }
    }
    byte[] history = keys.history(layer);
    if (!removeRange(
        floor.map(at -> keys.history(layer, at)).orElse(history), Key.after(history))) {
      return false;
    }
    // If the layer was deleted during this visit, the delete's own visit still needs its ancestry.
    if (needed.isEmpty() && ancestry != null && !hasPagesBefore(layer, firstPage)) {
      leaveSource(layer, ancestry);
    } else if (floor.isPresent() && ancestry != null) {
      garbage.addAllRevisit(lineage.leftTo(ancestry));
    }
    return true;
  }

  private boolean hasPagesBefore(long layer, int end) {
    try (View.Scan pages = snapshot.scan(STATE, keys.written(layer), keys.written(layer, end))) {
      return pages.next();
    }
  }

  /** Removes the page's records, up to {@code newest}, that no needed revision is made of. */
  private boolean prunePage(long family, long layer, long newest, List<Revision> needed) {
    byte[] from = keys.record(family, page, layer, newest);
    try (View.Scan records =
        snapshot.scan(STATE, from, Key.after(keys.records(family, page, layer)))) {
      int passed = 0;
      boolean inChain = false;
      while (!isFull() && records.next()) {
        byte[] key = records.key();
        long version = PageKeys.versionOfRecord(key);
        for (; passed < needed.size() && needed.get(passed).getVersion() >= version; passed++) {
          inChain |= page <= needed.get(passed).getPageCount();
        }
        if (inChain) {
          inChain = !PageCodec.isImage(records.value());
        } else {
          remove(key);
        }
      }
    }
    steps++;
    return !isFull();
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
      garbage.addRevisit(source);
    }
  }

  private boolean removeRange(byte[] from, byte[] until) {
    try (View.Scan scan = snapshot.scan(STATE, from, until)) {
      while (!isFull() && scan.next()) {
        remove(scan.key());
      }
    }
    return !isFull();
  }

  private void remove(byte[] key) {
    garbage.addKeys(UnsafeByteOperations.unsafeWrap(key));
    steps++;
  }

  private boolean isFull() {
    return steps >= MAX_STEPS;
  }
}
