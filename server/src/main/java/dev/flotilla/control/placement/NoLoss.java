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
        && (wouldWinElection() || meetsEveryQuorum() || wouldWinAfterRecovery());
  }

  /** Whether the shard has no other way to a leader. */
  boolean isOnlyWay() {
    return meetsEveryQuorum() && !wouldWinElection();
  }

  /** Members that have rebooted would accept just these answers. A lone voter must ask further. */
  private boolean wouldWinAfterRecovery() {
    return heir.getCommitted().getVotersCount() > 1
        && allVouch()
        && mayVote().map(copies::of).allMatch(this::hasAllOf);
  }

  private boolean allVouch() {
    return mayVote()
        .allMatch(node -> copies.byNode().containsKey(node) && copies.of(node).getMayVouch());
  }

  /** This lets a healing end that was overtaken by the return of the absent voter. */
  private boolean wouldWinElection() {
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
    Stream<String> inDoubt = mayVote().filter(node -> !vouchesAlone(node));
    Stream<String> absent = possible().flatMap(it -> copies.missing(it.getTargetList()).stream());
    return possible().allMatch(Membership::getHealable)
        && Stream.concat(inDoubt, absent).distinct().count() <= 1;
  }

  private Stream<Membership> possible() {
    return Stream.of(heir.getCommitted(), heir.getLatest());
  }

  private Stream<String> mayVote() {
    return possible()
        .flatMap(it -> Stream.concat(it.getVotersList().stream(), Stream.of(it.getNominee())))
        .filter(node -> !node.isEmpty());
  }

  private boolean hasAllOf(Copy copy) {
    return !Positions.isBefore(heir.getLast(), Positions.later(copy.getLast(), copy.getFloor()));
  }

  /** Only an absent voter might know that the node is back on a disk that it had left. */
  private boolean vouchesAlone(String node) {
    return wouldVote(node) && (copies.of(node).getInLatestLife() || allVouch());
  }

  /** Whether the node knows all that it has acknowledged, and the heir has that too. */
  private boolean wouldVote(String node) {
    Copy copy = copies.byNode().get(node);
    return copy != null
        && copy.getTakesPart()
        && hasAllOf(copy)
        && copies.byNode().values().stream()
            .allMatch(it -> it.getLivesOrDefault(node, 0) <= copy.getLivesOrDefault(node, 0));
  }
}
