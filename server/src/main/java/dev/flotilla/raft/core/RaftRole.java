package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.RaftMessage;
import java.util.Optional;

/**
 * What a replica is doing in its group.
 *
 * <pre>
 * NonMember  -> Follower    it founds the shard
 * NonMember  -> Recovering  a member speaks to it
 * Recovering -> Follower    it has heard from all the other voters, or the shard is overridden
 * Follower   -> Candidate   the leader is silent, or hands over
 * Candidate  -> Leader      it wins a pre-vote, and then a vote
 * Candidate  -> Follower    it hears of a leader, or of a later term
 * Leader     -> Follower    it hears of a later term, loses its quorum, or hands over
 * any        -> Recovering  it learns that its node has had the shard on a later disk
 * any        -> NonMember   it learns that it has been removed
 * any        -> Retiring    it has been removed, but may not give its copy up yet
 * Retiring   -> NonMember   it may give its copy up
 * any        -> Halted      it has proof that its shard has lost committed entries
 * Halted     -> Follower    the shard is in a later era
 * </pre>
 *
 * A replica starts as a follower if its disk is provably whole, and otherwise as recovering.
 */
public sealed interface RaftRole
    permits NonMember, Recovering, Follower, Candidate, Leader, Halted, Retiring {
  void tick();

  /** A follower, candidate or leader gets only the messages of its own term. */
  void receive(String from, RaftMessage message);

  /** The node to send callers to, or empty. */
  default String leader() {
    return "";
  }

  /** The current term and vote are on disk, and so is the log up to {@code index}. */
  default void onSynced(long index) {}

  /** What the replica has long been waiting for, as the rest of a sentence about its shard. */
  default Optional<String> stuck() {
    return Optional.empty();
  }
}
