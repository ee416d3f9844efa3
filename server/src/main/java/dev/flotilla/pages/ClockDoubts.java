package dev.flotilla.pages;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.pages.ClockDoubt;
import dev.flotilla.wire.pages.Volume;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The spans of time in which commits may have wrong dates, because other nodes' clocks contradicted
 * those that dated them. A doubt is <em>open</em>, and has no end, while that lasts.
 *
 * @param spans oldest first, and apart from each other
 */
public record ClockDoubts(List<ClockDoubt> spans) {
  /** From this level on, shards log them and moves carry them. */
  public static final int LEVEL = 6;

  public static final ClockDoubts NONE = new ClockDoubts(List.of());

  /** The end of an open doubt. */
  public static final long OPEN = Long.MAX_VALUE;

  /** Past this, the oldest two count as one. */
  static final int MAX_SPANS = 64;

  public static ClockDoubt span(long fromMillis, long untilMillis, long errorMillis) {
    return ClockDoubt.newBuilder()
        .setFromMillis(fromMillis)
        .setUntilMillis(untilMillis)
        .setErrorMillis(errorMillis)
        .build();
  }

  /** Joining two spans only ever widens a doubt. */
  public ClockDoubts with(List<ClockDoubt> more) {
    List<ClockDoubt> joined = new ArrayList<>();
    for (ClockDoubt next :
        Ordering.from(Comparator.comparingLong(ClockDoubt::getFromMillis))
            .sortedCopy(Iterables.concat(spans, more))) {
      boolean overlaps =
          !joined.isEmpty() && next.getFromMillis() <= joined.getLast().getUntilMillis();
      joined.add(overlaps ? join(joined.removeLast(), next) : next);
    }
    while (joined.size() > MAX_SPANS) {
      joined.addFirst(join(joined.removeFirst(), joined.removeFirst()));
    }
    return new ClockDoubts(List.copyOf(joined));
  }

  /** Ends the open doubt, for clocks that are right from this time on. */
  public ClockDoubts closedAt(long millis) {
    return new ClockDoubts(
        spans.stream().map(it -> it.getUntilMillis() == OPEN ? endingAt(it, millis) : it).toList());
  }

  /** The volume with the doubts that bear on its history, for another shard to take. */
  public Volume sendWith(Volume volume) {
    long headMillis = volume.getHead().getTimeMillis();
    List<ClockDoubt> needed =
        with(volume.getClockDoubtsList()).spans.stream()
            .filter(it -> it.getFromMillis() <= headMillis + it.getErrorMillis())
            .filter(it -> it.getUntilMillis() >= volume.getFloor().getTimeMillis())
            .toList();
    return volume.toBuilder()
        .clearClockDoubts()
        .addAllClockDoubts(new ClockDoubts(needed).closedAt(headMillis).spans)
        .build();
  }

  /** How far off the dates around a time may be, or 0. */
  public long errorMillisAt(long millis) {
    return around(millis).mapToLong(ClockDoubt::getErrorMillis).max().orElse(0);
  }

  public boolean isOpenAt(long millis) {
    return around(millis).anyMatch(it -> it.getUntilMillis() == OPEN);
  }

  /** For a restore of a database that has a commit within the error of that time. */
  public Failure refusal(String database, long millis) {
    return Code.BAD_REQUEST.because(
        "its hosts' clocks were %s ms off, so it is not known which writes to %s came before %s"
            .formatted(errorMillisAt(millis), database, Instant.ofEpochMilli(millis)));
  }

  private Stream<ClockDoubt> around(long millis) {
    return spans.stream()
        .filter(it -> it.getFromMillis() <= millis && millis <= it.getUntilMillis());
  }

  /** A commit from that time may be dated later by the error. */
  private static ClockDoubt endingAt(ClockDoubt open, long millis) {
    long untilMillis = Math.max(open.getFromMillis(), millis + open.getErrorMillis());
    return open.toBuilder().setUntilMillis(untilMillis).build();
  }

  private static ClockDoubt join(ClockDoubt one, ClockDoubt other) {
    return span(
        Math.min(one.getFromMillis(), other.getFromMillis()),
        Math.max(one.getUntilMillis(), other.getUntilMillis()),
        Math.max(one.getErrorMillis(), other.getErrorMillis()));
  }
}
