package dev.flotilla.backup.archive;

import com.google.common.base.CharMatcher;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.wire.backup.Entries;
import dev.flotilla.wire.backup.Section;
import dev.flotilla.wire.raft.Position;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a backed-up log: the entries after {@code previous}, up to {@code end}.
 *
 * @param bytes those of its entries, or of its object if its name does not say
 * @param stored how far the log was in the store when its upload began, if its name says. Uploads
 *     overlap, so that may be before {@code previous}.
 * @param bundled its entries, if it is no object of its own: see {@link BundledLog}
 */
public record Segment(
    Position previous,
    Point end,
    long bytes,
    @Nullable Position stored,
    @Nullable Entries bundled) {
  /** A segment takes no more entries once it has this many bytes. */
  public static final int FULL_BYTES = 4 << 20;

  private static final int FIELDS_OF_SHORT_NAME = 5;

  /** With a name of every level. */
  public Segment(Position previous, Point end, long bytes) {
    this(previous, end, bytes, null, null);
  }

  /** With a name of {@link Archive#SHARING_LEVEL}. */
  public Segment(Position previous, Point end, long bytes, Position stored) {
    this(previous, end, bytes, stored, null);
  }

  static Segment of(BlobStore.Listed object) {
    String name = object.name();
    Position previous = Point.positionIn(name, 3);
    return CharMatcher.is('-').countIn(name) < FIELDS_OF_SHORT_NAME
        ? new Segment(previous, Point.parse(name), object.bytes())
        : new Segment(
            previous, Point.parse(name), Point.numberIn(name, 5), Point.positionIn(name, 6));
  }

  static Segment of(Section section) {
    Entries entries = section.getEntries();
    return new Segment(
        section.getPrevious(),
        BundledLog.endOf(section),
        entries.getSerializedSize(),
        null,
        entries);
  }

  String name() {
    String name = end.name() + "-" + Point.nameOf(previous);
    return stored == null
        ? name
        : String.format(Locale.ROOT, "%s-%016x-%s", name, bytes, Point.nameOf(stored));
  }

  /** Two leaders may both have uploaded some entries, so segments can overlap. */
  public boolean continues(Point reached) {
    return Point.ORDER.compare(previous, reached.position()) <= 0
        && end.isAfter(reached.position())
        && end.index() > reached.index();
  }

  /**
   * Whether it may just have landed before the segments that lead to it from {@code reached}. It
   * then does not show that the store has lost any.
   */
  boolean mayHaveOvertaken(Position reached) {
    return stored != null && Point.ORDER.compare(stored, reached) <= 0;
  }
}
