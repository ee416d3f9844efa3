package dev.flotilla.backup.archive;

import com.google.common.collect.Sets;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.IndexedPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every object that a restore could need, and checks it. It restores nothing. */
public final class Verifier {
  private static final int AT_ONCE = 4;

  /** The promised lag, and as much again for a failover and for clocks. */
  private static final Duration LEFT_BEHIND = Chain.MAX_LAG.multipliedBy(2);

  /**
   * What the backup holds of one log.
   *
   * @param from the oldest moment that can be restored, unless there is none
   * @param lastChange when the last entry was backed up
   * @param gaps stretches that were never backed up, which no later restore needs
   * @param faults what is damaged or missing
   */
  public record Report(
      String log,
      @Nullable String from,
      @Nullable String lastChange,
      long objects,
      long bytes,
      List<String> gaps,
      List<String> faults) {}

  private record Named(IndexedPart part) {}

  private final Archive archive;

  /** The same log in all its places, if it can have several. */
  private final @Nullable ShardPlaces places;

  /** A log that does not reach this time has been left behind by the catalog's. */
  private final long dueMillis;

  private final List<String> gaps = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final Set<List<Record>> sound = new HashSet<>();
  private final Set<List<Record>> damaged = new HashSet<>();
  private @Nullable String lastChange;
  private long objects;
  private long bytes;

  private Verifier(Archive archive, @Nullable ShardPlaces places, long dueMillis) {
    this.places = places;
    this.archive = archive;
    this.dueMillis = dueMillis;
  }

  /** The catalog's report comes first. The shards are those that its backup names. */
  public static List<Report> verify(Backup backup) {
    Verifier catalog = new Verifier(backup.catalog(), null, 0);
    List<Verifier> shards = new ArrayList<>();
    catalog.check(() -> {
      Archive archive = backup.catalog();
      long reached = archive.chainFrom(archive.requireSnapshots().getLast()).completeMillis();
      for (int shard : new CatalogHistory(archive).shards()) {
        shards.add(
            new Verifier(
                backup.shard(shard), backup.placesOf(shard), reached - LEFT_BEHIND.toMillis()));
      }
      new CatalogEnd(backup).check();
    });
    return Stream.concat(Stream.of(catalog), shards.stream())
        .gather(Gatherers.mapConcurrent(AT_ONCE, Verifier::run))
        .toList();
  }

  /** The retention deletes the oldest objects meanwhile, and then what is left is judged again. */
  private Report run() {
    List<String> earlierFaults = List.copyOf(faults);
    while (true) {
      List<PlacedSnapshot> snapshots = new ArrayList<>();
      check(() -> snapshots.addAll(snapshots()));
      if (snapshots.isEmpty()) {
        return new Report(archive.title(), null, null, 0, 0, gaps, faults);
      }
      PlacedSnapshot oldest = snapshots.getFirst();
      check(() -> judge(snapshots));
      if (snapshots.stream().allMatch(it -> it.archive().has(it.point()))) {
        String from = oldest.point().time().toString();
        return new Report(archive.title(), from, lastChange, objects, bytes, gaps, faults);
      }
      faults.retainAll(earlierFaults);
      gaps.clear();
      damaged.clear();
    }
  }

  /** Oldest first. The latest state needs no place that the shard has left, so that may be gone. */
  private List<PlacedSnapshot> snapshots() {
    List<Point> latest = archive.requireSnapshots();
    if (places == null) {
      return latest.stream().map(it -> new PlacedSnapshot(archive, it, List.of())).toList();
    }
    NavigableMap<String, PlacedSnapshot> found = new TreeMap<>();
    try {
      places.snapshots().forEachOrdered(it -> found.putIfAbsent(it.point().name(), it));
    } catch (Failure failure) {
      if (found.isEmpty()) {
        throw failure;
      }
      gaps.add(
          "before %s, since %s"
              .formatted(found.firstEntry().getValue().point().time(), failure.getMessage()));
    }
    return List.copyOf(found.values());
  }

  private Chain.Listing listAndRead(PlacedSnapshot oldest) {
    Archive place = oldest.archive();
    Chain.Listing listing = place.listFrom(oldest.point());
    listing.snapshots().forEach(snapshot -> check(() -> read(place, snapshot)));
    listing.bundled().damage().forEach(this::onFault);
    listing.log().forEach(segment -> checkOnce(place, segment, () -> read(place, segment)));
    return listing;
  }

  private void judge(List<PlacedSnapshot> snapshots) {
    Map<Archive, Chain.Listing> listings = new HashMap<>();
    NavigableMap<Point, Chain.Listing> starts = new TreeMap<>(Comparator.comparing(Point::name));
    for (PlacedSnapshot it : snapshots) {
      starts.put(it.point(), listings.computeIfAbsent(it.archive(), _ -> listAndRead(it)));
    }
    // It may have gained a snapshot meanwhile.
    Chain.Listing latest = starts.lastEntry().getValue();
    latest.snapshots().forEach(it -> starts.put(it, latest));
    Chain chain = starts.firstEntry().getValue().from(starts.firstKey());
    for (Map.Entry<Point, Chain.Listing> start : starts.entrySet()) {
      Point snapshot = start.getKey();
      Chain next = start.getValue().from(snapshot);
      if (snapshot.isAfter(chain.end().position())
          && (!chain.isAboutToReach(snapshot) || next.completeMillis() > snapshot.timeMillis())) {
        gaps.add("from " + chain.completeAsOf() + " to " + snapshot.time());
      }
      if (next.end().isAfter(chain.end().position())) {
        chain = next;
      }
    }
    lastChange = chain.end().time().toString();
    chain.knowing(snapshots.getLast().noted()).checkIsLatest();
    chain.checkReaches(dueMillis);
  }

  private void checkOnce(Archive place, Record object, Runnable reading) {
    if (!sound.contains(List.of(place, object))) {
      check(() -> {
        reading.run();
        sound.add(List.of(place, object));
      });
    }
  }

  /** Snapshots share parts, and each is read once. Every damaged one is named. */
  private void read(Archive place, Point snapshot) {
    Set<List<Record>> read = new HashSet<>();
    if (sound.contains(List.of(place, snapshot))) {
      return;
    }
    place
        .parts(
            snapshot,
            part -> {
              List<Record> named = List.of(place, new Named(part));
              return !sound.contains(named) && !damaged.contains(named) && read.add(named);
            },
            (part, damage) -> {
              damaged.add(List.of(place, new Named(part)));
              onFault(damage);
            })
        .forEachOrdered(part -> {
          objects++;
          bytes += part.getSerializedSize();
        });
    sound.addAll(Sets.difference(read, damaged));
    objects++;
    if (damaged.isEmpty()) {
      sound.add(List.of(place, snapshot));
    }
  }

  private void read(Archive place, Segment segment) {
    var _ = place.entries(segment);
    objects++;
    bytes += segment.bytes();
  }

  /** A store that does not answer says nothing about the backup, so that ends the run. */
  private void check(Runnable reading) {
    try {
      reading.run();
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      onFault(failure);
    }
  }

  private void onFault(Failure failure) {
    if (!faults.contains(failure.getMessage())) {
      faults.add(failure.getMessage());
    }
  }
}
