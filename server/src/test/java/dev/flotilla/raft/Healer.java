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
record Healer(Rig rig, int shard, boolean namesHeirs) {
  void attemptFrom(String node) {
    Placement surveyed = rig.placement(shard).build();
    rig.steps(node)
        .survey(surveyed)
        .thenAccept(copies -> {
          boolean isNeeded =
              surveyed.hasPending()
                  ? !copies.haveLeader()
                  : copies.needHealing(Stamp.getDefaultInstance())
                      || copies.needThirdVote(Stamp.getDefaultInstance());
          if (isNeeded
              && Shards.namedHeir(surveyed).isPresent()
              && rig.world.random().nextBoolean()) {
            // The centre is away, so the heir finishes the open healing.
            rig.steps(node).carryOut(surveyed, 0, copies);
          } else if (isNeeded && surveyed.equals(rig.placement(shard).build())) {
            Entry published = publish(copies);
            // The heir takes the same steps, and may do so at the same time.
            rig.steps(node).carryOut(published, copies);
            rig.steps(node).carryOut(published, copies);
          }
        });
  }

  /** Whether a leader of this era may serve. Only some of the healings are ever closed. */
  boolean admits(long era) {
    Placement.Builder placement = rig.placement(shard);
    if (era == placement.getEra()
        && (Shards.namedHeir(placement.build()).isEmpty() || era % 3 == 0)) {
      placement.clearPending();
    }
    return era <= Shards.ledEra(placement.build())
        || placement.getPending().getHeirsList().stream().anyMatch(it -> era <= it.getEra());
  }

  private Entry publish(Copies copies) {
    PendingOverride healing =
        PendingOverride.newBuilder()
            .setHeals(true)
            .addAllHeirs(copies.placement().getPending().getHeirsList())
            .setLedEra(Shards.ledEra(copies.placement()))
            .build();
    Placement.Builder opened =
        copies.placement().toBuilder().setEra(copies.nextEra(0)).setPending(healing);
    var _ = copies.heir(healing);
    if (namesHeirs) {
      copies.nameHeir(opened, 0);
    }
    return Entry.newBuilder()
        .setPlacement(rig.placement(shard).clear().mergeFrom(opened.build()))
        .build();
  }
}
