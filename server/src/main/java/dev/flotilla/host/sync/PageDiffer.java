package dev.flotilla.host.sync;

import dev.flotilla.change.ContentIds;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.pages.History;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds the pages in which two contents of a database differ. Make it on the loop, and ask it off
 * it.
 */
final class PageDiffer {
  /** What makes a replica's file {@code target}. See {@code SyncPlan} for the pages. */
  record Difference(Revision target, List<Integer> pages) {
    int pageCount() {
      // An empty database is sent as one blank page.
      return pages.isEmpty() ? Math.max(1, target.getPageCount()) : pages.size();
    }
  }

  /** The most pages that are looked through, or listed in a plan. Past that, all are sent. */
  private static final int MAX_PAGES = 1 << 17;

  private final Route route;
  private final long wholeSinceEra;
  private final Volume volume;
  private final History history;
  private final PageReader reader;

  PageDiffer(ShardLeader leader, ObjectRecord record) {
    this.route = record.getDatabase().getRoute();
    this.wholeSinceEra = leader.replica().wholeSinceEra();
    this.volume = record.getVolume();
    this.history = leader.state().volumes.history(route.getSequence(), volume);
    this.reader = leader.state().volumes.reader(route.getSequence(), volume);
  }

  Revision head() {
    return volume.getHead();
  }

  RemoteFile fileOf(Revision revision) {
    return RemoteFile.of(reader, revision);
  }

  ContentId idOf(Revision revision) {
    return ContentIds.of(route, wholeSinceEra, revision);
  }

  /** Empty if the content has expired, or was never this database's. */
  Optional<Revision> find(ContentId content) {
    return history
        .find(Long.MAX_VALUE, content.getVersion(), _ -> true)
        .or(() -> Optional.of(volume.getFloor()))
        .filter(revision -> idOf(revision).equals(content));
  }

  Difference between(ContentId base, Revision target) {
    BitSet pages =
        Optional.of(base)
            .filter(it ->
                it.getVersion() > 0
                    && it.getVersion() >= volume.getFloor().getVersion()
                    && it.getVersion() <= target.getVersion()
                    && target.getPageCount() > 0)
            .flatMap(this::find)
            .flatMap(from -> written(from.getVersion(), target))
            .filter(it -> it.cardinality() <= MAX_PAGES)
            .orElseGet(BitSet::new);
    return new Difference(
        target, pages.stream().takeWhile(page -> page <= target.getPageCount()).boxed().toList());
  }

  private Optional<BitSet> written(long after, Revision target) {
    Optional<BitSet> pages =
        history.pagesWritten(after, target.getVersion()).or(() -> lookThrough(after, target));
    // Its counters change with every commit, though most commits store no record of it.
    pages.ifPresent(it -> it.set(1));
    return pages;
  }

  /** History has no lists for a small database, a very large commit, or the time before a move. */
  private Optional<BitSet> lookThrough(long after, Revision target) {
    if (target.getPageCount() > MAX_PAGES) {
      return Optional.empty();
    }
    BitSet pages = new BitSet();
    for (int number = 1; number <= target.getPageCount(); ) {
      int count = Math.min(CopyCalls.MAX_PAGES, target.getPageCount() - number + 1);
      for (Page page : reader.stream(number, count, target.getVersion())) {
        pages.set(number++, page.version() > after);
      }
    }
    return Optional.of(pages);
  }
}
