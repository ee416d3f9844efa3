package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Membership;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica's question to a quorum of routing replicas, for what the members that it knows may all
 * have missed: a later era, or a move. That needs no sequencer. Both are true whoever tells of
 * them, so a catalog that is behind does no harm.
 */
final class CatalogQuestion {
  private final Raft raft;
  private @Nullable CompletableFuture<Placement> call;

  CatalogQuestion(Raft raft) {
    this.raft = raft;
  }

  /**
   * Asks, unless a call is under way or has been answered. Once it has, the replica enters the
   * catalog's era.
   *
   * @return the membership with which that era's last move ended, which has no position if there
   *     was none; or nothing, until the catalog has answered
   */
  Optional<Membership> poll() {
    if (call == null || call.isCompletedExceptionally()) {
      call = raft.node.catalog().apply(raft.shard);
    }
    if (!call.isDone() || call.isCompletedExceptionally()) {
      return Optional.empty();
    }
    Placement published = call.resultNow();
    raft.enterEra(published.getEra());
    // An override may have given up a membership of an earlier era.
    boolean holds = Positions.eraOf(published.getSettled().getPosition()) == published.getEra();
    return Optional.of(holds ? published.getSettled() : Membership.getDefaultInstance());
  }

  /** The next answer is to be from after this call. */
  void renew() {
    call = null;
  }
}
