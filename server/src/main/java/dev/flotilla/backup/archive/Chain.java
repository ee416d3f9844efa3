package dev.flotilla.backup.archive;

import static java.util.stream.Collectors.joining;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot, and the segments that follow on from it with no gap. It is the one judge of how far
 * an archive can be restored: the uploader's claim, {@code verify} and every restore go by it.
 *
 * @param completeMillis it has all that was acknowledged before this time
 * @param beyond the first point in the archive that it does not reach
 * @param isMarked false for an archive of the first release, which does not say for how long a log
 *     stayed idle after its last segment
 * @param damage the objects that are known to be unreadable, and may be the cause of a gap
 */
public record Chain(
    Archive archive,
    Point snapshot,
    List<Segment> segments,
    long completeMillis,
    @Nullable Point beyond,
    boolean isMarked,
    List<Failure> damage) {

  /** The promise: how far a backup may be behind. */
  public static final Duration MAX_LAG = Duration.ofSeconds(10);

  /** What an archive lists. Its marks and its log include what is {@code bundled}. */
  public record Listing(
      Archive archive,
      List<Point> marks,
      List<Point> snapshots,
      List<Segment> log,
      BundledLog.Found bundled) {
    public Stream<Point> points() {
      return Stream.of(marks.stream(), snapshots.stream(), log.stream().map(Segment::end))
          .flatMap(points -> points);
    }

    /** Empty if there is no snapshot. */
    public Optional<Chain> fromNewest() {
      return snapshots.isEmpty() ? Optional.empty() : Optional.of(from(snapshots.getLast()));
    }

    /**
     * The same as {@link #from}, but a newest snapshot that the log has yet to come up to is no
     * gap.
     */
    public Chain forReaderFrom(Point snapshot) {
      Chain chain = from(snapshot);
      if (!chain.isAboutToReach(snapshots.getLast())) {
        return chain;
      }
      List<Point> earlier = snapshots.subList(0, snapshots.size() - 1);
      Chain without = new Listing(archive, marks, earlier, log, bundled).from(snapshot);
      return without.beyond() == null ? without : chain;
    }

    /** The time of the last mark that a chain reaches, or 0. */
    public long markedMillis(Chain chain) {
      return marks.stream()
          .filter(it -> !it.isAfter(chain.end().position()))
          .max(Point.BY_NAME)
          .map(it -> Math.min(it.timeMillis(), chain.completeMillis()))
          .orElse(0L);
    }

    public Chain from(Point snapshot) {
      List<Segment> segments = new ArrayList<>();
      Point reached = snapshot;
      for (Segment segment : log) {
        if (segment.continues(reached)) {
          segments.add(segment);
          reached = segment.end();
        }
      }
      var end = reached.position();
      return new Chain(
          archive,
          snapshot,
          segments,
          points()
              .filter(it -> it.position().equals(end))
              .mapToLong(Point::timeMillis)
              .max()
              .orElseThrow(),
          Stream.of(
                  marks.stream(),
                  snapshots.stream(),
                  log.stream().filter(it -> !it.mayHaveOvertaken(end)).map(Segment::end),
                  bundled.beyond().stream())
              .flatMap(points -> points)
              .filter(it -> it.isAfter(end))
              .min(Comparator.comparing(Point::name))
              .orElse(null),
          !marks.isEmpty(),
          bundled.damage());
    }
  }

  public Point end() {
    return segments.isEmpty() ? snapshot : segments.getLast().end();
  }

  public Instant completeAsOf() {
    return Instant.ofEpochMilli(completeMillis);
  }

  public long logBytes() {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  /**
   * The same, with only the segments that can hold what was committed by a time. Times need not
   * rise, and in the first release a deposed leader gave its last segment too late a time. A clock
   * that goes back gives a commit an earlier date than the segment before it, hence the margin.
   */
  public Chain until(long timeMillis) {
    int count = segments.size();
    for (int i = segments.size() - 1;
        i > 0 && segments.get(i).end().timeMillis() - MAX_LAG.toMillis() >= timeMillis;
        i--) {
      Point before = segments.get(i - 1).end();
      if (before.timeMillis() >= timeMillis && before.term() == segments.get(i).end().term()) {
        count = i;
      }
    }
    return new Chain(
        archive, snapshot, segments.subList(0, count), completeMillis, beyond, isMarked, damage);
  }

  /** The same, up to a segment that cannot be read. */
  public Chain endingBefore(Segment unreadable, Failure cause) {
    List<Segment> kept = segments.subList(0, segments.indexOf(unreadable));
    long millis = (kept.isEmpty() ? snapshot : kept.getLast().end()).timeMillis();
    return new Chain(archive, snapshot, kept, millis, unreadable.end(), isMarked, List.of(cause));
  }

  /** The same, of a log that has also been at points of which this archive knows nothing. */
  Chain knowing(List<Point> elsewhere) {
    Point first =
        Stream.concat(Stream.ofNullable(beyond), elsewhere.stream())
            .filter(it -> it.isAfter(end().position()))
            .min(Comparator.comparing(Point::name))
            .orElse(null);
    return new Chain(archive, snapshot, segments, completeMillis, first, isMarked, damage);
  }

  /** Whether all that lies beyond is a snapshot so new that the log has yet to come up to it. */
  boolean isAboutToReach(Point later) {
    return later.equals(beyond)
        && later.era() == end().era()
        && later.timeMillis() - completeMillis <= MAX_LAG.toMillis();
  }

  /** Why it may lack something that was acknowledged before a time, as far as can be known. */
  Optional<Failure> shortOf(long timeMillis) {
    if (timeMillis <= completeMillis || (beyond == null && !isMarked)) {
      return Optional.empty();
    }
    String lack = beyond == null ? "reaches only to" : "has a gap after";
    return Optional.of(
        Code.NOT_FOUND.because(
            "the backup of %s %s %s%s".formatted(archive.title(), lack, completeAsOf(), causes())));
  }

  public void checkReaches(long timeMillis) {
    shortOf(timeMillis)
        .ifPresent(failure -> {
          throw failure;
        });
  }

  /** Refuses unless it leads to the last state that the archive knows of. */
  public void checkIsLatest() {
    gap()
        .ifPresent(failure -> {
          throw failure;
        });
  }

  /** Why it does not lead to that state. */
  public Optional<Failure> gap() {
    return Optional.ofNullable(beyond)
        .map(rest ->
            Code.CONFLICT.because(
                ("the backup of %s has a gap after %s, and no snapshot leads on to the rest, which"
                        + " is the objects in %s whose names sort from %s on%s")
                    .formatted(
                        archive.title(),
                        completeAsOf(),
                        archive.root(),
                        Point.nameOf(rest.position()),
                        causes())));
  }

  private String causes() {
    return damage.stream().map(it -> "; " + it.getMessage()).collect(joining());
  }
}
