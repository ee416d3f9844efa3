package dev.flotilla.raft.core;

import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.List;

/**
 * Holds a replica back from deleting what may be the last copy of confirmed writes, until {@code
 * SetAside} has saved it. Raft alone never deletes such writes, but a shard's history can fork.
 */
public final class GivingUp {
  /** Whoever was held back asks again well within this time. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Raft raft;
  private Position saved = Positions.NONE;
  private long awaitedUntil;
  private Membership learned = Membership.getDefaultInstance();

  GivingUp(Raft raft) {
    this.raft = raft;
  }

  /** Notes a membership that the log lacks, since it tells how its era began. */
  public void learn(Membership membership) {
    if (Memberships.isNewer(membership, learned)) {
      learned = membership;
    }
  }

  /** Whether the copy may make way now for the history that has this membership. */
  boolean mayYieldTo(Membership other) {
    long wholeSinceEra =
        other.hasHealedFrom() ? other.getHealedFrom() : Positions.eraOf(other.getPosition());
    boolean mayHaveForked =
        Positions.eraOf(raft.log.last()) < wholeSinceEra
            || raft.hardState.halt() != null
            || raft.log.membership().getVotersList().equals(List.of(raft.node.name()));
    return !mayHaveForked || mayYield();
  }

  /** The same, for the present leader's history. An era of unknown origin is no healing. */
  boolean mayYieldToLeader() {
    long era = HardState.era(raft.term());
    return mayYieldTo(
        Positions.eraOf(learned.getPosition()) == era
            ? learned
            : Membership.newBuilder().setPosition(Positions.startOfEra(era)).build());
  }

  /** The same, for a history that is known to be another one. */
  boolean mayYield() {
    if (raft.condition() == Condition.ABSENT || raft.log.last().equals(saved)) {
      return true;
    }
    awaitedUntil = raft.now() + PATIENCE_NANOS;
    return false;
  }

  public boolean isAwaited() {
    return raft.now() < awaitedUntil;
  }

  /** The state and the log up to {@code last} are durable outside the store. */
  public void onSaved(Position last) {
    saved = last;
    awaitedUntil = 0;
  }
}
