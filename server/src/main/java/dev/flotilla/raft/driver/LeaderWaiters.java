package dev.flotilla.raft.driver;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The callers that wait on one term of leadership. */
final class LeaderWaiters {
  private static final class Proposal {
    final Entry entry;
    final Completion outcome;
    boolean isUnhurried;
    long index;

    Proposal(Entry entry, Completion outcome) {
      this.entry = entry;
      this.outcome = outcome;
    }
  }

  private record Waiter(long round, Completion outcome) {}

  private final Leader leader;

  private final long term;
  private final Rounds rounds;

  /**
   * These proposals wait for a round. A hand-over keeps them out of the log, so that they can be
   * resent. So does a disk that is far behind, since the followers commit without it, and the heap
   * would fill.
   */
  private final Deque<Proposal> held = new ArrayDeque<>();

  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final Deque<Waiter> reads = new ArrayDeque<>();

  LeaderWaiters(Leader leader, long term, Rounds rounds) {
    this.term = term;
    this.rounds = rounds;
    this.leader = leader;
  }

  Leader leader() {
    return leader;
  }

  void propose(ByteString command, Completion outcome) {
    held.add(new Proposal(Entry.ofCommand(term, command), outcome));
    rounds.onProposed(command.size());
  }

  void proposeUnhurried(ByteString command, Completion outcome, long now) {
    held.add(new Proposal(Entry.ofCommand(term, command), outcome));
    held.getLast().isUnhurried = true;
    rounds.onUnhurried(command.size(), now);
  }

  boolean canAppend() {
    return !held.isEmpty() && !leader.isHandingOver() && !leader.isBackedUp();
  }

  void appendHeld() {
    while (canAppend()) {
      Proposal proposal = held.removeFirst();
      proposal.index = leader.append(proposal.entry);
      proposals.add(proposal);
    }
  }

  boolean isOwnQuorum() {
    return leader.confirmation.isConfirmed(Long.MAX_VALUE);
  }

  void confirm(Completion outcome) {
    if (isOwnQuorum() && reads.isEmpty()) {
      outcome.onDone();
    } else {
      reads.add(new Waiter(leader.confirmation.askRound(), outcome));
    }
  }

  /** Acts on the rounds that a quorum has answered. */
  void confirmReads() {
    while (!reads.isEmpty() && leader.confirmation.isConfirmed(reads.getFirst().round)) {
      reads.removeFirst().outcome.onDone();
    }
  }

  void onApplied(long index) {
    if (!proposals.isEmpty() && proposals.getFirst().index == index) {
      rounds.onEnded(proposals.getFirst().isUnhurried ? 0 : 1);
      proposals.removeFirst().outcome.onDone();
    }
  }

  /** The commands that have not been appended. */
  List<ByteString> heldCommands() {
    return held.stream().map(proposal -> proposal.entry.payload()).toList();
  }

  void end(Failure notLeader) {
    Failure unknown =
        Code.OUTCOME_UNKNOWN.because("the shard changed its leader before the write was confirmed");
    rounds.onEnded(
        (int)
            Stream.concat(proposals.stream(), held.stream()).filter(it -> !it.isUnhurried).count());
    proposals.forEach(proposal -> proposal.outcome.onFailed(unknown));
    held.forEach(proposal -> proposal.outcome.onFailed(notLeader));
    reads.forEach(read -> read.outcome.onFailed(notLeader));
  }
}
