package dev.flotilla.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.consensus.Replica.Outcome;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The callers that wait on one term of leadership. */
final class Tenure {
  private record Held(ByteString command, Outcome outcome) {}

  private record Proposal(long index, Outcome outcome) {}

  /** Waits until the lease has passed {@code mark}. */
  private record Waiter(long mark, CompletableFuture<Void> result) {}

  private final Leader leader;

  /** Proposals that are kept out of the log during a hand-over, so that they can be resent. */
  private final Deque<Held> held = new ArrayDeque<>();

  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final Deque<Waiter> reads = new ArrayDeque<>();

  Tenure(Leader leader) {
    this.leader = leader;
  }

  Leader leader() {
    return leader;
  }

  void propose(ByteString command, Outcome outcome) {
    appendHeld();
    if (leader.isHandingOver()) {
      held.add(new Held(ByteString.copyFrom(command.asReadOnlyByteBuffer()), outcome));
    } else {
      proposals.add(new Proposal(leader.appendCommand(command), outcome));
    }
  }

  boolean hasLease(long now) {
    return now < leader.leaseEnd();
  }

  CompletableFuture<Void> confirm(long now) {
    if (hasLease(now) && reads.isEmpty()) {
      return completedFuture(null);
    }
    reads.add(new Waiter(now, new CompletableFuture<>()));
    return reads.getLast().result;
  }

  /** Acts on a lease that has been renewed, or a hand-over that has been given up. */
  void resume() {
    appendHeld();
    while (!reads.isEmpty() && reads.getFirst().mark < leader.leaseEnd()) {
      reads.removeFirst().result.complete(null);
    }
  }

  void onApplied(long index) {
    if (!proposals.isEmpty() && proposals.getFirst().index == index) {
      proposals.removeFirst().outcome.onApplied();
    }
  }

  void end(Failure notLeader) {
    Failure unknown =
        Code.OUTCOME_UNKNOWN.because("the shard changed its leader before the write was confirmed");
    proposals.forEach(proposal -> proposal.outcome.onFailed(unknown));
    held.forEach(proposal -> proposal.outcome.onFailed(notLeader));
    reads.forEach(read -> read.result.completeExceptionally(notLeader));
  }

  private void appendHeld() {
    while (!held.isEmpty() && !leader.isHandingOver()) {
      Held proposal = held.removeFirst();
      proposals.add(new Proposal(leader.appendCommand(proposal.command), proposal.outcome));
    }
  }
}
