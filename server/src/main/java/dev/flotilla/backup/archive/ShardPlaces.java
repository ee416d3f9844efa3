package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one shard has been backed up. A leader uploads to the place of its own region, so a shard
 * that is led from another region begins an archive there.
 *
 * <p>Once that archive can be restored, the leader leaves a note in the main place, named {@code
 * places/POINT-REGION}. The last note says where the latest state is, so a restore never needs a
 * place that the shard has left. With no note, that is the main place.
 *
 * <p>A note may be lost, so a reader also looks in the other places. One that has a later state
 * counts as if it had a note.
 */
public record ShardPlaces(Backup backup, int shard) {
  /** The region in a note that points to the main place. */
  private static final String MAIN = "";

  /** The point has the leader's position, and the time of the snapshot that it went on from. */
  private record Note(Point point, String region, long writtenMillis) {
    static Note of(BlobStore.Listed object) {
      Point point = Point.parse(object.name());
      return new Note(
          point, object.name().substring(point.name().length() + 1), object.writtenMillis());
    }

    String name() {
      return point.name() + "-" + region;
    }
  }

  /** The archive that a leader in this region writes. */
  public Archive forLeaderIn(String region) {
    return archiveIn(placeOf(region));
  }

  /** The archive that has the latest state. */
  Archive latest() {
    List<Note> notes = notesWithLost(/* needsLatest= */ true);
    return notes.isEmpty() ? archiveIn(MAIN) : archiveOf(notes.getLast());
  }

  /** The shard's snapshots in all places, the latest first. A place is read only in its turn. */
  public Stream<PlacedSnapshot> snapshots() {
    return snapshotsAsOf(Long.MAX_VALUE);
  }

  /** The same, without the places that the shard came to after a time. */
  public Stream<PlacedSnapshot> snapshotsAsOf(long timeMillis) {
    List<Note> notes = notesWithLost(timeMillis == Long.MAX_VALUE);
    return IntStream.iterate(notes.size(), count -> count >= 0, count -> count - 1)
        .filter(count -> count == 0 || notes.get(count - 1).point().timeMillis() <= timeMillis)
        .boxed()
        .flatMap(count -> snapshotsAfter(count, notes).stream())
        .distinct();
  }

  /** The snapshots of the stretch that follows the first {@code count} notes, the latest first. */
  private List<PlacedSnapshot> snapshotsAfter(int count, List<Note> notes) {
    List<Point> noted = notes.stream().map(Note::point).toList();
    List<String> places = Stream.concat(Stream.of(MAIN), notes.stream().map(Note::region)).toList();
    boolean hasReturned = places.indexOf(places.get(count)) < count;
    Archive archive = count == 0 ? archiveIn(MAIN) : archiveOf(notes.get(count - 1));
    List<PlacedSnapshot> snapshots = new ArrayList<>();
    for (Point point : archive.snapshots().reversed()) {
      if (count == notes.size() || !point.isAfter(noted.get(count).position())) {
        snapshots.add(new PlacedSnapshot(archive, point, noted));
      }
      if (hasReturned && !point.isAfter(noted.get(count - 1).position())) {
        break;
      }
    }
    return snapshots;
  }

  /** The stored notes, and then one for each other place that has a later state. */
  private List<Note> notesWithLost(boolean needsLatest) {
    List<Note> notes = notes();
    String noted = notes.isEmpty() ? MAIN : notes.getLast().region();
    Map<String, Chain.Listing> others = new TreeMap<>();
    Stream.concat(Stream.of(MAIN), backup.search().regions().stream())
        .filter(place -> !place.equals(noted))
        .forEach(place -> search(place, notes).ifPresent(it -> others.put(place, it)));
    if (others.isEmpty()) {
      return notes;
    }
    Position end;
    try {
      Archive archive = notes.isEmpty() ? archiveIn(MAIN) : archiveOf(notes.getLast());
      end =
          Stream.concat(archive.listFromNewest().points(), notes.stream().map(Note::point))
              .max(Point.BY_NAME)
              .orElse(Point.START)
              .position();
    } catch (Failure failure) {
      // A reader of an earlier time does not need that place.
      if (needsLatest) {
        throw failure;
      }
      return notes;
    }
    Stream<Note> lost =
        others.entrySet().stream()
            .flatMap(it -> noteFor(it.getKey(), it.getValue(), end).stream())
            .sorted(Comparator.comparing(Note::point, Point.BY_NAME));
    return Stream.concat(notes.stream(), lost).toList();
  }

  /**
   * Empty if the place has no snapshot of the shard. A shard that has notes must not need a place
   * that they do not name, so then it is empty too if the place does not answer. So it is if the
   * main place has no older state to pass for the last, as in a fleet that has just been restored.
   */
  private Optional<Chain.Listing> search(String place, List<Note> notes) {
    Archive archive = archiveIn(place);
    try {
      return backup
          .search()
          .ask(
              place,
              () ->
                  Optional.of(archive)
                      .filter(it -> !it.snapshots().isEmpty())
                      .map(Archive::listFromNewest));
    } catch (Failure failure) {
      if (notes.isEmpty() && !archiveIn(MAIN).snapshots().isEmpty()) {
        throw Code.UNAVAILABLE.because(
            "no note says where shard %s is backed up, and the place of the region %s fails: %s"
                .formatted(shard, place, failure.getMessage()));
      }
      return Optional.empty();
    }
  }

  /** Segments alone are no sign that a place could ever be restored beyond {@code end}. */
  private static Optional<Note> noteFor(String place, Chain.Listing listing, Position end) {
    if (Stream.concat(listing.fromNewest().map(Chain::end).stream(), listing.marks().stream())
        .noneMatch(it -> it.isAfter(end))) {
      return Optional.empty();
    }
    Point first = listing.points().filter(it -> it.isAfter(end)).min(Point.BY_NAME).orElseThrow();
    long timeMillis =
        listing.snapshots().stream()
            .filter(it -> !it.isAfter(first.position()))
            .reduce((_, later) -> later)
            .orElse(first)
            .timeMillis();
    return Optional.of(new Note(new Point(first.position(), timeMillis), place, 0));
  }

  /** A note proves that the place had the shard, so an empty one is not that place. */
  private Archive archiveOf(Note note) {
    String where =
        "the backup of shard %s is in the place of the region %s".formatted(shard, note.region());
    if (!isNamed(note.region())) {
      throw Code.CONFLICT.because(where + ", which the fleet file lacks");
    }
    Archive archive = archiveIn(note.region());
    if (!note.region().equals(MAIN) && !archive.isBegun()) {
      throw Code.UNAVAILABLE.because(where + ", which has nothing of it; is its disk mounted?");
    }
    return archive;
  }

  /**
   * Sends restores to the archive of a leader in this region, which is at {@code point}. Each term
   * needs its own note, since that of a deposed leader in another region may be yet to land.
   *
   * @return a way to ask whether the note is still there
   */
  public BooleanSupplier note(String region, Point point) {
    List<Note> notes = notes();
    if (notes.isEmpty() && backup.regions().isEmpty()) {
      return () -> true;
    }
    boolean isNoted =
        !notes.isEmpty()
            && notes.getLast().region().equals(placeOf(region))
            && notes.getLast().point().term() >= point.term();
    String name = (isNoted ? notes.getLast() : new Note(point, placeOf(region), 0)).name();
    if (!isNoted) {
      backup.store().put(folder(), name, new byte[0]);
    }
    return () -> backup.store().has(folder(), name);
  }

  /** Empties the places that the shard left longer ago than the retention, by both clocks. */
  public void expire(long nowMillis) {
    List<Note> notes = notes();
    long retention = backup.retention().toMillis();
    List<Note> old =
        notes.stream()
            .takeWhile(note -> nowMillis - note.point().timeMillis() >= retention)
            .takeWhile(note ->
                new ArchiveExpiry(backup.catalog()).lastWrittenMillis() - note.writtenMillis()
                    >= retention)
            .toList();
    if (old.isEmpty()) {
      return;
    }
    List<Note> over = old.subList(0, old.size() - 1);
    List<String> needed = notes.stream().skip(over.size()).map(Note::region).toList();
    Stream.concat(Stream.of(MAIN), over.stream().map(Note::region))
        .filter(place -> isNamed(place) && !needed.contains(place))
        .map(this::archiveIn)
        .forEach(archive -> {
          new ArchiveExpiry(archive).eraseIfBefore(old.getLast().point());
          // No host may be left that uploads there.
          new BundledLog(archive).bundles().sweep(nowMillis - retention, nowMillis - retention);
        });
    backup.store().delete(folder(), over.stream().map(Note::name).toList());
  }

  private List<Note> notes() {
    return backup.store().list(folder(), "").map(Note::of).toList();
  }

  private String folder() {
    return archiveIn(MAIN).root() + "/places";
  }

  private String placeOf(String region) {
    return backup.regions().containsKey(region) ? region : MAIN;
  }

  private boolean isNamed(String place) {
    return place.equals(placeOf(place));
  }

  private Archive archiveIn(String place) {
    return new Archive(
        backup.regions().getOrDefault(place, backup.store()),
        backup.fleet() + "/shard-" + shard,
        "shard " + shard,
        backup.level());
  }
}
