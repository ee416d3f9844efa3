package dev.flotilla.pages;

import static dev.flotilla.pages.VolumeState.isBehind;

import com.google.common.collect.Iterables;
import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells how old a commit is at least, however wrong the clocks were that dated it.
 *
 * <p>A shard has a <em>steady clock</em>: the time that its leaders have counted on their monotonic
 * clocks. It never jumps, and it may miss time but never gains any. An anchor's <em>offset</em> is
 * its date less its steady time, which changes only if the wall clocks jump or the shard is down.
 *
 * <p>Invariant: a commit's own offset is no less than that of the first anchor after it. Steady
 * times never fall along a list, and offsets rise.
 *
 * @param anchors oldest first; the last one is the present
 */
public record DateAnchors(List<DateAnchor> anchors) {
  static final int MAX_ANCHORS = 16;

  public static DateAnchor anchor(long steadyMillis, long dateMillis) {
    return DateAnchor.newBuilder().setSteadyMillis(steadyMillis).setDateMillis(dateMillis).build();
  }

  public static long offset(DateAnchor anchor) {
    return anchor.getDateMillis() - anchor.getSteadyMillis();
  }

  /**
   * A shard's logged anchors, at a later steady time. With no anchor, any commit may be from just
   * now, so the date counts as 0.
   */
  public static DateAnchors at(long steadyMillis, List<DateAnchor> logged) {
    long dateMillis = logged.isEmpty() ? 0 : steadyMillis + offset(logged.getLast());
    return new DateAnchors(logged).followedBy(anchor(steadyMillis, dateMillis));
  }

  public DateAnchors followedBy(DateAnchor next) {
    return reduced(Iterables.concat(anchors, List.of(next)));
  }

  /** Every commit of the volume that has this date or an earlier one is at least that old. */
  public long dateOfAge(Volume volume, long ageMillis) {
    long steadyMillis = anchors.getLast().getSteadyMillis() - ageMillis;
    DateAnchor next =
        ofCommitsIn(volume).stream()
            .filter(anchor -> anchor.getSteadyMillis() >= steadyMillis)
            .findFirst()
            .orElseThrow();
    return steadyMillis + offset(next);
  }

  /** The volume with the anchors that its history needs in another shard. */
  public Volume sendWith(Volume volume) {
    List<DateAnchor> needed = new ArrayList<>(ofCommitsIn(volume));
    boolean hasHistory = volume.getHead().getVersion() > volume.getFloor().getVersion();
    long oldestMillis = hasHistory ? volume.getFloor().getTimeMillis() : Long.MAX_VALUE;
    while (needed.size() > 1
        && needed.getFirst().getSteadyMillis() + offset(needed.get(1)) <= oldestMillis) {
      needed.removeFirst();
    }
    return volume.toBuilder().clearDateAnchors().addAllDateAnchors(needed).build();
  }

  /**
   * Puts the anchors of a volume that was sent onto the steady clock of the shard that takes it.
   */
  public static Volume receive(Volume sent, long steadyMillis) {
    long shift = steadyMillis - sent.getDateAnchorsList().getLast().getSteadyMillis();
    Volume.Builder volume = sent.toBuilder();
    volume
        .getDateAnchorsBuilderList()
        .forEach(it -> it.setSteadyMillis(it.getSteadyMillis() + shift));
    return volume.build();
  }

  /** What a shard's clocks did before a volume arrived has no bearing on it. */
  private List<DateAnchor> ofCommitsIn(Volume volume) {
    List<DateAnchor> brought = volume.getDateAnchorsList();
    if (brought.isEmpty()) {
      return anchors;
    }
    long arrivalMillis = brought.getLast().getSteadyMillis();
    Iterable<DateAnchor> since =
        Iterables.filter(anchors, it -> it.getSteadyMillis() > arrivalMillis);
    return reduced(Iterables.concat(brought, since, List.of(anchors.getLast()))).anchors;
  }

  /** Merges the anchors that have no jump ahead between them, and then any that are too many. */
  private static DateAnchors reduced(Iterable<DateAnchor> all) {
    List<DateAnchor> kept = new ArrayList<>();
    for (DateAnchor anchor : all) {
      kept.add(anchor);
      while (kept.size() > 1
          && !isBehind(offset(kept.get(kept.size() - 2)), offset(kept.getLast()))) {
        mergeWithNext(kept, kept.size() - 2);
      }
      if (kept.size() > MAX_ANCHORS) {
        mergeWithNext(kept, leastMissed(kept));
      }
    }
    return new DateAnchors(List.copyOf(kept));
  }

  /** The lesser offset holds for both, which can only keep history for longer. */
  private static void mergeWithNext(List<DateAnchor> anchors, int index) {
    long offset = Math.min(offset(anchors.remove(index)), offset(anchors.get(index)));
    long steadyMillis = anchors.get(index).getSteadyMillis();
    anchors.set(index, anchor(steadyMillis, steadyMillis + offset));
  }

  /**
   * The anchor whose merging takes the smallest share off any commit's age. It is never the first,
   * whose offset would then move along with each new anchor, so that nothing ever grew old.
   */
  private static int leastMissed(List<DateAnchor> anchors) {
    long now = anchors.getLast().getSteadyMillis();
    return IntStream.range(1, anchors.size() - 2)
        .boxed()
        .min(
            Comparator.comparingDouble(index -> {
              long until = anchors.get(index + 1).getSteadyMillis();
              long span = until - anchors.get(index - 1).getSteadyMillis();
              long jumps = offset(anchors.get(index + 2)) - offset(anchors.get(index));
              return Math.min(span, jumps) / (now - until + 1.0);
            }))
        .orElseThrow();
  }
}
