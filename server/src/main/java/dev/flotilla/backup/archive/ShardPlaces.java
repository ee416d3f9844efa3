package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one shard has been backed up. A leader uploads to the place of its own region, so a shard
 * that is led from another region begins an archive there.
 *
 * <p>Once that archive can be restored, the leader leaves a note in the main place, named {@code
 * places/POINT-REGION}. The last note says where the latest state is, so a restore never needs a
 * place that the shard has left. With no note, that is the main place.
 */
public record ShardPlaces(Backup backup, int shard) {
  /** The region in a note that points to the main place. */
  private static final String MAIN = "";

  /** The point has the leader's position, and the time of the snapshot that it went on from. */
  private record Note(BlobStore.Listed object) {
    Point point() {
      return Point.parse(object.name());
    }

    String region() {
      return object.name().substring(point().name().length() + 1);
    }
  }

  /** The archive that a leader in this region writes. */
  public Archive forLeaderIn(String region) {
    return archiveIn(placeOf(region));
  }

  /** The archive that has the latest state. */
  Archive latest() {
    List<Note> notes = notes();
    return notes.isEmpty() ? archiveIn(MAIN) : archiveOf(notes.getLast());
  }

  /** The shard's snapshots in all places, the latest first. A place is read only in its turn. */
  public Stream<PlacedSnapshot> snapshots() {
    return snapshotsAsOf(Long.MAX_VALUE);
  }

  /** The same, without the places that the shard came to after a time. */
  public Stream<PlacedSnapshot> snapshotsAsOf(long timeMillis) {
    List<Note> notes = notes();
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
   */
  public void note(String region, Point point) {
    List<Note> notes = notes();
    boolean isNoted =
        notes.isEmpty()
            ? backup.regions().isEmpty()
            : notes.getLast().region().equals(placeOf(region))
                && notes.getLast().point().term() >= point.term();
    if (!isNoted) {
      backup.store().put(folder(), point.name() + "-" + placeOf(region), new byte[0]);
    }
  }

  /** Empties the places that the shard left longer ago than the retention, by both clocks. */
  public void expire(long nowMillis) {
    List<Note> notes = notes();
    long retention = backup.retention().toMillis();
    List<Note> old =
        notes.stream()
            .takeWhile(note -> nowMillis - note.point().timeMillis() >= retention)
            .takeWhile(note ->
                new ArchiveExpiry(backup.catalog()).lastWrittenMillis()
                        - note.object().writtenMillis()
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
          new BundledLog(archive).bundles().sweep(nowMillis - retention);
        });
    backup.store().delete(folder(), over.stream().map(note -> note.object().name()).toList());
  }

  private List<Note> notes() {
    return backup.store().list(folder(), "").map(Note::new).toList();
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
