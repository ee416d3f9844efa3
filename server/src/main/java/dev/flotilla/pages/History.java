package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.math.LongMath;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.ClockJump;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The revisions of one volume, from its floor to its head. The latest few are in the volume itself,
 * and the others in records of the store, each under the key of its oldest. Thread-safe.
 */
public final class History {
  private static final int PEAK_STEPS = 16;

  private final View store;
  private final PageKeys keys;
  private final long layer;
  private final Volume volume;

  History(View store, PageKeys keys, long layer, Volume volume) {
    this.store = store;
    this.keys = keys;
    this.layer = layer;
    this.volume = volume;
  }

  /**
   * About what a replica would free if the floor rose to the head: the records that rewrite a page,
   * each of which leaves as much behind in the long run, and the pages cut off the file's end.
   */
  public static long bytes(Volume volume) {
    return volume.getHead().getHistoryBytes() - volume.getFloor().getHistoryBytes();
  }

  /** The last revision made at or before a time, unless that history has expired. */
  public Optional<Revision> at(long timeMillis) {
    if (timeMillis < volume.getFloor().getTimeMillis()) {
      return Optional.empty();
    }
    return Optional.of(find(timeMillis, Long.MAX_VALUE, _ -> true).orElse(volume.getFloor()));
  }

  /**
   * Whether this very revision can be read. An override or a restore gives lost commits' versions
   * out again, so only the time tells two such commits apart.
   */
  public boolean has(Revision revision) {
    Predicate<Revision> isSame =
        it ->
            it.getVersion() == revision.getVersion()
                && it.getTimeMillis() == revision.getTimeMillis();
    return isSame.test(volume.getHead())
        || isSame.test(
            find(revision.getTimeMillis(), revision.getVersion(), _ -> true)
                .orElse(volume.getFloor()));
  }

  /** The revision of a version, or the nearest that the volume has. */
  public Revision upTo(long version) {
    long timeMillis = earliest(it -> it.getVersion() >= version).getTimeMillis();
    return find(timeMillis, version, _ -> true).orElse(volume.getFloor());
  }

  /** A floor that leaves at most {@code bytes} of history, and as much of it as time can tell. */
  public Revision floorWithin(long bytes) {
    long least = volume.getHead().getHistoryBytes() - bytes;
    return earliest(it -> it.getHistoryBytes() >= least);
  }

  /** The first revision, as far as time can tell, from which on a test passes; or else the head. */
  private Revision earliest(Predicate<Revision> test) {
    Revision found = volume.getHead();
    long from = volume.getFloor().getTimeMillis();
    while (from < found.getTimeMillis()) {
      long middle = (from + found.getTimeMillis()) / 2;
      Revision revision = at(middle).orElseThrow();
      if (test.test(revision)) {
        found = revision;
      } else {
        from = middle + 1;
      }
    }
    return found;
  }

  /**
   * The most pages that were in use at one time. Whatever a database gives up becomes history, so
   * looking at even steps of that misses the peak by one step at most.
   */
  public int mostPagesInUse() {
    int most = volume.getHead().getPagesInUse();
    for (int step = 0; step < PEAK_STEPS; step++) {
      long after = floorWithin(bytes(volume) / PEAK_STEPS * step).getTimeMillis();
      most = Math.max(most, at(after - 1).orElse(volume.getFloor()).getPagesInUse());
    }
    return most;
  }

  /**
   * Whether a jump of the clock leaves it open which commits came before a time. If a clock that
   * was believed has gone back to some moment, no commit from the last before that moment has a
   * time to rely on.
   */
  public boolean isInDoubt(long timeMillis, long nowMillis) {
    long headMillis = volume.getHead().getTimeMillis();
    ClockJump jump =
        VolumeState.isBehind(nowMillis, headMillis)
            ? VolumeState.joined(
                volume.getClockJump(), volume.getFloor(), nowMillis, headMillis, headMillis)
            : volume.getClockJump();
    return timeMillis < jump.getUntilMillis()
        && timeMillis
            >= (jump.getIsBounded()
                ? jump.getFromMillis()
                : at(jump.getFromMillis()).orElse(volume.getFloor()).getTimeMillis());
  }

  /** Whether a commit is dated within {@code millis} of a time, on either side. */
  public boolean hasCommitNear(long timeMillis, long millis) {
    long until = LongMath.saturatedAdd(timeMillis, millis);
    return at(until)
        .filter(it ->
            it.getVersion() > volume.getFloor().getVersion()
                && it.getTimeMillis() > timeMillis - millis)
        .isPresent();
  }

  /**
   * Tests the revisions above the floor that are after neither a time nor a version, newest first,
   * until one passes.
   */
  public Optional<Revision> find(long timeMillis, long version, Predicate<Revision> test) {
    Search search = new Search(timeMillis, version, test);
    if (!search.endsIn(volume.getRecent().toByteArray())) {
      byte[] from = keys.history(layer, timeMillis, version);
      try (View.Scan scan = store.scan(STATE, from, Key.after(keys.history(layer)))) {
        boolean ended = false;
        while (!ended && scan.next()) {
          ended = search.endsIn(scan.value());
        }
      }
    }
    return search.found;
  }

  /**
   * The pages that were written after one version and up to another. Empty unless each commit in
   * between is still here with its list: a move drops the lists, and history can expire meanwhile.
   */
  public Optional<BitSet> pagesWritten(long after, long through) {
    BitSet pages = new BitSet();
    BitSet listed = new BitSet();
    if (after < volume.getFloor().getVersion() || through - after > Integer.MAX_VALUE) {
      return Optional.empty();
    }
    PackedRevisions.Visitor gather =
        (revision, written) -> {
          if (written != null
              && after < revision.getVersion()
              && revision.getVersion() <= through) {
            listed.set((int) (through - revision.getVersion()));
            Arrays.stream(written).forEach(pages::set);
          }
        };
    PackedRevisions.visit(volume.getRecent().toByteArray(), Integer.MAX_VALUE, gather);
    try (View.Scan scan = store.scanPrefix(STATE, keys.history(layer))) {
      for (long oldest = Long.MAX_VALUE; oldest > after + 1 && scan.next(); ) {
        oldest = PageKeys.versionOfHistory(scan.key());
        PackedRevisions.visit(scan.value(), Integer.MAX_VALUE, gather);
      }
    }
    return listed.cardinality() == through - after ? Optional.of(pages) : Optional.empty();
  }

  private final class Search {
    private final long timeMillis;
    private final Predicate<Revision> test;

    /** The store may be ahead of the volume, and hold its recent revisions too. */
    private long newest;

    Optional<Revision> found = Optional.empty();

    Search(long timeMillis, long version, Predicate<Revision> test) {
      this.timeMillis = timeMillis;
      this.newest = Math.min(version, volume.getHead().getVersion());
      this.test = test;
    }

    boolean endsIn(byte[] record) {
      long floor = volume.getFloor().getVersion();
      for (Revision revision : PackedRevisions.unpack(record).reversed()) {
        long version = revision.getVersion();
        if (floor < version && version <= newest && revision.getTimeMillis() <= timeMillis) {
          if (test.test(revision)) {
            found = Optional.of(revision);
            return true;
          }
        }
        newest = Math.min(newest, version - 1);
      }
      return newest <= floor;
    }
  }
}
