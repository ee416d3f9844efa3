package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.toSet;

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
  public record Found(List<Stay> stays, Optional<Failure> doubt, Optional<Group> pinnedGroup) {}

  /** The entries of a chain's snapshot, and then those of its log. */
  public Stream<Entry> entries(Chain chain) {
    return Stream.of(
            archive.parts(chain.snapshot()).flatMap(part -> part.getValuesList().stream()),
            archive.entries(chain).map(Archive.Logged::bytes))
        .flatMap(bytes -> bytes)
        .map(bytes -> Records.parse(Entry.parser(), bytes));
  }

  /** The shards that the catalog had placed at the end of its backup. */
  List<Integer> shards() {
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
   * Where the database lived that had a name at a time, or else the last that had it before then.
   */
  public Found find(String slug, String name, long atMillis) {
    List<Point> snapshots = archive.requireSnapshots();
    List<Point> earlier =
        snapshots.reversed().stream()
            .filter(it -> it.timeMillis() <= atMillis || it.equals(snapshots.getFirst()))
            .toList();
    Chain.Listing listing = archive.listFrom(earlier.getLast());
    Chain newest = listing.from(earlier.getFirst()).until(atMillis);
    if (atMillis == Long.MAX_VALUE) {
      newest.checkIsLatest();
    }
    Optional<Failure> doubt =
        atMillis == Long.MAX_VALUE ? Optional.empty() : newest.shortOf(atMillis);
    long account =
        account(newest, slug)
            .orElseThrow(() -> doubt.orElse(lacks("organization " + slug, atMillis, newest)));
    NavigableMap<Long, Entry> about = new TreeMap<>();
    List<Group> pinned = new ArrayList<>();
    List<Chain> cutShort = new ArrayList<>();
    Point later = null;
    for (Point snapshot : earlier) {
      Chain chain = listing.from(snapshot);
      if (later != null && later.isAfter(chain.end().position())) {
        cutShort.add(chain);
      }
      entries(later == null ? newest : chain.until(later.timeMillis()))
          .forEachOrdered(entry -> {
            Group group = entry.getGroupCreated();
            if (group.getAccount() == account && !group.getLocation().isEmpty()) {
              pinned.add(group);
            } else if ((Changes.isLiveDatabase(entry) || entry.hasDatabaseDeleted())
                && isNamed(Changes.database(entry), account, name)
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
    if (found.isEmpty()) {
      throw lacks("database %s of %s".formatted(name, slug), atMillis, newest);
    }
    // The name may have passed to another database in a gap.
    cutShort.forEach(chain -> chain.checkReaches(Long.MAX_VALUE));
    Database database = Changes.database(found.getLast());
    return new Found(
        stays(found), doubt, pinned.stream().filter(it -> isIn(database, it)).findAny());
  }

  private static boolean isIn(Database database, Group group) {
    return group.getName().equals(database.getGroup())
        && group.getId().equals(database.getGroupId());
  }

  private static Failure lacks(String what, long atMillis, Chain chain) {
    String when =
        atMillis == Long.MAX_VALUE ? "; a new one takes up to 10 s to get there" : " at that time";
    String why =
        atMillis < chain.snapshot().timeMillis() ? "; it starts at " + chain.snapshot().time() : "";
    return Code.NOT_FOUND.because("the backup has no " + what + when + why);
  }

  /** The last account to have had the slug, so that none is given the data of an earlier one. */
  private Optional<Long> account(Chain chain, String slug) {
    return entries(chain)
        .filter(entry -> entry.hasAccount() && entry.getAccount().getSlug().equals(slug))
        .map(entry -> entry.getAccount().getId())
        .max(Long::compare);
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

  /** A move that was called off made no stay. */
  private static List<Stay> stays(List<Entry> about) {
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
