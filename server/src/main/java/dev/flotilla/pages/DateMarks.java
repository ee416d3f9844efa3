package dev.flotilla.pages;

import static dev.flotilla.pages.VolumeState.isBehind;

import com.google.common.collect.Iterables;
import dev.flotilla.wire.pages.DateMark;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells how old a commit is at least, however wrong the clocks were that dated it.
 *
 * <p>A shard has a <em>steady clock</em>: the time that its leaders have counted on their monotonic
 * clocks. It never jumps, and it may miss time but never gains any. A mark's <em>offset</em> is its
 * date less its steady time, which changes only if the wall clocks jump or the shard is down.
 *
 * <p>Invariant: a commit's own offset is no less than that of the first mark after it. Steady times
 * never fall along a list, and offsets rise.
 *
 * @param marks oldest first; the last one is the present
 */
public record DateMarks(List<DateMark> marks) {
  static final int MAX_MARKS = 16;

  public static DateMark mark(long steadyMillis, long dateMillis) {
    return DateMark.newBuilder().setSteadyMillis(steadyMillis).setDateMillis(dateMillis).build();
  }

  public static long offset(DateMark mark) {
    return mark.getDateMillis() - mark.getSteadyMillis();
  }

  /**
   * A shard's logged marks, at a later steady time. With no mark, any commit may be from just now,
   * so the date counts as 0.
   */
  public static DateMarks at(long steadyMillis, List<DateMark> logged) {
    long dateMillis = logged.isEmpty() ? 0 : steadyMillis + offset(logged.getLast());
    return new DateMarks(logged).followedBy(mark(steadyMillis, dateMillis));
  }

  public DateMarks followedBy(DateMark next) {
    return reduced(Iterables.concat(marks, List.of(next)));
  }

  /** Every commit of the volume that has this date or an earlier one is at least that old. */
  public long dateOfAge(Volume volume, long ageMillis) {
    long steadyMillis = marks.getLast().getSteadyMillis() - ageMillis;
    DateMark next =
        ofCommitsIn(volume).stream()
            .filter(mark -> mark.getSteadyMillis() >= steadyMillis)
            .findFirst()
            .orElseThrow();
    return steadyMillis + offset(next);
  }

  /** The volume with the marks that its history needs in another shard. */
  public Volume sendWith(Volume volume) {
    List<DateMark> needed = new ArrayList<>(ofCommitsIn(volume));
    boolean hasHistory = volume.getHead().getVersion() > volume.getFloor().getVersion();
    long oldestMillis = hasHistory ? volume.getFloor().getTimeMillis() : Long.MAX_VALUE;
    while (needed.size() > 1
        && needed.getFirst().getSteadyMillis() + offset(needed.get(1)) <= oldestMillis) {
      needed.removeFirst();
    }
    return volume.toBuilder().clearDateMarks().addAllDateMarks(needed).build();
  }

  /** Puts the marks of a volume that was sent onto the steady clock of the shard that takes it. */
  public static Volume receive(Volume sent, long steadyMillis) {
    long shift = steadyMillis - sent.getDateMarksList().getLast().getSteadyMillis();
    Volume.Builder volume = sent.toBuilder();
    volume
        .getDateMarksBuilderList()
        .forEach(it -> it.setSteadyMillis(it.getSteadyMillis() + shift));
    return volume.build();
  }

  /** What a shard's clocks did before a volume arrived has no bearing on it. */
  private List<DateMark> ofCommitsIn(Volume volume) {
    List<DateMark> brought = volume.getDateMarksList();
    if (brought.isEmpty()) {
      return marks;
    }
    long arrivalMillis = brought.getLast().getSteadyMillis();
    Iterable<DateMark> since = Iterables.filter(marks, it -> it.getSteadyMillis() > arrivalMillis);
    return reduced(Iterables.concat(brought, since, List.of(marks.getLast()))).marks;
  }

  /** Merges the marks that have no jump ahead between them, and then any that are too many. */
  private static DateMarks reduced(Iterable<DateMark> all) {
    List<DateMark> kept = new ArrayList<>();
    for (DateMark mark : all) {
      kept.add(mark);
      while (kept.size() > 1
          && !isBehind(offset(kept.get(kept.size() - 2)), offset(kept.getLast()))) {
        mergeWithNext(kept, kept.size() - 2);
      }
      if (kept.size() > MAX_MARKS) {
        mergeWithNext(kept, leastMissed(kept));
      }
    }
    return new DateMarks(List.copyOf(kept));
  }

  /** The lesser offset holds for both, which can only keep history for longer. */
  private static void mergeWithNext(List<DateMark> marks, int index) {
    long offset = Math.min(offset(marks.remove(index)), offset(marks.get(index)));
    long steadyMillis = marks.get(index).getSteadyMillis();
    marks.set(index, mark(steadyMillis, steadyMillis + offset));
  }

  /**
   * The mark whose merging takes the smallest share off any commit's age. It is never the first,
   * whose offset would then move along with each new mark, so that nothing ever grew old.
   */
  private static int leastMissed(List<DateMark> marks) {
    long now = marks.getLast().getSteadyMillis();
    return IntStream.range(1, marks.size() - 2)
        .boxed()
        .min(
            Comparator.comparingDouble(index -> {
              long until = marks.get(index + 1).getSteadyMillis();
              long span = until - marks.get(index - 1).getSteadyMillis();
              long jumps = offset(marks.get(index + 2)) - offset(marks.get(index));
              return Math.min(span, jumps) / (now - until + 1.0);
            }))
        .orElseThrow();
  }
}
