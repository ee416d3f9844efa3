package dev.flotilla.backup.archive;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import java.time.Instant;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A committed entry of a log, and a time at which the log had no later one.
 *
 * <p>Positions sort by term and then by index, and so do the names. A shard that is overridden or
 * restored goes on in a higher term, so the history that has won always sorts last.
 */
public record Point(Position position, long timeMillis) {
  static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::getTerm).thenComparingLong(Position::getIndex);

  /** The order of their names. */
  public static final Comparator<Point> BY_NAME =
      Comparator.comparing((Point it) -> it.position, ORDER).thenComparingLong(Point::timeMillis);

  /** Before every entry. */
  static final Point START = new Point(Position.getDefaultInstance(), 0);

  private static final Pattern NUMBER = Pattern.compile("[0-9a-f]{16}");

  /** The point with which a name starts. */
  static Point parse(String name) {
    return new Point(positionIn(name, 0), numberIn(name, 2));
  }

  public static Position position(long term, long index) {
    return Position.newBuilder().setTerm(term).setIndex(index).build();
  }

  static Position positionIn(String name, int field) {
    return position(numberIn(name, field), numberIn(name, field + 1));
  }

  static String nameOf(Position position) {
    return String.format(Locale.ROOT, "%016x-%016x", position.getTerm(), position.getIndex());
  }

  String name() {
    return String.format(Locale.ROOT, "%s-%016x", nameOf(position), timeMillis);
  }

  public long term() {
    return position.getTerm();
  }

  /** It rises when a shard is overridden or restored, and so may have given up entries. */
  public long era() {
    return Restoration.eraOf(term());
  }

  public long index() {
    return position.getIndex();
  }

  public boolean isAfter(Position other) {
    return ORDER.compare(position, other) > 0;
  }

  public Instant time() {
    return Instant.ofEpochMilli(timeMillis);
  }

  static long numberIn(String name, int field) {
    String digits = Iterables.get(Splitter.on('-').split(name), field, "");
    if (!NUMBER.matcher(digits).matches()) {
      throw Code.CONFLICT.because("the backup holds an object that is not Flotilla's: " + name);
    }
    return Long.parseUnsignedLong(digits, 16);
  }
}
