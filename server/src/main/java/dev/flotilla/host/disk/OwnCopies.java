package dev.flotilla.host.disk;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.Replicas;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import java.util.List;

/** Tells the store whether peers hold its shards too, which decides what a corrupt one is worth. */
public final class OwnCopies {
  private final NodeContext context;
  private final Replicas replicas;

  public OwnCopies(NodeContext context, Replicas replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Call it about once a second. */
  public void tick(List<Placement> placements) {
    replicas.areAllReplaceable().ifPresent(all -> context.store().noteOnlyCopy(!all));
    if (context.store().isCrowdedByCorruptCopy() && areLed(placements)) {
      context.store().dropCorruptCopy();
    }
  }

  public void describe(NodeStatus.Builder status) {
    if (context.store().isCrowdedByCorruptCopy()) {
      status.addStuck(
          "the disk needs the room of its folder corrupt-*, which is kept until each of the"
              + " node's shards has a leader");
    }
  }

  private boolean areLed(List<Placement> placements) {
    return !placements.isEmpty()
        && placements.stream()
            .filter(placement -> placement.getMembersList().contains(context.name()))
            .allMatch(placement -> replicas.knowsLeader(placement.getShard()));
  }
}
