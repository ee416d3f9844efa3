package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.RaftMessage;

/** A replica that has no place in its group any more, and waits until its copy is set aside. */
public final class Retiring implements RaftRole {
  private final Raft raft;
  private final Membership successors;

  Retiring(Raft raft, Membership successors) {
    this.raft = raft;
    this.successors = successors;
  }

  @Override
  public void tick() {
    if (raft.givingUp.mayYield()) {
      NonMember.retire(raft, successors);
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {}
}
