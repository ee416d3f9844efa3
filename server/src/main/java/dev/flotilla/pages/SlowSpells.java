package dev.flotilla.pages;

import static dev.flotilla.pages.VolumeState.isBehind;
import static java.util.Comparator.comparingLong;

import dev.flotilla.wire.pages.SlowSpell;
import dev.flotilla.wire.pages.Volume;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists of {@link SlowSpell}s, which a shard keeps, and a volume brings from its earlier shards.
 */
public final class SlowSpells {
  private static final int MOST = 8;

  private SlowSpells() {}

  public static SlowSpell of(long untilMillis, long lagMillis) {
    return SlowSpell.newBuilder().setUntilMillis(untilMillis).setLagMillis(lagMillis).build();
  }

  /** Oldest first. Past a few, the oldest count as one, which only keeps history for longer. */
  public static List<SlowSpell> joined(List<SlowSpell> some, List<SlowSpell> others) {
    List<SlowSpell> all = new ArrayList<>(some);
    others.stream().filter(it -> !some.contains(it)).forEach(all::add);
    all.sort(comparingLong(SlowSpell::getUntilMillis));
    while (all.size() > MOST) {
      long lag = Math.max(all.removeFirst().getLagMillis(), all.getFirst().getLagMillis());
      all.set(0, of(all.getFirst().getUntilMillis(), lag));
    }
    return all;
  }

  /** The volume with these spells too, and with none that is older than its history. */
  public static Volume addedTo(Volume volume, List<SlowSpell> spells) {
    boolean hasHistory = volume.getHead().getVersion() > volume.getFloor().getVersion();
    List<SlowSpell> kept =
        joined(volume.getSlowSpellsList(), spells).stream()
            .filter(it -> hasHistory && it.getUntilMillis() > volume.getFloor().getTimeMillis())
            .toList();
    return volume.toBuilder().clearSlowSpells().addAllSlowSpells(kept).build();
  }

  /**
   * How early a commit that was made after {@code sinceMillis} may be dated. A spell that ends in
   * the future was a jump to a wrong time, which has been taken back.
   */
  public static long lagSince(List<SlowSpell> spells, long sinceMillis, long wallMillis) {
    return spells.stream()
        .filter(it -> it.getUntilMillis() > sinceMillis)
        .filter(it -> !isBehind(wallMillis, it.getUntilMillis()))
        .mapToLong(SlowSpell::getLagMillis)
        .max()
        .orElse(0);
  }
}
