package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Comparator.comparingLong;

import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Who descends from whom, in one snapshot of the store.
 *
 * <p>A deleted layer has a <em>sole heir</em> if its only branch is a live database, or is a
 * deleted layer that has one. Restoring a database and deleting the old one makes such a line. Only
 * the heir can read it, so what the heir has stopped reading is garbage.
 */
final class Lineage {
  /** A live database, with the oldest revision that it or a branch of it can read. */
  record Heir(PageReader reader, Revision oldest) {
    /** A later revision rests on no older record than this one does. */
    boolean reads(long ancestor, int page) {
      return page <= oldest.getPageCount() && reader.restsOn(ancestor, page, oldest.getVersion());
    }
  }

  private final View snapshot;
  private final PageKeys keys;
  private final Volumes volumes;
  private final LongFunction<Optional<Volume>> liveVolumes;

  /** So that a long line is walked once. */
  private final Map<Long, Optional<Heir>> heirs = new HashMap<>();

  Lineage(View snapshot, int shard, LongFunction<Optional<Volume>> liveVolumes) {
    this.snapshot = snapshot;
    this.keys = new PageKeys(shard);
    this.volumes = new Volumes(snapshot, shard);
    this.liveVolumes = liveVolumes;
  }

  /** The revisions at which branches left a layer. */
  List<Revision> forks(long layer) {
    List<Revision> forks = new ArrayList<>();
    try (View.Scan scan = snapshot.scanPrefix(STATE, keys.forks(layer))) {
      while (scan.next()) {
        forks.add(Records.parse(Revision.parser(), scan.value()));
      }
    }
    return forks;
  }

  Optional<Heir> soleHeirOf(long deleted) {
    List<Long> line = new ArrayList<>();
    Optional<Long> next = Optional.of(deleted);
    while (next.isPresent() && !heirs.containsKey(next.get()) && isDeleted(next.get())) {
      line.add(next.get());
      next = onlyBranchOf(next.get());
    }
    Optional<Heir> heir = next.flatMap(last -> heirs.getOrDefault(last, asHeir(last)));
    line.forEach(layer -> heirs.put(layer, heir));
    return heir;
  }

  /** The layers whose sole heir has this ancestry, and that still hold pages. */
  List<Long> leftTo(Ancestry heir) {
    return heir.getLayersList().stream()
        .takeWhile(layer -> isDeleted(layer) && onlyBranchOf(layer).isPresent())
        .filter(layer -> hasPages(heir.getLayersList().getLast(), layer))
        .toList();
  }

  private boolean hasPages(long family, long layer) {
    try (WrittenPages pages = new WrittenPages(snapshot, keys, family, layer)) {
      return pages.from(1) != WrittenPages.NONE;
    }
  }

  private Optional<Heir> asHeir(long layer) {
    return liveVolumes
        .apply(layer)
        .map(volume -> {
          List<Revision> needed = forks(layer);
          needed.add(volume.getFloor());
          needed.sort(comparingLong(Revision::getVersion));
          return new Heir(volumes.reader(layer, volume), needed.getFirst());
        });
  }

  private Optional<Long> onlyBranchOf(long layer) {
    try (View.Scan scan = snapshot.scanPrefix(STATE, keys.forks(layer))) {
      if (!scan.next()) {
        return Optional.empty();
      }
      long branch = PageKeys.branchOfFork(scan.key());
      return scan.next() ? Optional.empty() : Optional.of(branch);
    }
  }

  private boolean isDeleted(long layer) {
    return liveVolumes.apply(layer).isEmpty();
  }
}
