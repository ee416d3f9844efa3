package dev.flotilla.raft;

import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Position;
import java.util.List;

/** Checks that the loss of any one disk would lose nothing that a shard has committed. */
final class Redundancy {
  private Redundancy() {}

  /** A node that is down counts with what it had when it stopped. */
  static void check(Rig rig, int shard) {
    List<Raft> copies =
        rig.world.machines().stream()
            .flatMap(machine -> rig.driver(machine.name()).coreOf(shard).stream())
            .toList();
    Position commit =
        copies.stream()
            .map(copy -> copy.log.positionAt(copy.log.commit()))
            .reduce(Positions.NONE, Positions::later);
    for (Raft lost : copies) {
      if (!canRebuild(copies.stream().filter(copy -> copy != lost).toList(), commit)) {
        throw new AssertionError(
            "shard %s would be lost with the disk of %s".formatted(shard, lost.node.name()));
      }
    }
  }

  /** That takes a state, and a log that leads from that copy's own to the commit. */
  private static boolean canRebuild(List<Raft> copies, Position commit) {
    return copies.stream()
        .filter(state -> state.condition() != Condition.ABSENT)
        .anyMatch(state ->
            copies.stream()
                .anyMatch(rest -> rest.log.has(commit) && state.log.has(rest.log.base())));
  }
}
