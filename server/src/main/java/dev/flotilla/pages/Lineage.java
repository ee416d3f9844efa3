package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNull;

import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Who descends from whom, in one snapshot of the store, and which inherited pages they still read.
 */
final class Lineage {
  /** A branch, and the revision of its source that it left from. */
  record Fork(long branch, Revision at) {}

  private record Live(PageReader reader, List<Revision> bases) {
    /** A later revision, or a later branch, rests on no older record than one of these does. */
    boolean reads(long ancestor, int page) {
      return bases.stream()
          .anyMatch(base ->
              page <= base.getPageCount() && reader.restsOn(ancestor, page, base.getVersion()));
    }
  }

  private final View snapshot;
  private final PageKeys keys;
  private final Volumes volumes;
  private final LongFunction<Optional<Volume>> liveVolumes;

  // So that each layer is looked up once.
  private final Map<Long, List<Fork>> forks = new HashMap<>();
  private final Map<Long, Optional<Live>> live = new HashMap<>();

  Lineage(View snapshot, int shard, LongFunction<Optional<Volume>> liveVolumes) {
    this.snapshot = snapshot;
    this.keys = new PageKeys(shard);
    this.volumes = new Volumes(snapshot, shard);
    this.liveVolumes = liveVolumes;
  }

  /** The newest branch first, since it is the likeliest still to read a page. */
  List<Fork> forks(long layer) {
    return forks.computeIfAbsent(layer, this::scanForks);
  }

  /** Whether a branch, or any live database that descends from it, reads an ancestor's page. */
  boolean isRead(long ancestor, int page, long branch) {
    Deque<Long> rest = new ArrayDeque<>(List.of(branch));
    while (!rest.isEmpty()) {
      long layer = rest.pop();
      if (live.computeIfAbsent(layer, this::open)
          .filter(it -> it.reads(ancestor, page))
          .isPresent()) {
        return true;
      }
      forks(layer).forEach(fork -> rest.add(fork.branch()));
    }
    return false;
  }

  /**
   * The ancestors of a live branch that are worth a visit once its floor has risen. A template's
   * branches each rewrite a few pages, and must not each have it searched. So these are the deleted
   * ones that only this line reads, as a restore by branching leaves, or all of them if the branch
   * has shrunk so far that its storage no longer stands for what it pins.
   */
  List<Long> worthVisiting(long branch, Revision floor, Ancestry ancestry) {
    byte[] fork = keys.fork(ancestry.getLayers(0), branch);
    Revision birth = requireNonNull(Records.get(snapshot, STATE, fork, Revision.parser()));
    boolean shrunk = floor.getPagesInUse() < birth.getPagesInUse() / 2;
    return ancestry.getLayersList().stream()
        .takeWhile(layer -> shrunk || (isDeleted(layer) && !hasSeveralBranches(layer)))
        .filter(layer -> hasPages(ancestry.getLayersList().getLast(), layer))
        .toList();
  }

  /**
   * The ancestors of a deleted layer, up to the first live one, if it has several branches. With
   * one left to lose, it would itself go, and its source be visited then.
   */
  List<Long> behind(long layer) {
    List<Long> ancestors = new ArrayList<>();
    if (isDeleted(layer) && hasSeveralBranches(layer)) {
      Ancestry ancestry = ancestryOf(layer);
      while (ancestry != null) {
        long source = ancestry.getLayers(0);
        ancestors.add(source);
        ancestry = isDeleted(source) ? ancestryOf(source) : null;
      }
    }
    return ancestors;
  }

  @Nullable Ancestry ancestryOf(long layer) {
    return Records.get(snapshot, STATE, keys.ancestry(layer), Ancestry.parser());
  }

  private List<Fork> scanForks(long layer) {
    List<Fork> found = new ArrayList<>();
    try (View.Scan scan = snapshot.scanPrefix(STATE, keys.forks(layer))) {
      while (scan.next()) {
        Revision at = Records.parse(Revision.parser(), scan.value());
        found.add(new Fork(PageKeys.branchOfFork(scan.key()), at));
      }
    }
    return found.reversed();
  }

  private Optional<Live> open(long layer) {
    return liveVolumes
        .apply(layer)
        .map(volume -> new Live(volumes.reader(layer, volume), VolumeCheckpoints.bases(volume)));
  }

  private boolean hasPages(long family, long layer) {
    try (WrittenPages pages = new WrittenPages(snapshot, keys, family, layer)) {
      return pages.from(1) != WrittenPages.NONE;
    }
  }

  private boolean hasSeveralBranches(long layer) {
    try (View.Scan scan = snapshot.scanPrefix(STATE, keys.forks(layer))) {
      boolean hasOne = scan.next();
      return hasOne && scan.next();
    }
  }

  private boolean isDeleted(long layer) {
    return liveVolumes.apply(layer).isEmpty();
  }
}
