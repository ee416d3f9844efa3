package dev.flotilla.raft.core;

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
  private boolean isGuarded;
  private Position saved = Positions.NONE;
  private long awaitedUntil;

  GivingUp(Raft raft) {
    this.raft = raft;
  }

  /** Without this, the shard's state counts as one that can be made again. */
  public void guard() {
    isGuarded = true;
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

  /** The same, for a history that is known to be another one. */
  boolean mayYield() {
    if (!isGuarded || raft.condition() == Condition.ABSENT || raft.log.last().equals(saved)) {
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
