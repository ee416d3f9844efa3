package dev.flotilla.control.placement;

import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Membership;
import java.util.List;
import java.util.stream.Stream;

/** Proves that the {@code heir} among some {@code copies} has every entry that was committed. */
record NoLoss(Copies copies, Copy heir) {
  boolean isProven() {
    return Positions.eraOf(heir.getLast()) >= Shards.ledEra(copies.placement())
        && !copies.mayHaveServedAfter(Positions.eraOf(heir.getLast()))
        && (wouldWinElection() || meetsEveryQuorum());
  }

  /** This lets a healing end that was overtaken by the return of the absent voter. */
  boolean wouldWinElection() {
    List<String> voters = heir.getLatest().getVotersList();
    return 2 * voters.stream().filter(this::wouldVote).count() > voters.size();
  }

  /**
   * Every quorum has two nodes, so it meets any set that lacks just one of those who may vote. The
   * absent voter may have promoted the nominee, or may never have had the latest membership.
   *
   * <p>The learners must all take part, since a voter that recovers takes any one's word for the
   * era.
   */
  private boolean meetsEveryQuorum() {
    List<Membership> possible = List.of(heir.getCommitted(), heir.getLatest());
    Stream<String> inDoubt =
        possible.stream()
            .flatMap(it -> Stream.concat(it.getVotersList().stream(), Stream.of(it.getNominee())))
            .filter(node -> !node.isEmpty() && !vouchesAlone(node));
    Stream<String> absent =
        possible.stream().flatMap(it -> copies.missing(it.getTargetList()).stream());
    return possible.stream().allMatch(Membership::getHealable)
        && Stream.concat(inDoubt, absent).distinct().count() <= 1;
  }

  /** Only the absent voter might know that the node is back on a disk that it had left. */
  private boolean vouchesAlone(String node) {
    return wouldVote(node) && copies.of(node).getInLatestLife();
  }

  /** Whether the node knows all that it has acknowledged, and the heir has that too. */
  private boolean wouldVote(String node) {
    Copy copy = copies.byNode().get(node);
    return copy != null
        && copy.getTakesPart()
        && !Positions.isBefore(heir.getLast(), copy.getLast())
        && !Positions.isBefore(heir.getLast(), copy.getFloor())
        && copies.byNode().values().stream()
            .allMatch(it -> it.getLivesOrDefault(node, 0) <= copy.getLivesOrDefault(node, 0));
  }
}
