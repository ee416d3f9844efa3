package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.wire.raft.Position;

/** One object of a backed-up log: the entries after {@code previous}, up to {@code end}. */
public record Segment(Position previous, Point end, long bytes) {
  /** A segment takes no more entries once it has this many bytes. */
  public static final int FULL_BYTES = 4 << 20;

  static Segment of(BlobStore.Listed object) {
    return new Segment(
        Point.positionIn(object.name(), 3), Point.parse(object.name()), object.bytes());
  }

  String name() {
    return end.name() + "-" + Point.nameOf(previous);
  }

  /** Two leaders may both have uploaded some entries, so segments can overlap. */
  public boolean continues(Point reached) {
    return Point.ORDER.compare(previous, reached.position()) <= 0
        && end.isAfter(reached.position())
        && end.index() > reached.index();
  }
}
