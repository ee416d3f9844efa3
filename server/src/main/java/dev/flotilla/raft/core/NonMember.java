package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Memberships;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.RaftMessage;

/**
 * A node that knows of no place of its own in the group: it never had one, its disk was emptied, or
 * it was removed. A removed member keeps only the membership that succeeded it.
 */
public final class NonMember implements RaftRole {
  private final Raft raft;

  NonMember(Raft raft) {
    this.raft = raft;
  }

  static void retire(Raft raft, Membership successors) {
    if (!raft.givingUp.mayYieldTo(successors)) {
      raft.become(new Retiring(raft, successors));
      return;
    }
    leave(raft, successors);
  }

  private static void leave(Raft raft, Membership successors) {
    raft.discardAll(successors);
    raft.hardState.makeBlank();
    raft.become(new NonMember(raft));
  }

  /** The shard has no members from now on, so this node never joins it again. */
  public static void abandon(Raft raft) {
    leave(raft, Membership.newBuilder().setPosition(Positions.NONE).build());
  }

  @Override
  public void tick() {}

  /** The sender takes this node for a member, and only the group can say whether it is. */
  @Override
  public void receive(String from, RaftMessage message) {
    boolean isFromLoneVoter = raft.tryAnswerLoneVoter(from, message.getProbe());
    if (isAbandoned() || isFromLoneVoter) {
      return;
    }
    if (message.hasHeartbeat() || message.hasProbe() || message.hasVoteRequest()) {
      if (raft.log.membership().hasPosition()) {
        raft.pointToMembers(from);
      }
      Recovering recovering = new Recovering(raft);
      recovering.noteSender(from, message);
      raft.become(recovering);
    }
  }

  private boolean isAbandoned() {
    return raft.log.membership().hasPosition() && raft.log.membership().getVotersCount() == 0;
  }

  @Override
  public String leader() {
    Membership successors = raft.log.membership();
    if (Memberships.isVoter(successors, successors.getPreferredLeader())) {
      return successors.getPreferredLeader();
    }
    return successors.getVotersList().stream().findFirst().orElse("");
  }
}
