package dev.flotilla.backup;

import dev.flotilla.catalog.Changes;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Answers questions about the past from the catalog's backup. */
record CatalogHistory(Archive archive) {
  /** One stay of a database on a shard, and the entry that ended it, if any has. */
  record Stay(Route route, long endedBy) {}

  /** The entries of a chain's snapshot, and then those of its log. */
  Stream<Entry> entries(Chain chain) {
    return Stream.of(
            archive.parts(chain.snapshot()).flatMap(part -> part.getValuesList().stream()),
            archive.entries(chain).map(Archive.Logged::bytes))
        .flatMap(bytes -> bytes)
        .map(bytes -> Records.parse(Entry.parser(), bytes));
  }

  Chain latest() {
    return archive.chainFrom(archive.requireSnapshots().getLast());
  }

  /** The shards that the catalog had placed at the end of its backup. */
  List<Integer> shards() {
    return entries(latest())
        .filter(Entry::hasPlacement)
        .map(it -> it.getPlacement().getShard())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Where the database lived that had a name at a time, or else the last that had it before then.
   * The latest stay is first.
   */
  List<Stay> find(String slug, String name, long atMillis) {
    long account =
        entries(latest())
            .filter(entry -> entry.hasAccount() && entry.getAccount().getSlug().equals(slug))
            .findFirst()
            .orElseThrow(() -> Code.NOT_FOUND.because("the backup has no organization " + slug))
            .getAccount()
            .getId();
    List<Point> snapshots = archive.requireSnapshots();
    long untilMillis = atMillis;
    for (Point snapshot : snapshots.reversed()) {
      if (snapshot.timeMillis() > atMillis && !snapshot.equals(snapshots.getFirst())) {
        continue;
      }
      List<Entry> about =
          entries(archive.chainFrom(snapshot).until(untilMillis))
              .filter(entry -> Changes.isLiveDatabase(entry) || entry.hasDatabaseDeleted())
              .filter(entry -> isNamed(Changes.database(entry), account, name))
              .filter(entry ->
                  !entry.getUnborn() && Changes.database(entry).getCreatedAtMillis() <= atMillis)
              .toList();
      if (!about.isEmpty()) {
        return stays(about);
      }
      untilMillis = snapshot.timeMillis();
    }
    throw Code.NOT_FOUND.because(
        "the backup has no database %s of %s%s"
            .formatted(name, slug, atMillis == Long.MAX_VALUE ? "" : " at that time"));
  }

  private static boolean isNamed(Database database, long account, String name) {
    return database.getAccount() == account && database.getName().equals(name);
  }

  /** Those of the last database that the entries are about. */
  private static List<Stay> stays(List<Entry> about) {
    String id = Changes.database(about.getLast()).getRoute().getId();
    Map<Route, Long> ends = new TreeMap<>(Comparator.comparingLong(Route::getSequence).reversed());
    for (Entry entry : about) {
      Stream.of(Changes.database(entry).getRoute(), Changes.joining(entry))
          .filter(route -> route != null && route.getId().equals(id))
          .forEach(route -> ends.putIfAbsent(route, Long.MAX_VALUE));
      Route left = Changes.leaving(entry);
      if (left != null && left.getId().equals(id)) {
        ends.put(left, entry.getSequence());
      }
    }
    return ends.entrySet().stream().map(it -> new Stay(it.getKey(), it.getValue())).toList();
  }
}
