package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.catalog.Changes;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds in the catalog's backup the databases that were deleted during a {@link LostSpan}. The
 * delete of an organization counts for all of its databases, however much later each of them goes.
 */
public final class LateDeletes {
  /** The catalog and the shards are dated by different hosts' clocks. */
  private static final Duration MARGIN = Duration.ofSeconds(2);

  /**
   * One such database.
   *
   * @param slug its organization's, which may have passed to another since
   * @param pinnedSite its group's location, if that had one
   * @param stays where it may have been when a shard's backup ended, the latest first
   */
  public record Deleted(
      Database database,
      String slug,
      Optional<String> pinnedSite,
      List<CatalogHistory.Stay> stays) {
    public String id() {
      return database.getRoute().getId();
    }
  }

  private final long after;
  private final long through;
  private final Map<Long, String> slugs = new HashMap<>();

  /** By the ids of the groups. */
  private final Map<String, String> pinnedSites = new HashMap<>();

  /** By the ids of the databases. */
  private final Map<String, List<Entry>> moves = new HashMap<>();

  /** The accounts that were closed within the span. */
  private final Set<Long> closed = new HashSet<>();

  /** By id, the last entry of each database of those accounts that has not been deleted yet. */
  private final Map<String, Entry> doomed = new LinkedHashMap<>();

  private final Map<String, Deleted> found = new LinkedHashMap<>();

  private LateDeletes(long after, long through) {
    this.after = after;
    this.through = through;
  }

  /** The catalog's entries after {@code lastEntry} are no part of the restored fleet. */
  public static List<Deleted> in(Archive catalog, LostSpan span, long lastEntry) {
    long fromMillis = span.fromMillis() - MARGIN.toMillis();
    List<Point> snapshots = catalog.requireSnapshots();
    Point first =
        snapshots.stream()
            .takeWhile(it -> it.timeMillis() <= fromMillis)
            .reduce(snapshots.getFirst(), (_, later) -> later);
    Chain.Listing listing = catalog.listFrom(first);
    LateDeletes search =
        new LateDeletes(
            lastEntryBy(fromMillis, listing),
            Math.min(lastEntry, firstEndAfter(span.untilMillis(), listing)));
    read(listing, first, search.through, search::note);
    if (!search.closed.isEmpty()) {
      read(listing, first, lastEntry, search::noteOfClosed);
      search.doomed.values().forEach(search::onDeleted);
    }
    return List.copyOf(search.found.values());
  }

  private static void read(Chain.Listing listing, Point first, long through, Consumer<Entry> sink) {
    List<Point> snapshots = listing.snapshots();
    long reached = -1;
    for (Point snapshot : snapshots.subList(snapshots.indexOf(first), snapshots.size())) {
      // A later snapshot is needed only to get past a gap.
      if (reached < Math.min(snapshot.index(), through)) {
        Chain chain = listing.from(snapshot);
        new CatalogHistory(listing.archive())
            .entries(chain)
            .takeWhile(it -> it.getSequence() <= through)
            .forEachOrdered(sink);
        reached = chain.end().index();
      }
    }
    if (reached < through) {
      listing.from(snapshots.getLast()).checkIsLatest();
    }
  }

  /**
   * An entry that was surely made by a time. A segment of a backlog, or one that a host has
   * uploaded, only repeats an earlier date, and so does not show when its entries were made.
   */
  private static long lastEntryBy(long timeMillis, Chain.Listing listing) {
    Set<Point> backlog =
        listing.log().stream()
            .filter(it -> it.bytes() >= Segment.FULL_BYTES)
            .map(Segment::end)
            .collect(Collectors.toSet());
    return listing
        .points()
        .sorted(Comparator.comparingLong(Point::index).thenComparingLong(Point::timeMillis))
        .takeWhile(it -> it.timeMillis() <= timeMillis)
        .filter(it -> !backlog.contains(it))
        .reduce((best, next) -> next.timeMillis() > best.timeMillis() ? next : best)
        .map(Point::index)
        .orElse(0L);
  }

  private static long firstEndAfter(long timeMillis, Chain.Listing listing) {
    return listing
        .points()
        .filter(it -> it.timeMillis() >= timeMillis)
        .mapToLong(Point::index)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void note(Entry entry) {
    Group group = entry.getGroupCreated();
    if (entry.hasAccount()) {
      slugs.put(entry.getAccount().getId(), entry.getAccount().getSlug());
      if (entry.getSequence() > after && entry.getAccount().getState() == AccountState.DELETING) {
        closed.add(entry.getAccount().getId());
      }
    } else if (!group.getLocation().isEmpty()) {
      pinnedSites.put(group.getId(), group.getLocation());
    } else {
      noteOfDatabase(entry);
    }
  }

  private void noteOfDatabase(Entry entry) {
    if (entry.getSequence() > after && !entry.getRepeat() && !entry.getUnborn()) {
      if (entry.hasMoveEnded()) {
        moves.computeIfAbsent(UndoneMove.subjectOf(entry), _ -> new ArrayList<>()).add(entry);
      } else if (entry.hasDatabaseDeleted()) {
        onDeleted(entry);
      }
    }
  }

  private void noteOfClosed(Entry entry) {
    if ((Changes.isLiveDatabase(entry) || entry.hasDatabaseDeleted())
        && closed.contains(Changes.database(entry).getAccount())) {
      String id = Changes.database(entry).getRoute().getId();
      if (entry.hasDatabaseDeleted()) {
        doomed.remove(id);
      } else {
        doomed.put(id, entry);
      }
      if (entry.getSequence() > through) {
        noteOfDatabase(entry);
      }
    }
  }

  private void onDeleted(Entry last) {
    Database database = Changes.database(last);
    String id = database.getRoute().getId();
    List<Entry> about = new ArrayList<>(moves.getOrDefault(id, List.of()));
    about.add(last);
    found.put(
        id,
        new Deleted(
            database,
            slugs.getOrDefault(database.getAccount(), ""),
            Optional.ofNullable(pinnedSites.get(database.getGroupId())),
            CatalogHistory.stays(about)));
  }
}
