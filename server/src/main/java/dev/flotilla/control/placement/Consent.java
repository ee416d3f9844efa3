package dev.flotilla.control.placement;

import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.raft.Copy;

/**
 * Whether the loss that an operator has {@code accepted} lets an override go on from some copies.
 */
record Consent(Copies copies, PendingOverride accepted) {
  boolean covers(Copy heir) {
    return holds() && isEnough(heir);
  }

  /** Whether the copy has all that the operator expected to keep. */
  boolean isEnough(Copy copy) {
    return !Positions.isBefore(copy.getLast(), accepted.getLeast())
        && (copy.hasFound() || !accepted.hasSought());
  }

  boolean holds() {
    return !accepted.getHeals()
        && copies.withoutHungDisks().missing(accepted.getCountedOnList()).isEmpty()
        && !mayBeSpent();
  }

  /**
   * The operator has not given up what an earlier attempt's era has confirmed. Before such an era
   * serves unclosed, every node that was counted on stores an entry of its leader. So any of their
   * disks that is left shows it.
   */
  private boolean mayBeSpent() {
    long orderedIn =
        Math.max(Shards.ledEra(copies.placement()), Positions.eraOf(accepted.getLeast()));
    return Shards.lastServedLossEra(copies.placement()) > orderedIn
        && (accepted.getCountedOnList().stream().map(copies::of).noneMatch(this::isEnough)
            || copies.byNode().values().stream()
                .map(Copy::getLast)
                .anyMatch(it -> Positions.eraOf(it) > orderedIn && Positions.isLeadersEntry(it)));
  }
}
