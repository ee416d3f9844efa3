package dev.flotilla.fleet;

import dev.flotilla.wire.catalog.NamedHeir;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A shard's number tells its kind. Numbers start at 1 and are never reused. */
public final class Shards {
  /** From here on a placement has the membership with which its shard's last move ended. */
  public static final int SETTLED_LEVEL = 6;

  /** Lower numbers are the usage ledger's. */
  public static final int FIRST_DATA_SHARD = 1_000;

  /** The voters of a shard, in a fleet that has so many hosts. */
  public static final int MEMBERS = 3;

  /** Shorter than it takes to lose a shard again, and long enough for an era to fit an int. */
  private static final long ERA_MILLIS = 2_000;

  private Shards() {}

  /**
   * The era for a shard that is overridden or founded anew. The clock covers for a catalog that
   * lacks the shard's last era: one that was restored, or that a release up to 0.3.0 wrote.
   */
  public static int nextEra(int lastKnown, long wallMillis) {
    return Math.max(lastKnown + 1, Math.toIntExact(wallMillis / ERA_MILLIS));
  }

  /** The last era in which the shard has had a leader. */
  public static int ledEra(Placement shard) {
    return shard.hasPending() ? shard.getPending().getLedEra() : shard.getEra();
  }

  /** The heir of an override that is open. Its era needs no sequencer, to begin or to serve. */
  public static Optional<NamedHeir> namedHeir(Placement shard) {
    return shard.getPending().getHeirsList().stream()
        .filter(it -> it.getEra() == shard.getEra())
        .findAny();
  }

  /** Whether every later override will know that this era may have confirmed writes. */
  public static boolean mayServe(Placement shard, long era) {
    return era == shard.getEra() && (!shard.hasPending() || namedHeir(shard).isPresent());
  }

  /** The last era with a leader that an override or a restore began, and not a healing. */
  public static int wholeSinceEra(Placement shard) {
    return shard.hasHealedFrom() ? shard.getHealedFrom() : ledEra(shard);
  }

  /**
   * Like {@link #wholeSinceEra}, or that of an open override which may have served without the
   * sequencer.
   */
  public static int lastServedLossEra(Placement shard) {
    return shard.getPending().getHeirsList().stream()
        .filter(NamedHeir::getMayLose)
        .mapToInt(NamedHeir::getEra)
        .reduce(wholeSinceEra(shard), Math::max);
  }

  /**
   * Like {@link #lastServedLossEra}, or that of any override or restore that is still under way.
   */
  public static int lastLossEra(Placement shard) {
    return shard.hasPending() && !shard.getPending().getHeals()
        ? shard.getEra()
        : wholeSinceEra(shard);
  }

  /** The members, and then those that are joining, which may have the best copy or the only one. */
  public static List<String> holders(Placement shard) {
    return Stream.concat(shard.getMembersList().stream(), shard.getWantedMembersList().stream())
        .distinct()
        .toList();
  }

  /** Whether the members, or the wanted members, have no majority outside a region. */
  public static boolean needsRegion(Placement shard, String region, Topology topology) {
    return Stream.of(shard.getMembersList(), shard.getWantedMembersList())
        .filter(nodes -> !nodes.isEmpty())
        .anyMatch(nodes ->
            2 * nodes.stream().filter(it -> topology.node(it).region().equals(region)).count()
                >= nodes.size());
  }

  /** What callers and the status are told of a shard that has halted. */
  public static String describeHalt(int shard) {
    return "shard "
        + shard
        + " has lost confirmed writes, and is halted until an operator overrides it";
  }

  public static boolean isLedger(int shard) {
    return shard < FIRST_DATA_SHARD;
  }
}
