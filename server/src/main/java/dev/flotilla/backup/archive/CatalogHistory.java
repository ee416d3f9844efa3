package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.Changes;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers questions about the past from the catalog's backup. */
public record CatalogHistory(Archive archive) {
  /** One stay of a database on a shard, and the entry that ended it, if any has. */
  public record Stay(Route route, long endedBy) {}

  /**
   * A database's stays, the latest first.
   *
   * @param doubt the catalog's backup does not reach the time, so they count only if the shard's
   *     shows that the first of them still went on then
   * @param pinnedGroup its group, if that had a location
   */
  public record Found(List<Stay> stays, Optional<Failure> doubt, Optional<Group> pinnedGroup) {
    public boolean isDeleted() {
      return stays.getFirst().endedBy() != Long.MAX_VALUE;
    }
  }

  /**
   * The database that had a name at a time, or else the last that had it before then.
   *
   * @param dueMillis the time that the catalog's backup should reach
   */
  public record Sought(long account, String name, long atMillis, long dueMillis) {}

  /** The entries of a chain's snapshot, and then those of its log. */
  public Stream<Entry> entries(Chain chain) {
    return entries(chain.snapshot(), archive.entries(chain).map(Archive.Logged::bytes));
  }

  private Stream<Entry> entries(Point snapshot, Stream<ByteString> log) {
    return Stream.of(archive.parts(snapshot).flatMap(part -> part.getValuesList().stream()), log)
        .flatMap(bytes -> bytes)
        .map(bytes -> Records.parse(Entry.parser(), bytes));
  }

  /** The shards that the catalog had placed at the end of its backup. */
  public List<Integer> shards() {
    return entries(archive.chainFrom(archive.requireSnapshots().getLast()))
        .filter(Entry::hasPlacement)
        .map(it -> it.getPlacement().getShard())
        .distinct()
        .sorted()
        .toList();
  }

  /** For each of these routes that a move began, the route that the database came from. */
  public Map<Route, Route> sourcesOf(Set<Route> routes) {
    Map<Route, Route> sources = new LinkedHashMap<>();
    long searchedAfter = Long.MAX_VALUE;
    long first = routes.stream().mapToLong(Route::getSequence).min().orElse(0);
    for (Point snapshot : archive.snapshots().reversed()) {
      if (sources.size() < routes.size() && first <= searchedAfter) {
        entries(archive.chainFrom(snapshot))
            .map(Entry::getMoveStarted)
            .filter(move -> routes.contains(move.getMovingTo()))
            .forEachOrdered(move -> sources.put(move.getMovingTo(), move.getRoute()));
        searchedAfter = snapshot.index();
      }
    }
    return sources;
  }

  /**
   * The ids of the accounts that have had a slug, oldest first. A deleted account's record stays,
   * so the last snapshot has them all. The segments beyond a gap count too.
   */
  public List<Long> ownersOf(String slug) {
    Point snapshot = archive.requireSnapshots().getLast();
    return entries(
            snapshot, archive.segmentsAfter(snapshot).flatMap(it -> archive.entries(it).stream()))
        .filter(entry -> entry.hasAccount() && entry.getAccount().getSlug().equals(slug))
        .map(entry -> entry.getAccount().getId())
        .distinct()
        .sorted()
        .toList();
  }

  /** Where the database lived. Those whose ids are {@code passedOver} do not count. */
  public Optional<Found> find(Sought sought, Set<String> passedOver) {
    long account = sought.account();
    long atMillis = sought.atMillis();
    List<Point> snapshots = archive.requireSnapshots();
    List<Point> earlier =
        snapshots.reversed().stream()
            .filter(it -> it.timeMillis() <= atMillis || it.equals(snapshots.getFirst()))
            .toList();
    Chain.Listing listing = archive.listFrom(earlier.getLast());
    Chain newest = listing.forReaderFrom(earlier.getFirst()).until(atMillis);
    if (atMillis == Long.MAX_VALUE) {
      newest.checkIsLatest();
    }
    Optional<Failure> doubt = newest.shortOf(sought.dueMillis());
    NavigableMap<Long, Entry> about = new TreeMap<>();
    NavigableMap<Long, Group> pinned = new TreeMap<>(Comparator.reverseOrder());
    List<Chain> cutShort = new ArrayList<>();
    Point later = null;
    for (Point snapshot : earlier) {
      Chain chain = listing.forReaderFrom(snapshot);
      if (later != null && later.isAfter(chain.end().position()) && chain.beyond() != null) {
        cutShort.add(chain);
      }
      entries(later == null ? newest : chain.until(later.timeMillis()))
          .forEachOrdered(entry -> {
            Group group = entry.getGroupCreated();
            if (group.getAccount() == account && !group.getLocation().isEmpty()) {
              pinned.put(entry.getSequence(), group);
            } else if ((Changes.isLiveDatabase(entry) || entry.hasDatabaseDeleted())
                && isNamed(Changes.database(entry), account, sought.name())
                && !passedOver.contains(idOf(entry))
                && Changes.database(entry).getCreatedAtMillis() <= atMillis) {
              about.put(entry.getSequence(), entry);
            }
          });
      // A snapshot may keep a deleted database for its idempotency key, and not a later namesake.
      List<Entry> last = ofLastDatabase(about.values());
      if (!last.isEmpty()
          && last.stream()
              .noneMatch(it -> it.hasDatabaseDeleted() && it.getSequence() <= snapshot.index())) {
        break;
      }
      later = snapshot;
    }
    List<Entry> found = ofLastDatabase(about.values());
    if (doubt.isPresent() && (found.isEmpty() || found.getLast().hasDatabaseDeleted())) {
      throw doubt.get();
    }
    // The name may have passed to another database in a gap.
    cutShort.forEach(chain -> chain.checkReaches(Long.MAX_VALUE));
    if (found.isEmpty()) {
      return Optional.empty();
    }
    Database database = Changes.database(found.getLast());
    return Optional.of(
        new Found(
            stays(found),
            doubt,
            pinned.values().stream().filter(it -> isIn(database, it)).findFirst()));
  }

  private static boolean isIn(Database database, Group group) {
    return group.getName().equals(database.getGroup())
        && group.getId().equals(database.getGroupId());
  }

  /** The refusal for something that the backup lacks at a time. */
  public Failure lacks(String what, long atMillis) {
    Point start = archive.requireSnapshots().getFirst();
    String when = atMillis == Long.MAX_VALUE ? "" : " at that time";
    String why = atMillis < start.timeMillis() ? "; it starts at " + start.time() : "";
    return Code.NOT_FOUND.because("the backup has no " + what + when + why);
  }

  /** A branch that could not be made is no database, and a repeated delete may come at any time. */
  private static List<Entry> ofLastDatabase(Collection<Entry> about) {
    Set<String> unborn =
        about.stream().filter(Entry::getUnborn).map(CatalogHistory::idOf).collect(toSet());
    return about.stream()
        .filter(entry -> !entry.getRepeat() && !unborn.contains(idOf(entry)))
        .reduce((_, later) -> later)
        .map(last -> about.stream().filter(entry -> idOf(entry).equals(idOf(last))).toList())
        .orElse(List.of());
  }

  private static String idOf(Entry entry) {
    return Changes.database(entry).getRoute().getId();
  }

  private static boolean isNamed(Database database, long account, String name) {
    return database.getAccount() == account && database.getName().equals(name);
  }

  /**
   * The stays that a database's entries show, the latest first. A move that was called off made
   * none.
   */
  public static List<Stay> stays(List<Entry> about) {
    Map<Route, Long> ends = new TreeMap<>(Comparator.comparingLong(Route::getSequence).reversed());
    for (Entry entry : about) {
      Stream.of(Changes.database(entry).getRoute(), Changes.joining(entry))
          .filter(Objects::nonNull)
          .forEach(route -> ends.putIfAbsent(route, Long.MAX_VALUE));
      Route left = Changes.leaving(entry);
      if (left != null && left.getSequence() > Changes.database(entry).getRoute().getSequence()) {
        ends.remove(left);
      } else if (left != null) {
        ends.put(left, entry.getSequence());
      }
    }
    return ends.entrySet().stream().map(it -> new Stay(it.getKey(), it.getValue())).toList();
  }
}
