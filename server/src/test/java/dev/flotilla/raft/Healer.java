package dev.flotilla.raft;

import dev.flotilla.control.placement.Copies;
import dev.flotilla.fleet.Shards;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.PendingOverride;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Stamp;

/**
 * Plays a sequencer that heals a shard whenever it may. It waits for no earlier attempt, and no
 * host hears of an era from the catalog unless it asks.
 */
record Healer(Rig rig, int shard) {
  void attemptFrom(String node) {
    Placement surveyed = rig.placement(shard).build();
    rig.steps(node)
        .survey(surveyed)
        .thenAccept(copies -> {
          boolean isNeeded =
              surveyed.hasPending()
                  ? !copies.haveLeader()
                  : copies.needHealing(Stamp.getDefaultInstance());
          if (isNeeded && surveyed.equals(rig.placement(shard).build())) {
            rig.steps(node).carryOut(publish(copies), copies);
          }
        });
  }

  /** Whether a leader of this era may serve. As a data shard does, it closes an open override. */
  boolean admits(long era) {
    Placement.Builder placement = rig.placement(shard);
    if (era == placement.getEra()) {
      placement.clearPending();
    }
    return era <= Shards.ledEra(placement.build());
  }

  private Entry publish(Copies copies) {
    PendingOverride healing =
        PendingOverride.newBuilder()
            .setHeals(true)
            .setLedEra(Shards.ledEra(copies.placement()))
            .build();
    var _ = copies.heir(healing);
    return Entry.newBuilder()
        .setPlacement(rig.placement(shard).setEra(copies.nextEra(0)).setPending(healing))
        .build();
  }
}
