package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Changes;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.Drift;
import dev.flotilla.wire.shard.ObjectPage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Sets one shard's objects against the catalog, a page at a time, and collects what differs. */
final class Comparison {
  private static final int STEP_ENTRIES = 500;

  /** Deletes further back than this are not looked for, to bound the time on the loop. */
  private static final int MAX_SEARCH_ENTRIES = 5_000;

  private final CatalogLog log;
  private final int shard;
  private final Drift.Builder drift = Drift.newBuilder();
  private final List<Route> unknown = new ArrayList<>();
  private long after;

  Comparison(CatalogLog log, int shard) {
    this.log = log;
    this.shard = shard;
  }

  int shard() {
    return shard;
  }

  /** The sequence number up to which the two have been compared. */
  long after() {
    return after;
  }

  Drift drift() {
    return drift.build();
  }

  /** Objects of which the catalog has neither a live record nor a delete. */
  List<Route> unknown() {
    return unknown;
  }

  /**
   * Compares as far as both the page and one step of the log reach, and says whether more is left.
   * The log must have reached the page's cursor.
   */
  boolean compare(ObjectPage page) {
    List<Entry> entries = log.entriesOf(shard, after, STEP_ENTRIES);
    long through =
        Math.min(
            page.getMore() ? page.getRoutesList().getLast().getSequence() : Long.MAX_VALUE,
            entries.size() == STEP_ENTRIES ? entries.getLast().getSequence() : Long.MAX_VALUE);
    Set<Route> unexplained = new LinkedHashSet<>(page.getRoutesList());
    unexplained.removeIf(route -> route.getSequence() > through);
    for (Entry entry : entries) {
      Route route = Changes.joining(entry);
      if (route != null && entry.getSequence() <= Math.min(through, page.getCursor())) {
        Database database = Changes.database(entry).toBuilder().setRoute(route).build();
        if (log.map().isPublishedAlive(database) && !unexplained.remove(route)) {
          drift.addMissing(database);
        }
      }
    }
    explainByDeletes(unexplained, page.getCursor());
    unknown.addAll(unexplained);
    after = through;
    return through != Long.MAX_VALUE;
  }

  /** A delete past the cursor is on its way. One before it has been missed. */
  private void explainByDeletes(Set<Route> unexplained, long cursor) {
    Entry entry = log.entry(log.tallies().last(shard));
    for (int i = 0; entry != null && !unexplained.isEmpty() && i < MAX_SEARCH_ENTRIES; i++) {
      if (entry.hasDatabaseDeleted()
          && unexplained.remove(entry.getDatabaseDeleted().getRoute())
          && entry.getSequence() <= cursor) {
        drift.addMissedDeletes(entry.getSequence());
      }
      entry = log.entry(entry.getPreviousInShard());
    }
  }
}
